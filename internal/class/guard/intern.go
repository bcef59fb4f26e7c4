package guard

import (
	"math"
	"slices"
)

// A conjunction is found through its last operand, which is usually a recent term and so is in the
// processor's cache. Only those beyond the first parentListLimit of an operand go into a hash table.
const parentListLimit = 8

// maxTermSize is the value at which term.size saturates.
const maxTermSize = math.MaxInt32 / 2

// overflowIndex is an open-addressing set of terms.
type overflowIndex struct {
	slots []overflowSlot
	count int
}

// overflowSlot is empty if index is 0. With hash, a probe does not have to load the operands of other terms.
type overflowSlot struct {
	index int32
	hash  uint32
}

// internConjunction returns the term for list, which is sorted.
func (t *Table) internConjunction(list []Guard) Guard {
	switch len(list) {
	case 0:
		return True
	case 1:
		return list[0]
	}
	last, parentCount := list[len(list)-1]>>1, 0
	for parent := t.terms[last].firstParent; parent != 0; parent = t.terms[parent].nextSibling {
		if slices.Equal(t.getTermOperands(parent), list) {
			return Guard(2 * parent)
		}
		parentCount++
	}
	if parentCount < parentListLimit {
		index := t.addConjunction(list)
		t.terms[index].nextSibling, t.terms[last].firstParent = t.terms[last].firstParent, index
		return Guard(2 * index)
	}
	if 2*t.overflow.count >= len(t.overflow.slots) {
		t.growOverflow()
	}
	slot := t.findSlot(list)
	if slot.index == 0 {
		slot.index = t.addConjunction(list)
		t.overflow.count++
	}
	return Guard(2 * slot.index)
}

func (t *Table) getTermOperands(index int32) []Guard {
	entry := &t.terms[index]
	return t.operands[entry.start : entry.start+entry.count : entry.start+entry.count]
}

func (t *Table) addConjunction(list []Guard) int32 {
	entry := term{node: noNode, start: int32(len(t.operands)), count: int32(len(list))}
	for _, operand := range list {
		part := &t.terms[operand>>1]
		entry.size = min(entry.size+part.size, maxTermSize)
		entry.chains |= part.chains
		entry.hasEvents = entry.hasEvents || part.hasEvents
		entry.isIntractable = entry.isIntractable || part.isIntractable
	}
	t.terms, t.operands = append(reserveCapacity(t.terms, 1), entry), append(reserveCapacity(t.operands, len(list)), list...)
	return int32(len(t.terms) - 1)
}

// reserveCapacity makes room for count more elements. It doubles a large slice, which append would
// grow by a quarter and so copy five times as much.
func reserveCapacity[T any](elements []T, count int) []T {
	if len(elements)+count <= cap(elements) {
		return elements
	}
	return append(make([]T, 0, 2*len(elements)+count), elements...)
}

func (t *Table) growOverflow() {
	previous := t.overflow.slots
	slots := make([]overflowSlot, max(64, 2*len(previous)))
	for _, slot := range previous {
		for position := int(slot.hash); slot.index != 0; position++ {
			if target := &slots[position&(len(slots)-1)]; target.index == 0 {
				*target = slot
				break
			}
		}
	}
	t.overflow.slots = slots
}

// findSlot returns the slot that holds the conjunction of list, or the empty slot where it belongs, with its hash.
func (t *Table) findSlot(list []Guard) *overflowSlot {
	var state uint64
	for _, operand := range list {
		state = (state ^ uint64(operand)) * 0x9e3779b97f4a7c15
		state ^= state >> 29
	}
	hash, slots := uint32(state), t.overflow.slots
	for position := int(hash); ; position++ {
		slot := &slots[position&(len(slots)-1)]
		if slot.index == 0 || slot.hash == hash && slices.Equal(t.getTermOperands(slot.index), list) {
			slot.hash = hash
			return slot
		}
	}
}
