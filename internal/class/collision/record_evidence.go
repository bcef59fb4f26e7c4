package collision

import (
	"hash/crc32"
	"slices"
	"sort"
)

const (
	// recordSearchLength is the number of bytes before a position among which isRecord looks for the start of a record. Each
	// has a chance of 2^-32.
	recordSearchLength = 1 << 18
	// equalTrailerLength is the number of last bytes in which the trailers of two versions may agree.
	equalTrailerLength = 2
	// unchangedLength is the number of equal bytes from which two versions have a boundary between their differences.
	unchangedLength = 3
	// boundaryLimit is the number of boundaries of one kind up to which the runs at them are too few to cancel by chance.
	boundaryLimit = 64
	// maskDistanceLimit is the number of runs on each side of one that hasRepeatedMask compares with it.
	maskDistanceLimit = 4
)

// SetRegistry makes the checksums that the writers have computed evidence of records, whatever the encoding of their trailers.
func (m *Mixtures) SetRegistry(registry *Registry) { m.registry = registry }

// isRecord reports whether the last difference of run is the end of some data with its own CRC in the preimage. That data starts near
// the end of run, or before its first difference and not before the sector gapStart.
func (s *collisionSearch) isRecord(run runVersion, gapStart int) bool {
	first, _ := s.findDifference(run.sectors[0], run.variants[0])
	_, end := s.findDifference(run.sectors[len(run.sectors)-1], run.variants[len(run.variants)-1])
	earliest := s.ends[s.sectors.sectors[max(0, gapStart-1)].Pieces[0]]
	if end <= first { // The sectors are interleaved.
		return false
	}
	r := getRing(s.algorithm)
	remainder := s.updateRegister(0, first, end)
	for recordEnd := end; recordEnd <= min(end+equalTrailerLength, s.ends[len(s.preimage)]); recordEnd++ {
		unshift := r.raisePolynomial(r.byteUnshift, recordEnd-first)
		for _, register := range []uint32{^r.residue.GetCRC(), 0} {
			registerAtFirst := r.multiplyPolynomials(register^s.updateRegister(remainder, end, recordEnd), unshift)
			if s.hasRecordStart(registerAtFirst, max(earliest, first-recordSearchLength), first) ||
				s.hasRecordStart(register, max(first, recordEnd-recordSearchLength), recordEnd) {
				return true
			}
		}
		if s.hasComputedRecord(earliest, first, recordEnd-crcLength) {
			return true
		}
	}
	return false
}

// hasRareBoundary reports whether the sectors from run[0] to before run[1] in version begin or end at unchanged bytes, or where a write
// does, and version has few such boundaries. That shows a record whatever the encoding of its trailer. run lies at no margin.
func (s *collisionSearch) hasRareBoundary(version runVersion, run [2]int) bool {
	// An element of unchanged or written is the index in version of the sector after a boundary.
	var unchanged, written []int
	isWriteBoundary := map[int]bool{}
	for index, change := range s.sectors.history {
		if index == 0 || change.Time != s.sectors.history[index-1].Time {
			isWriteBoundary[change.Piece] = true
		}
		if index+1 == len(s.sectors.history) || change.Time != s.sectors.history[index+1].Time {
			isWriteBoundary[change.Piece+1] = true
		}
	}
	previousEnd := 0
	for index, sector := range version.sectors {
		start, end := s.findDifference(sector, version.variants[index])
		if start-previousEnd >= unchangedLength {
			unchanged = append(unchanged, index)
		}
		if previousEnd = end; isWriteBoundary[sector] {
			written = append(written, index)
		}
	}
	return slices.ContainsFunc([][]int{unchanged, written}, func(boundaries []int) bool {
		hasStart, hasEnd := slices.Contains(boundaries, run[0]), slices.Contains(boundaries, run[1])
		return (hasStart || hasEnd) && len(boundaries) <= boundaryLimit || hasStart && hasEnd && len(boundaries) <= distanceLimit
	})
}

// hasRepeatedMask reports whether runs[index], which indexes sectors, has the CRC of one of the nearest other runs in the preimage. The CRC
// of a record with its trailer depends only on the mask of that trailer, and two runs that cancel by chance share it once in 2^32.
func (s *collisionSearch) hasRepeatedMask(sectors []int, runs [][2]int, index int) bool {
	computeRegister := func(run [2]int) uint32 {
		firstPiece, lastPieces := s.sectors.sectors[sectors[run[0]]].Pieces[0], s.sectors.listPieces(sectors[run[1]-1], len(s.preimage))
		return s.updateRegister(^uint32(0), s.ends[firstPiece], s.ends[slices.Max(lastPieces)+1])
	}
	others := slices.Concat(runs[max(0, index-maskDistanceLimit):index], runs[index+1:min(len(runs), index+1+maskDistanceLimit)])
	if len(others) == 0 {
		return false
	}
	register := computeRegister(runs[index])
	return slices.ContainsFunc(others, func(other [2]int) bool { return computeRegister(other) == register })
}

// hasComputedRecord reports whether a writer has computed the CRC of the preimage from a position between earliest and latest to end.
func (s *collisionSearch) hasComputedRecord(earliest, latest, end int) bool {
	if s.registry == nil {
		return false
	}
	isTested := map[int]bool{}
	for computed := range s.registry.isComputed {
		if start := end - computed.Length; earliest <= start && start <= latest && !isTested[start] {
			isTested[start], computed.Prefix = true, ^s.updateRegister(^uint32(0), start, end)
			if s.registry.isComputed[computed] {
				return true
			}
		}
	}
	return false
}

// hasRecordStart reports whether the bytes of the preimage from some position at or after earliest turn the initial register into
// register at end.
func (s *collisionSearch) hasRecordStart(register uint32, earliest, end int) bool {
	r := getRing(s.algorithm)
	for _, data := range slices.Backward(s.slicePreimage(earliest, end)) {
		for index := len(data) - 1; index >= 0 && register != ^uint32(0); index-- {
			register = r.removeByte(register, data[index])
		}
	}
	return register == ^uint32(0)
}

// updateRegister returns register after the bytes of the preimage from start to end.
func (s *collisionSearch) updateRegister(register uint32, start, end int) uint32 {
	for _, data := range s.slicePreimage(start, end) {
		register = ^crc32.Update(^register, getRing(s.algorithm).table, viewBytes(data))
	}
	return register
}

func (s *collisionSearch) slicePreimage(start, end int) (content Content) {
	for piece := sort.SearchInts(s.ends, start+1) - 1; start < end; piece++ {
		data := s.preimage[piece][start-s.ends[piece] : min(end, s.ends[piece+1])-s.ends[piece]]
		content, start = append(content, data), start+len(data)
	}
	return content
}

// findDifference returns the smallest range of positions outside which a variant of sector equals the preimage. They must differ.
func (s *collisionSearch) findDifference(sector, variant int) (start, end int) {
	pieces := s.sectors.listPieces(sector, len(s.preimage))
	for index, pieceVariant := range s.sectors.appendVariants(nil, sector, variant, len(s.preimage)) {
		own, other := s.preimage[pieces[index]], s.pieces[pieces[index]][pieceVariant]
		if own == other {
			continue
		}
		first, last := 0, len(own)-1
		for own[first] == other[first] {
			first++
		}
		for own[last] == other[last] {
			last--
		}
		if end == 0 {
			start = s.ends[pieces[index]] + first
		}
		end = s.ends[pieces[index]] + last + 1
	}
	return start, end
}
