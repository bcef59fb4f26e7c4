package graph

import (
	"cmp"
	"math"
	"slices"

	rules "lakemoor.example/crashcut/internal/contract/change"
)

// Two servers can receive overlapping writes in opposite orders. No order of the calls then gives each sector its content, so
// the graph orders their disk writes instead.

// splitRacingWrites takes the sorted attempts between two truncates. If their order is not that of each server, it replaces
// those that overlap in time and range by their pieces. It returns attempts if the pieces of one of those are unknown.
func (h *history) splitRacingWrites(attempts []attempt) []attempt {
	isRacing, hasInversion := make([]bool, len(attempts)), false
	for index, later := range attempts {
		for position, earlier := range slices.Backward(attempts[:index]) {
			if later.getSender().writeTimes == nil || earlier.time <= later.getSender().firstDataTime {
				break
			}
			// The final attempt of a call covers all bytes of its repeated ones.
			if !earlier.isRepeated && max(earlier.Offset, later.Offset) < min(earlier.getEnd(), later.getEnd()) {
				isRacing[position], isRacing[index] = true, true
				hasInversion = hasInversion || later.getSender().mayWriteFirst(earlier.getSender())
			}
		}
	}
	if !hasInversion {
		return attempts
	}
	var split []attempt
	for index, current := range attempts {
		if !isRacing[index] {
			split = append(split, current)
			continue
		}
		pieces := h.listFinalPieces(current.call)
		if pieces == nil {
			return attempts
		}
		for _, piece := range pieces {
			split = append(split, attempt{call: current.call, time: piece.Event, piece: &piece})
		}
	}
	slices.SortStableFunc(split, compareAttempts)
	return split
}

// listFinalPieces returns the pieces of the last attempt of c, or nil unless all its disk writes belong to complete attempts.
func (h *history) listFinalPieces(c *call) (pieces []DiskWrite) {
	queues := groupWritesByServer(h.recorded, c.writeEvents)
	for slices.ContainsFunc(queues, func(queue []int32) bool { return len(queue) > 0 }) {
		if pieces = h.matchLayout(c, queues); pieces == nil {
			break
		}
	}
	return pieces
}

// addPiece is addWrite for an attempt with a piece. Its position in each sector is exact, so no extent is optional.
func (f *file) addPiece(a attempt, sectorSize int64) {
	offset := a.Offset + int64(a.piece.Offset)
	for start, end := range rules.SplitSectors(offset, offset+int64(a.piece.Length), sectorSize) {
		f.extendSector(end, sectorSize).appendExtents(a.call, start, end, false)
	}
}

// sortChanges gives the changes of a split write the order of any other: the Data of its final attempt by offset, and then the others.
func (c *call) sortChanges() {
	getKey := func(current *change) int64 {
		if current.kind == Data && !current.isOptional {
			return current.offset
		}
		return math.MaxInt64
	}
	slices.SortStableFunc(c.changes, func(a, b *change) int { return cmp.Compare(getKey(a), getKey(b)) })
}
