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

// overflowIndex is an open-addressing set of term indexes, in which 0 is an empty slot.
type overflowIndex struct {
	slots []int32
	count int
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
	if *slot == 0 {
		*slot = t.addConjunction(list)
		t.overflow.count++
	}
	return Guard(2 * *slot)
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
	t.overflow.slots = make([]int32, max(64, 4*len(previous)))
	for _, index := range previous {
		if index != 0 {
			*t.findSlot(t.getTermOperands(index)) = index
		}
	}
}

// findSlot returns the slot that holds the conjunction of list, or the empty slot where it belongs.
func (t *Table) findSlot(list []Guard) *int32 {
	var hash uint64
	for _, operand := range list {
		hash = (hash ^ uint64(operand)) * 0x9e3779b97f4a7c15
		hash ^= hash >> 29
	}
	for slots := t.overflow.slots; ; hash++ {
		if slot := &slots[hash&uint64(len(slots)-1)]; *slot == 0 || slices.Equal(t.getTermOperands(*slot), list) {
			return slot
		}
	}
}
