package statespace

import (
	"math/bits"

	"lakemoor.example/crashcut/internal/base/bitset"
)

// indexSet is a set of the indexes of elements, chains or hashes.
type indexSet = bitset.Set[int]

func listIndexes(set indexSet) (list []int32) {
	for i, word := range set {
		list = appendElements(list, i, word)
	}
	return list
}

// projection renumbers the elements of a mask to 0, 1, 2, ... and drops all others.
type projection []wordProjection

// wordProjection compresses one word with the parallel-suffix method (Hacker's Delight, section 7-4).
type wordProjection struct {
	source, offset int // The index of the source word, and the first bit in the result.
	mask           uint64
	moves          [6]uint64 // moves[i] holds the bits that move right by 2^i.
}

func newProjection(mask indexSet) (result projection) {
	offset := 0
	for source, word := range mask {
		if word == 0 {
			continue
		}
		entry := wordProjection{source: source, offset: offset, mask: word}
		offset += bits.OnesCount64(word)
		gaps := ^word << 1
		for i := range entry.moves {
			parity := gaps
			for shift := 1; shift < 64; shift <<= 1 {
				parity ^= parity << shift
			}
			entry.moves[i] = parity & word
			word = word ^ entry.moves[i] | entry.moves[i]>>(1<<i)
			gaps &^= parity
		}
		result = append(result, entry)
	}
	return result
}

// projectSet adds the renumbered elements of source to destination.
func (p projection) projectSet(destination, source indexSet) {
	for i := range p {
		entry := &p[i]
		word := source[entry.source] & entry.mask
		if word == 0 {
			continue
		}
		if word == entry.mask {
			word = ^uint64(0) >> (64 - bits.OnesCount64(word))
		} else {
			for step, move := range &entry.moves {
				moved := word & move
				word = word ^ moved | moved>>(1<<step&63)
			}
		}
		index, shift := entry.offset>>6, uint(entry.offset&63)
		destination[index] |= word << shift
		if overflow := word >> (64 - shift); overflow != 0 {
			destination[index+1] |= overflow
		}
	}
}
