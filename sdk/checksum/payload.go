package checksum

import (
	"slices"
	"sort"
)

// A reader that takes the last bytes of a file for its checksum finds payload there if a crash has interrupted the writer.
// Those bytes were computed from no content, unless the writer has stored a checksum in its payload. They are therefore an artifact
// at one length of the data if:
//   - they lie next to that length, inside a version whose checksum the writer has computed;
//   - the writer has not computed their value from data that a mixture of that length can equal or collide with;
//   - their value is no literal of the program; and
//   - no simple mixture of that length has their value, which may be the result of the program's own arithmetic.

const (
	// payloadMargin bounds the distance from the end of the data to the start of its checksum field.
	payloadMargin = 24
	// windowLimit bounds the contents of the bytes around one length.
	windowLimit = 256
)

// payloadIndex describes the bytes around each length of the data, for computedCount computed checksums.
type payloadIndex struct {
	*Mixtures
	computed      *computedSums
	computedCount int
	contents      []checksummedContent
	// fieldStarts is sorted. An element is four consecutive bytes in its high half, and a number of pieces that ends near them.
	fieldStarts []uint64
	simple      *simpleMixtures
}

// checksummedContent is the first length bytes of a version, from which the writer has computed sum.
type checksummedContent struct {
	variants []int
	length   int
	sum      Sum
}

func (r *Registry) indexPayload(m *Mixtures) *payloadIndex {
	if m.payload == nil || m.payload.computedCount != r.computed.count {
		m.payload = &payloadIndex{Mixtures: m, computed: &r.computed, computedCount: r.computed.count}
		m.payload.findContents()
		if len(m.payload.contents) > 0 {
			m.payload.indexFieldStarts()
		}
	}
	return m.payload
}

func (x *payloadIndex) findContents() {
	for _, sum := range x.ListVersionSums() {
		isResidue := x.algorithm.IsResidue(sum)
		if !isResidue && x.computed.lengthsByPrefix[sum.GetCRC()] == nil {
			continue
		}
		for _, variants := range x.findVariants(sum) {
			content := checksummedContent{variants, x.ends[len(variants)], sum}
			if isResidue && content.length >= crcLength && !x.computed.hasSum(sum, content.length) {
				content.length, content.sum = content.length-crcLength, decodeTrailer(sum, getTrailer(x.getContent(variants)))
			}
			isEqual := func(other checksummedContent) bool {
				return other.sum == content.sum && slices.Equal(other.variants, variants)
			}
			if x.computed.hasSum(content.sum, content.length) && !slices.ContainsFunc(x.contents, isEqual) {
				x.contents = append(x.contents, content)
			}
		}
	}
}

func (x *payloadIndex) indexFieldStarts() {
	for _, pieceCount := range x.pieceCounts {
		end := min(x.ends[pieceCount]+payloadMargin+crcLength, x.ends[len(x.pieces)])
		for _, window := range x.listWindows(max(0, x.ends[pieceCount]-crcLength), end) {
			for ; len(window) >= crcLength; window = window[1:] {
				if start := Sum(window[:crcLength]).GetCRC(); start != 0 {
					x.fieldStarts = append(x.fieldStarts, uint64(start)<<32|uint64(pieceCount))
				}
			}
		}
	}
	slices.Sort(x.fieldStarts)
	x.fieldStarts = slices.Compact(x.fieldStarts)
}

// findPiece returns the index of the piece that holds the byte at position.
func (m *Mixtures) findPiece(position int) int { return sort.SearchInts(m.ends, position+1) - 1 }

// listWindows returns up to windowLimit values of the bytes from start to end.
func (m *Mixtures) listWindows(start, end int) (windows []string) {
	if start >= end {
		return []string{""}
	}
	piece := m.findPiece(start)
	tails := m.listWindows(m.ends[piece+1], end)
	for _, variant := range m.pieces[piece] {
		for _, tail := range tails {
			windows = append(windows, variant[start-m.ends[piece]:min(end-m.ends[piece], len(variant))]+tail)
		}
	}
	slices.Sort(windows)
	windows = slices.Compact(windows)
	return windows[:min(len(windows), windowLimit)]
}

// ListPayloadLengths returns the lengths of m at which one of encoders maps sum to payload. At these lengths, the result
// of MatchKnownSum is complete.
func (r *Registry) ListPayloadLengths(sum Sum, m *Mixtures, encoders []Encoder) (lengths []LengthRange) {
	if r.computed.count == 0 || len(m.pieceCounts) == 1 {
		return nil
	}
	x := r.indexPayload(m)
	if len(x.contents) == 0 {
		return nil
	}
	// The index lacks the fields that extend beyond the longest data.
	nearEndCount := x.findPiece(max(0, m.ends[len(m.pieces)]-payloadMargin-crcLength))
	pieceCounts := slices.Clone(m.pieceCounts[len(m.listPieceCounts(nearEndCount)):])
	for _, encode := range encoders {
		if field := encode(sum); len(field) >= crcLength {
			start := uint64(Sum(field).GetCRC())
			index, _ := slices.BinarySearch(x.fieldStarts, start<<32)
			for ; index < len(x.fieldStarts) && x.fieldStarts[index]>>32 == start; index++ {
				pieceCounts = append(pieceCounts, int(uint32(x.fieldStarts[index])))
			}
		}
	}
	slices.Sort(pieceCounts)
	previousIndex := 0
	for _, pieceCount := range slices.Compact(pieceCounts) {
		length := m.ends[pieceCount]
		isPayload := func(encode Encoder) bool { return x.hasField(sum, encode, length-crcLength, length+payloadMargin) }
		if !slices.ContainsFunc(encoders, isPayload) || x.mayHavePreimage(sum, encoders, length, sum, pieceCount) {
			continue
		}
		index := sort.SearchInts(m.pieceCounts, pieceCount)
		if len(lengths) == 0 || index > previousIndex+1 {
			lengths = append(lengths, LengthRange{Minimum: length})
		}
		lengths[len(lengths)-1].Maximum, previousIndex = length, index
	}
	return lengths
}

