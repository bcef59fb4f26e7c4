package graph

import (
	"math"

	rules "lakemoor.example/crashcut/internal/contract/change"
)

// runsPerPiece is the cost of one more element of a file, in runs of its read.
const runsPerPiece = 16

// selectPieceSize returns the unit in which reading the whole file costs the fewest runs. A read has a run for each
// content, and a piece with n unordered extents has up to 2^n. The result changes no outcome.
func (f *file) selectPieceSize(sectorSize int64) int64 {
	shared := f.listSectors(func(_ int64, s *sector) bool { return s.isShared || !s.isOrdered && len(s.extents) > 1 })
	writtenLength := int64(0)
	for index, s := range f.sectors {
		writtenLength += s.peakEnd - index*sectorSize
	}
	selected, leastCost := sectorSize, math.Inf(1)
	for size := sectorSize; size > 0 && len(shared) > 0; size /= 2 {
		cost := float64(runsPerPiece * ((writtenLength + size - 1) / size))
		if cost >= leastCost {
			break
		}
		for _, index := range shared {
			cost += f.sectors[index].estimateRunCount(size, sectorSize)
		}
		if cost < leastCost {
			selected, leastCost = size, cost
		}
	}
	return selected
}

func (s *sector) estimateRunCount(pieceSize, sectorSize int64) (runCount float64) {
	type writers struct {
		phase int
		// chains has each rank, and ^index for each extent that later ones of its rank do not follow.
		chains map[int32]bool
		ranges map[[2]int64]bool
	}
	pieces := make([]writers, sectorSize/pieceSize)
	countContents := func(w *writers) float64 { return math.Exp2(float64(min(len(w.chains), len(w.ranges), 256))) }
	for index, e := range s.extents {
		for start, end := range rules.SplitSectors(e.start, e.end, pieceSize) {
			piece := &pieces[start%sectorSize/pieceSize]
			if piece.chains == nil || piece.phase != e.call.phase {
				*piece = writers{e.call.phase, map[int32]bool{}, map[[2]int64]bool{}}
			}
			earlierCount := countContents(piece)
			if !s.isOrdered && !e.isForcedBefore(s.extents[min(index+1, len(s.extents)-1)].call) {
				piece.chains[^int32(index)] = true
			}
			piece.chains[e.call.Rank], piece.ranges[[2]int64{start, end}] = true, true
			runCount += countContents(piece) - earlierCount
		}
	}
	return runCount
}
