package checksum

import (
	"slices"
	"sort"
	"strings"
)

// A reader that takes the last bytes of a file for its CRC finds payload there if a crash has interrupted the writer. The origin
// of those bytes follows from their position: the data grew past them without a pause at a complete length. That holds only
// for data that is never overwritten in place, whose writer therefore has no mixture of versions to compute a checksum from.

// windowLimit bounds the contents of the bytes that follow one length.
const windowLimit = 256

// payloadIndex describes the interrupted lengths of the data. It has none if the mixtures are few enough to be solved exactly.
type payloadIndex struct {
	// completeCounts lists the numbers of pieces at the start, at the end and before each truncation, in ascending order.
	completeCounts []int
	// isInterrupted holds the other numbers of pieces.
	isInterrupted map[int]bool
	// fields has each four consecutive bytes within fieldMargin after an interrupted length, without outer zeros.
	fields fieldIndex
}

// IsPayload reports whether one of encoders maps sum to bytes of the data that directly follow an interrupted length.
func (m *Mixtures) IsPayload(sum Sum, encoders []Encoder) bool {
	return len(m.indexPayload().fields.listBounds(sum, encoders)) > 0
}

func (m *Mixtures) indexPayload() *payloadIndex {
	if m.payload != nil {
		return m.payload
	}
	m.payload = &payloadIndex{isInterrupted: map[int]bool{}, fields: fieldIndex{}}
	if m.algorithm == SHA256 || len(m.pieceCounts) == 1 || !m.exceedsRank(exactBits) {
		return m.payload
	}
	completeCounts := m.listCompleteCounts()
	m.payload.completeCounts = completeCounts
	for _, pieceCount := range m.pieceCounts {
		next, start := sort.SearchInts(completeCounts, pieceCount+1), m.ends[pieceCount]
		if next == len(completeCounts) || next > 0 && start < m.ends[completeCounts[next-1]]+fieldMargin {
			continue
		}
		m.payload.isInterrupted[pieceCount] = true
		for _, window := range m.listWindows(pieceCount, min(fieldMargin, m.ends[completeCounts[next]]-start)) {
			for position := range len(window) - crcLength + 1 {
				m.payload.fields.addBound(strings.Trim(window[position:][:crcLength], "\x00"), start)
			}
		}
	}
	return m.payload
}

// exceedsRank reports whether the mixtures of all pieces have more than 2^rank CRCs.
func (m *Mixtures) exceedsRank(rank int) bool {
	var span basis
	return slices.ContainsFunc(m.terms, func(terms []uint32) bool {
		for _, term := range terms[1:] {
			span.addVectors([]uint32{term ^ terms[0]})
		}
		return span.getRank() > rank
	})
}

// listCompleteCounts returns payloadIndex.completeCounts, or nil if the history overwrites data in place.
func (m *Mixtures) listCompleteCounts() (pieceCounts []int) {
	previous, previousPieceCount, previousChangeCount, isGrowing := make([]int, len(m.pieces)), 0, 0, false
	for changeCount, variants := range m.iterateHistory() {
		for _, change := range m.history[previousChangeCount:changeCount] {
			if change.Piece == Length {
				continue
			}
			contents := m.pieces[change.Piece]
			if change.Piece < min(previousPieceCount, len(variants)) && isOverwrite(contents[previous[change.Piece]], contents[change.Value]) {
				return nil
			}
			previous[change.Piece] = change.Value
		}
		switch {
		case previousChangeCount == 0:
			pieceCounts = append(pieceCounts, len(variants))
		case len(variants) > previousPieceCount:
			isGrowing = true
		case len(variants) < previousPieceCount && isGrowing:
			pieceCounts, isGrowing = append(pieceCounts, previousPieceCount), false
		}
		previousPieceCount, previousChangeCount = len(variants), changeCount
	}
	pieceCounts = append(pieceCounts, previousPieceCount)
	slices.Sort(pieceCounts)
	return slices.Compact(pieceCounts)
}

// isOverwrite reports whether before and after differ in a byte that is 0 in neither.
func isOverwrite(before, after string) bool {
	for index := range len(before) {
		if before[index] != 0 && after[index] != 0 && before[index] != after[index] {
			return true
		}
	}
	return false
}

// listWindows returns up to windowLimit values of the length bytes after the first pieceCount pieces.
func (m *Mixtures) listWindows(pieceCount, length int) (windows []string) {
	variants, tails := m.pieces[pieceCount], []string{""}
	if len(variants[0]) < length {
		tails = m.listWindows(pieceCount+1, length-len(variants[0]))
	}
	for _, tail := range tails[:min(len(tails), max(1, windowLimit/len(variants)))] {
		for _, variant := range variants[:min(len(variants), windowLimit)] {
			windows = append(windows, variant[:min(len(variant), length)]+tail)
		}
	}
	slices.Sort(windows)
	return slices.Compact(windows)
}
