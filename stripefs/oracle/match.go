package oracle

import (
	"bytes"
	"iter"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	// minIndexedUpdateCount is the number of updates of a segment from which an index pays.
	minIndexedUpdateCount = 16
	// unindexedSearchCount is the number of consecutive searches in one range that compare with each update. A whole
	// image needs no more, and the class engine needs one per version.
	unindexedSearchCount = 8
)

// matchIndex finds the updates that gave some bytes to the range that was searched last. It is safe for concurrent use.
type matchIndex struct {
	mutex sync.Mutex
	matchRange
	searchCount int
	// indexes maps the hash of some bytes to the updates that wrote them.
	indexes map[uint64][]int
	// columns holds, for each byte, the hash of the values that the updates gave it.
	columns []uint64
}

type matchRange struct {
	segment *segment
	offset  int64
	length  int
}

// appendMatches appends the ascending indexes of the first limit updates of s that wrote recovered at offset.
func (m *matchIndex) appendMatches(matches []int, s *segment, offset int64, recovered []byte, limit int) []int {
	candidates, isIndexed := m.findCandidates(matchRange{s, offset, len(recovered)}, recovered)
	count := len(s.updates)
	if isIndexed {
		count = len(candidates)
	}
	isZero := bytes.Equal(recovered, zeroPage[:len(recovered)])
	for position := 0; position < count && len(matches) < limit; position++ {
		index := position
		if isIndexed {
			index = candidates[position]
		}
		if u := s.updates[index]; u.data == nil && isZero || u.data != nil && bytes.Equal(u.getBytes(offset, len(recovered)), recovered) {
			matches = append(matches, index)
		}
	}
	return matches
}

// findCandidates returns the updates whose bytes have the hash of recovered, if the range has an index.
func (m *matchIndex) findCandidates(r matchRange, recovered []byte) (candidates []int, isIndexed bool) {
	if len(r.segment.updates) < minIndexedUpdateCount {
		return nil, false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.matchRange != r {
		m.matchRange, m.searchCount, m.indexes, m.columns = r, 0, nil, nil
	}
	if m.searchCount++; m.searchCount <= unindexedSearchCount {
		return nil, false
	}
	if m.indexes == nil {
		m.indexes = make(map[uint64][]int, len(r.segment.updates))
		zeroHash := xxh3.Hash(zeroPage[:r.length])
		for index, u := range r.segment.updates {
			hash := zeroHash
			if u.data != nil {
				hash = xxh3.Hash(u.getBytes(r.offset, r.length))
			}
			m.indexes[hash] = append(m.indexes[hash], index)
		}
	}
	return slices.Clip(m.indexes[xxh3.Hash(recovered)]), true
}

// getColumns returns the columns of a range, which it keeps if that range was searched last.
func (m *matchIndex) getColumns(r matchRange) []uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.matchRange == r && m.columns != nil {
		return m.columns
	}
	columns := make([]uint64, r.length)
	for _, u := range r.segment.updates {
		for index, value := range u.getBytes(r.offset, r.length) {
			hash := (columns[index] + uint64(value) + 1) * 0x9e3779b97f4a7c15
			columns[index] = hash ^ hash>>32
		}
	}
	if m.matchRange == r {
		m.columns = columns
	}
	return columns
}

// iterateDistinctBytes yields blocks of indexes in recovered. After the first block, which decides random data, it omits
// each byte that has the value and the history of an earlier one.
func (m *matchIndex) iterateDistinctBytes(s *segment, offset int64, recovered []byte, blockLength int) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		var columns []uint64
		block, isSeen := make([]int, 0, blockLength), map[[2]uint64]bool{}
		for index, value := range recovered {
			if index == blockLength {
				columns = m.getColumns(matchRange{s, offset, len(recovered)})
			}
			if columns != nil {
				key := [2]uint64{columns[index], uint64(value)}
				if columns[index-1] == key[0] && recovered[index-1] == value || isSeen[key] {
					continue
				}
				isSeen[key] = true
			}
			if block = append(block, index); len(block) == blockLength {
				if !yield(block) {
					return
				}
				block = block[:0]
			}
		}
		if len(block) > 0 {
			yield(block)
		}
	}
}
