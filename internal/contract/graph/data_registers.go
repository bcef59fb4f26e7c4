package graph

import (
	"cmp"
	"maps"
	"math/big"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
)

// listDataRegisters returns a register for each range of an observed sector in which no extent starts or ends. It
// adds the order of the extents to their successors.
func (v *verifier) listDataRegisters(fileID uint64, h *history) (registers []observedRegister) {
	sizeCases, contents := v.observed.registers[entryKey{fileID, ""}], v.observed.contents[fileID]
	if len(contents) == 0 {
		return nil
	}
	sizes := slices.Sorted(maps.Keys(sizeCases))
	isAtLeast := slices.Repeat([]guard.Guard{guard.False}, len(sizes)+1)
	for index, size := range slices.Backward(sizes) {
		isAtLeast[index] = v.table.Or(sizeCases[size], isAtLeast[index+1])
	}
	for _, index := range slices.Sorted(maps.Keys(contents)) {
		s, offset := h.files[fileID].sectors[index], index*h.sectorSize
		for _, e := range s.extents {
			for _, later := range e.later {
				e.successors = append(e.successors, later.change)
			}
		}
		bounds := listBounds(s.extents, offset, offset+h.sectorSize)
		for position, start := range bounds[:len(bounds)-1] {
			end := bounds[position+1]
			sizeIndex, _ := slices.BinarySearch(sizes, uint64(end))
			r := observedRegister{s.buildRegister(start, end), map[uint64]guard.Guard{}, s, map[uint64]*big.Int{}}
			conditions := map[uint64][]guard.Guard{}
			if r.register == nil {
				continue
			}
			v.chargeWork(registerValueWork * explore.Work(len(contents[index])))
			for contentIndex, observed := range contents[index] {
				isLost := func(t *tail) bool { return t.offset <= start && hashBytes(observed.data[t.offset-offset:]) == 0 }
				value := hashBytes(observed.data[start-offset : end-offset])
				if value != 0 || !slices.ContainsFunc(s.tails, isLost) {
					conditions[value] = append(conditions[value], observed.condition)
					r.contents[value] = cmp.Or(r.contents[value], new(big.Int))
					r.contents[value].SetBit(r.contents[value], contentIndex, 1)
				}
			}
			for _, value := range slices.Sorted(maps.Keys(conditions)) {
				r.cases[value] = v.table.And(isAtLeast[sizeIndex], v.table.Or(conditions[value]...))
			}
			registers = append(registers, r)
		}
	}
	return registers
}

// buildRegister returns the hashes of what the extents write from start to before end. It returns nil if
// the trace does not determine their order.
func (s *sector) buildRegister(start, end int64) *register {
	r, hasRace := new(register), slices.ContainsFunc(s.extents, func(e *extent) bool { return e.isOptional })
	var previous *call
	for _, e := range s.extents {
		if e.start > start || e.end < end {
			continue
		}
		if hasRace && previous != nil && !previous.precedesCall(e.call) {
			return nil
		}
		if previous = e.call; e.isOptional {
			continue
		}
		if r.changes, r.values = append(r.changes, e.change), append(r.values, 0); e.data != nil {
			r.values[len(r.values)-1] = hashBytes(string(e.data[start-e.start : end-e.start]))
		}
	}
	return r
}

// hashBytes returns 0 for zeros.
func hashBytes(data string) uint64 {
	if data == zeroPage[:len(data)] {
		return 0
	}
	return xxh3.HashString(data) | 1
}