// isPayloadTrailer reports whether the last bytes of the first pieceCount pieces of m, which encode stored, are payload in a
// comparison with residue.
func (r *Registry) isPayloadTrailer(stored Sum, encode Encoder, m *Mixtures, pieceCount int, residue Sum) bool {
	if r.computed.count == 0 {
		return false
	}
	x, length := r.indexPayload(m), m.ends[pieceCount]-crcLength
	return x.hasField(stored, encode, length, length) && !x.mayHavePreimage(stored, []Encoder{encode}, length, residue, pieceCount)
}

// hasField reports whether the field of sum can start inside a checksummed content, at a position from first to last.
// The field may be torn between two contents, have lost bytes, and extend into the checksum that follows a content.
func (x *payloadIndex) hasField(sum Sum, encode Encoder, first, last int) bool {
	field := encode(sum)
	if len(field) < crcLength || isRepetition(field) {
		return false // The 0 of "crc ^ stored == 0" is no field.
	}
	for position := max(0, first); position <= last; position++ {
		prefixEnd, suffixStart, isInside := 0, len(field), false
		for _, content := range x.contents {
			isInside = isInside || position < content.length
			isEqualAt := func(index int) bool {
				return field[index] == 0 || field[index] == x.getByte(content, encode, position+index)
			}
			end, start := 0, len(field)
			for end < len(field) && isEqualAt(end) {
				end++
			}
			for start > 0 && isEqualAt(start-1) {
				start--
			}
			prefixEnd, suffixStart = max(prefixEnd, end), min(suffixStart, start)
		}
		if isInside && suffixStart <= prefixEnd {
			return true
		}
	}
	return false
}

// getByte returns a byte of content followed by the field of its checksum and by zeros.
func (x *payloadIndex) getByte(content checksummedContent, encode Encoder, position int) byte {
	if position < content.length {
		piece := x.findPiece(position)
		return x.pieces[piece][content.variants[piece]][position-x.ends[piece]]
	}
	if field := encode(content.sum); position-content.length < len(field) {
		return field[position-content.length]
	}
	return 0
}

// mayHavePreimage reports whether stored may be the checksum of a mixture of length bytes that MatchKnownSum does not find.
// The first pieceCount pieces then have the checksum sum.
func (x *payloadIndex) mayHavePreimage(stored Sum, encoders []Encoder, length int, sum Sum, pieceCount int) bool {
	if x.simple == nil {
		x.simple = x.indexSimpleMixtures()
	}
	if pieceCount <= x.simple.exactCount {
		return false
	}
	isLiteral := func(encode Encoder) bool {
		return x.hasLiteralField(stored, encode, length-crcLength, length+payloadMargin)
	}
	if slices.Contains(x.computed.literals, stored.GetCRC()) || slices.ContainsFunc(encoders, isLiteral) {
		return true
	}
	isComputed := slices.ContainsFunc(x.computed.lengthsByPrefix[stored.GetCRC()], func(computedLength int) bool {
		return computedLength == length || x.preservesSum(stored, min(computedLength, length), max(computedLength, length))
	})
	return isComputed || x.algorithm != SHA256 && x.computed.spansSum(stored, length) || x.simple.hasSum(sum, pieceCount, x.findPiece(length))
}

// preservesSum reports whether the bytes from start to end of a base version leave the CRC sum unchanged.
func (m *Mixtures) preservesSum(sum Sum, start, end int) bool {
	if m.algorithm == SHA256 || end > m.ends[len(m.pieces)] {
		return false
	}
	return slices.ContainsFunc(m.baseVersions, func(variants []int) bool {
		if end > m.ends[len(variants)] {
			return false
		}
		first, last := m.findPiece(start), m.findPiece(end-1)
		head, tail := m.pieces[first][variants[first]][start-m.ends[first]:], m.pieces[last][variants[last]][:end-m.ends[last]]
		if first == last {
			return m.algorithm.extendSum(sum, head[:end-start]) == sum
		}
		parity := m.convertToParity(m.algorithm.extendSum(sum, head), first+1)
		for piece := first + 1; piece < last; piece++ {
			parity ^= m.terms[piece][variants[piece]]
		}
		return m.algorithm.extendSum(m.convertToSum(parity, last), tail) == sum
	})
}
