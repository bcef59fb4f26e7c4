package trace

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// The store indexes one anchor per anchorStride bytes. A probe looks up anchorStride consecutive offsets of new data,
// so it finds a copy at any alignment. There is one probe per probeStride bytes.
const (
	anchorLength, anchorStride, probeStride = 16, 1 << 10, 64 << 10
	// minimumMatchLength is the shortest copy that is worth a segment, and maxShortMatchCount ends a probe of repetitive data.
	minimumMatchLength, maxShortMatchCount = 2 << 10, 4
	// filterBitCount is the width of the result of getFilterBit.
	filterBitCount = 21
)

// literalStore builds the literal section. It retains the slices that it is given instead of copying them.
type literalStore struct {
	// isSequential stores every slice anew, as versions 1 and 2 require.
	isSequential bool
	// pieces make up the section, and starts holds the offset of each.
	pieces [][]byte
	starts []int
	length int
	// anchors holds the first offset of each result of getAnchor.
	anchors map[uint64]int
	// filter has the bit of each key of anchors. Unlike anchors, it fits in the processor's cache.
	filter *[1 << filterBitCount / 64]uint64
	// matchEnd is the end of the last copy that was found, and unprobedLength counts the bytes until the next probe.
	matchEnd, unprobedLength int
}

// literalMatch says that length bytes at start of some data are at offset in the store.
type literalMatch struct{ start, offset, length int }

func getAnchor(data []byte) uint64 {
	return binary.LittleEndian.Uint64(data) + bits.RotateLeft64(binary.LittleEndian.Uint64(data[8:]), 29)
}

func getFilterBit(anchor uint64) uint64 { return anchor * 0x9e3779b97f4a7c15 >> (64 - filterBitCount) }

// findAnchor returns an element of s.anchors.
func (s *literalStore) findAnchor(anchor uint64) (offset int, exists bool) {
	if bit := getFilterBit(anchor); s.filter[bit/64]>>(bit%64)&1 != 0 {
		offset, exists = s.anchors[anchor]
	}
	return offset, exists
}

// appendSegments appends the segments that hold data, and stores what is new.
func (s *literalStore) appendSegments(segments []segment, data []byte) []segment {
	addSegment := func(offset, length int) {
		last := len(segments) - 1
		if last >= 0 && segments[last].source == literalSource && segments[last].offset+segments[last].length == offset {
			segments[last].length += length
		} else if length > 0 {
			segments = append(segments, segment{source: literalSource, offset: offset, length: length})
		}
	}
	position := 0
	for _, match := range s.findMatches(data) {
		addSegment(s.addPiece(data[position:match.start]), match.start-position)
		addSegment(match.offset, match.length)
		position = match.start + match.length
	}
	addSegment(s.addPiece(data[position:]), len(data)-position)
	return segments
}

// addPiece returns the offset at which it has stored data.
func (s *literalStore) addPiece(data []byte) (offset int) {
	if len(data) == 0 {
		return s.length
	}
	if s.anchors == nil {
		s.anchors, s.filter = map[uint64]int{}, new([1 << filterBitCount / 64]uint64)
	}
	for start := -s.length & (anchorStride - 1); start+anchorLength <= len(data) && !s.isSequential; start += anchorStride {
		anchor := getAnchor(data[start:])
		if _, exists := s.findAnchor(anchor); !exists {
			s.anchors[anchor] = s.length + start
			s.filter[getFilterBit(anchor)/64] |= 1 << (getFilterBit(anchor) % 64)
		}
	}
	s.pieces, s.starts, s.length = append(s.pieces, data), append(s.starts, s.length), s.length+len(data)
	return s.length - len(data)
}

// splitPiece returns the parts before and after offset of the piece that holds it.
func (s *literalStore) splitPiece(offset int) (before, after []byte) {
	index, isStart := slices.BinarySearch(s.starts, offset)
	if !isStart {
		index--
	}
	return s.pieces[index][:offset-s.starts[index]], s.pieces[index][offset-s.starts[index]:]
}

// findMatches returns ascending copies of stored bytes in data. It returns none unless they are a quarter of data,
// because a reader must assemble a payload that has several segments.
func (s *literalStore) findMatches(data []byte) (matches []literalMatch) {
	if len(s.anchors) == 0 || len(data) < minimumMatchLength {
		return nil
	}
	matchedLength, unmatchedStart := 0, 0
	position := s.unprobedLength
	for position < len(data) {
		match, isFound := s.probeData(data[unmatchedStart:], position-unmatchedStart)
		if !isFound {
			position += probeStride
			continue
		}
		match.start += unmatchedStart
		matches, matchedLength, s.matchEnd = append(matches, match), matchedLength+match.length, match.offset+match.length
		position = match.start + match.length
		unmatchedStart = position
	}
	s.unprobedLength = position - len(data)
	if matchedLength < len(data)/4 {
		return nil
	}
	s.unprobedLength = 0
	return matches
}

// probeData returns a maximal match that holds one of the anchorStride bytes at position.
func (s *literalStore) probeData(data []byte, position int) (match literalMatch, isFound bool) {
	extendMatch := func(start, offset int) bool {
		before, after := s.splitPiece(offset)
		suffixLength := getCommonSuffixLength(before, data[:start])
		match = literalMatch{start - suffixLength, offset - suffixLength, suffixLength + getCommonPrefixLength(after, data[start:])}
		return match.length >= minimumMatchLength && match.length > suffixLength
	}
	if extendMatch(position, s.matchEnd) {
		return match, true
	}
	shortMatchCount := 0
	for start := position; start < min(position+anchorStride, len(data)-anchorLength) && shortMatchCount < maxShortMatchCount; start++ {
		if offset, exists := s.findAnchor(getAnchor(data[start:])); exists {
			if extendMatch(start, offset) {
				return match, true
			}
			shortMatchCount++
		}
	}
	return match, false
}

// comparisonStride is the number of bytes that the two functions below compare at a time.
const comparisonStride = 256

func getCommonPrefixLength(a, b []byte) (length int) {
	limit := min(len(a), len(b))
	for length+comparisonStride <= limit && bytes.Equal(a[length:][:comparisonStride], b[length:][:comparisonStride]) {
		length += comparisonStride
	}
	for length < limit && a[length] == b[length] {
		length++
	}
	return length
}

func getCommonSuffixLength(a, b []byte) (length int) {
	for length < min(len(a), len(b)) && a[len(a)-1-length] == b[len(b)-1-length] {
		length++
	}
	return length
}
