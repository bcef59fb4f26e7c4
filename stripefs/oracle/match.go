package oracle

import (
	"bytes"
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
		m.matchRange, m.searchCount, m.indexes = r, 0, nil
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
