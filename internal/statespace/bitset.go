package statespace

import "math/bits"

// bitset is a set of small integers. Binary operations require operands of equal length.
type bitset []uint64

func getWordCount(bitCount int) int { return (bitCount + 63) >> 6 }

func newBitset(bitCount int) bitset { return make(bitset, getWordCount(bitCount)) }

func (s bitset) containsBit(index int) bool { return s[index>>6]>>(index&63)&1 != 0 }
func (s bitset) addBit(index int)           { s[index>>6] |= 1 << (index & 63) }
func (s bitset) removeBit(index int)        { s[index>>6] &^= 1 << (index & 63) }

func (s bitset) addAll(other bitset) {
	other = other[:len(s)]
	for i := range s {
		s[i] |= other[i]
	}
}

// addDifference adds the elements of included that are not in excluded.
func (s bitset) addDifference(included, excluded bitset) {
	included, excluded = included[:len(s)], excluded[:len(s)]
	for i := range s {
		s[i] |= included[i] &^ excluded[i]
	}
}

func (s bitset) removeAll(other bitset) {
	other = other[:len(s)]
	for i := range s {
		s[i] &^= other[i]
	}
}

func (s bitset) retainAll(other bitset) {
	other = other[:len(s)]
	for i := range s {
		s[i] &= other[i]
	}
}

func (s bitset) hasIntersection(other bitset) bool {
	other = other[:len(s)]
	for i, word := range s {
		if word&other[i] != 0 {
			return true
		}
	}
	return false
}

func (s bitset) containsAll(other bitset) bool {
	other = other[:len(s)]
	for i, word := range s {
		if other[i]&^word != 0 {
			return false
		}
	}
	return true
}

func (s bitset) countBits() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

func (s bitset) listBits() (list []int32) {
	for i, word := range s {
		list = appendElements(list, i, word)
	}
	return list
}

// findFirst returns the least element, or -1 if the set is empty.
func (s bitset) findFirst() int {
	for i, word := range s {
		if word != 0 {
			return i<<6 + bits.TrailingZeros64(word)
		}
	}
	return -1
}

// findLast returns the greatest element, or -1 if the set is empty.
func (s bitset) findLast() int {
	for i := len(s) - 1; i >= 0; i-- {
		if s[i] != 0 {
			return i<<6 + bits.Len64(s[i]) - 1
		}
	}
	return -1
}

// iterateBits yields the elements in increasing order. It reads each word when it reaches it.
func (s bitset) iterateBits(yield func(int) bool) {
	for i := range s {
		for word := s[i]; word != 0; word &= word - 1 {
			if !yield(i<<6 + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

// projection renumbers the elements of a mask to 0, 1, 2, ... and drops all others.
type projection []wordProjection

// wordProjection compresses one word with the parallel-suffix method (Hacker's Delight, section 7-4).
type wordProjection struct {
	source, offset int // The index of the source word, and the first bit in the result.
	mask           uint64
	moves          [6]uint64 // moves[i] holds the bits that move right by 2^i.
}

func newProjection(mask bitset) (result projection) {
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
func (p projection) projectSet(destination, source bitset) {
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

// arena allocates zeroed slices, and frees them in stack order.
type arena[T any] struct {
	blocks [][]T
	top    arenaMark
}

// arenaMark is a position in an arena, and the number of elements that are allocated before it.
type arenaMark struct{ block, offset, length int }

func (a *arena[T]) allocateSlice(length int) []T {
	a.top.length += length
	for ; ; a.top.block, a.top.offset = a.top.block+1, 0 {
		if a.top.block == len(a.blocks) {
			a.blocks = append(a.blocks, make([]T, max(length, 1024<<min(len(a.blocks), 7))))
		}
		if block, end := a.blocks[a.top.block], a.top.offset+length; end <= len(block) {
			result := block[a.top.offset:end:end]
			a.top.offset = end
			clear(result)
			return result
		}
	}
}
