package graph

import "slices"

// sectorExtension is an extent that may extend the file on a server. The bytes from boundary on may need the new size there.
type sectorExtension struct {
	*extent
	boundary int64
}

// canHideTail reports whether a server can lose an extension of its file within a sector of r, and keep lower bytes of the
// same or a later write. The graph lacks that state, because its sectors are atomic. It subtracts its steps from budget.
func (r *sectorRun) canHideTail(budget *int) bool {
	var unsynced []sectorExtension
	// The written bytes end at earlierEnd after the earlier phases, and at rankEnds after each rank's calls in the current one.
	phase, earlierEnd, rankEnds := -1, int64(0), map[int32]int64{}
	for _, e := range r.extents {
		if e.call.phase != phase {
			for _, end := range rankEnds {
				earlierEnd = max(earlierEnd, end)
			}
			clear(rankEnds)
			phase = e.call.phase
		}
		end := max(earlierEnd, rankEnds[e.call.Rank])
		if e.data == nil {
			earlierEnd = min(end, e.start)
			clear(rankEnds)
			continue
		}
		unsynced = slices.DeleteFunc(unsynced, func(x sectorExtension) bool { return x.group.isForcedBefore(e.call) })
		if rankEnds[e.call.Rank] = max(end, e.end); e.end > end && !e.call.isSetup() {
			unsynced = append(unsynced, sectorExtension{e, max(end, e.start)})
		}
		isAbove := func(x sectorExtension) bool { return e.start < x.boundary && x.call.precedesCall(e.call) }
		if *budget -= len(unsynced) / 16; *budget <= 0 || slices.ContainsFunc(unsynced, isAbove) {
			return true
		}
	}
	return false
}
