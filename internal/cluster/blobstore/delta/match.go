package delta

import (
	"encoding/binary"
	"math/bits"
)

// A rebuilt executable has nearly the content of its base, but the linker has moved it, which changes an address
// every few dozen bytes. So a match tolerates differences, and above all those that recur.
const (
	// The index has the hash of windowBytes at every tableWindowBytes of the base.
	windowBytes = 16
	wordBytes   = 4
	// A table of offsets can change in every entry, while the steps between its entries stay. So the index also has the hash
	// of those steps within tableWindowBytes, at every tableStride.
	tableWindowBytes, tableStride = 64, 256
	// A match scores 1 for each byte, and loses unknownDifferenceCost for a word whose difference is new. It ends
	// when its score has fallen by maximumScoreDrop, and is used if it has reached minimumScore.
	unknownDifferenceCost = 12
	maximumScoreDrop      = 64
	minimumScore          = 24
)

// match states that content[start:end] resembles the base from start+shift.
type match struct{ start, end, shift int }

type matcher struct {
	base, content []byte
	// offsets and tableOffsets map the hash of a window to an offset in base.
	offsets, tableOffsets []uint32
	// differences has the recent differences between words, by getDifferenceSlot.
	differences [256]uint32
}

func readWord(data []byte, offset int) uint32 { return binary.LittleEndian.Uint32(data[offset:]) }

func readLong(data []byte, offset int) uint64 { return binary.LittleEndian.Uint64(data[offset:]) }

// getDifferenceSlot never returns 0.
func getDifferenceSlot(difference uint32) byte { return max(1, byte(difference*0x9e3779b1>>24)) }

func (m *matcher) getIndexEntry(data []byte, offset int) *uint32 {
	hash := (readLong(data, offset)*0x9e3779b97f4a7c15 ^ readLong(data, offset+8)) * 0xc2b2ae3d27d4eb4f
	return &m.offsets[(hash>>32)*uint64(len(m.offsets))>>32]
}

func (m *matcher) getTableIndexEntry(data []byte, offset int) *uint32 {
	var hash uint64
	for index := offset + 8; index < offset+tableWindowBytes; index += 8 {
		hash = (bits.RotateLeft64(hash, 23) + readLong(data, index) - readLong(data, index-8)) * 0x9e3779b97f4a7c15
	}
	return &m.tableOffsets[(hash>>32)*uint64(len(m.tableOffsets))>>32]
}

// countEqualBytes returns the length of the common prefix of two slices of equal length.
func countEqualBytes(a, b []byte) (count int) {
	for ; count+8 <= len(a); count += 8 {
		if unequal := readLong(a, count) ^ readLong(b, count); unequal != 0 {
			return count + bits.TrailingZeros64(unequal)/8
		}
	}
	for count < len(a) && a[count] == b[count] {
		count++
	}
	return count
}

func newMatcher(base, content []byte) *matcher {
	m := &matcher{base: base, content: content}
	m.offsets, m.tableOffsets = make([]uint32, len(base)/tableWindowBytes), make([]uint32, len(base)/tableStride+1)
	for offset := 0; offset+tableWindowBytes <= len(base); offset += tableWindowBytes {
		if *m.getIndexEntry(base, offset) = uint32(offset); offset%tableStride == 0 {
			*m.getTableIndexEntry(base, offset) = uint32(offset)
		}
	}
	return m
}

// findMatches returns disjoint matches in the order of content.
func findMatches(base, content []byte) (matches []match) {
	if len(base) < tableWindowBytes {
		return nil
	}
	m := newMatcher(base, content)
	var previous match
	for offset := 0; offset+tableWindowBytes <= len(content); {
		best, bestScore := match{}, minimumScore-1
		candidates := append(make([]int, 0, 3), offset+previous.shift, int(*m.getIndexEntry(content, offset)))
		if offset%wordBytes == 0 && offset-previous.end > tableWindowBytes {
			candidates = append(candidates, int(*m.getTableIndexEntry(content, offset)))
		}
		step := readLong(content, offset+8) - readLong(content, offset)
		for _, candidate := range candidates {
			if candidate+windowBytes > len(base) ||
				readLong(base, candidate) != readLong(content, offset) && readLong(base, candidate+8)-readLong(base, candidate) != step {
				continue
			}
			if end, score := m.extendMatch(offset, candidate-offset); score > bestScore {
				best, bestScore = match{offset, end, candidate - offset}, score
			}
		}
		if best.end == 0 {
			offset += 1 + 2*min((offset-previous.end)/128, 7) // An odd step reaches every alignment.
			continue
		}
		best.start = m.findStart(best, max(previous.end, -best.shift))
		matches, previous, offset = append(matches, best), best, best.end
	}
	return matches
}

// findStart extends found toward limit, as far as most bytes are equal.
func (m *matcher) findStart(found match, limit int) int {
	for offset, score, bestScore := found.start-1, 0, 0; offset >= limit && score > bestScore-maximumScoreDrop; offset-- {
		if m.content[offset] != m.base[offset+found.shift] {
			score -= 2
		} else if score++; score > bestScore {
			found.start, bestScore = offset, score
		}
	}
	return found.start
}

// extendMatch returns the end at which a match from start has its highest score.
func (m *matcher) extendMatch(start, shift int) (bestEnd, bestScore int) {
	limit := min(len(m.content), len(m.base)-shift)
	for offset, score := start, 0; score > bestScore-maximumScoreDrop; offset += wordBytes {
		count := countEqualBytes(m.content[offset:limit], m.base[offset+shift:limit+shift])
		if offset, score = offset+count, score+count; score > bestScore {
			bestEnd, bestScore = offset, score
		}
		if offset+wordBytes > limit {
			break
		}
		difference := readWord(m.content, offset) - readWord(m.base, offset+shift)
		score += wordBytes
		if recent := &m.differences[getDifferenceSlot(difference)]; *recent != difference {
			*recent, score = difference, score-unknownDifferenceCost
		}
	}
	return bestEnd, bestScore
}
