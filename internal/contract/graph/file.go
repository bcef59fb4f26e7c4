package graph

import (
	"cmp"
	"slices"
	"sort"
)

// concurrentWriterLimit is the number of ranks whose writes to one sector in one phase may persist in any combination.
const concurrentWriterLimit = 4

// file holds the changes to the size and the data of a file.
type file struct {
	// directoryID is the directory in which the file was created.
	id, directoryID uint64
	// size is sorted by the number of earlier truncates, and then by value. Its last truncate is before firstExtension.
	size           register
	firstExtension int
	extensions     frontier
	extents        []*extent
	// mergesSectors makes the sectors between the first and the last of a call one extent.
	mergesSectors bool
	// runs is sorted, and covers the sectors from the first to the last one that has an extent.
	runs []sectorRun
}

// extent is a change to the bytes from start to before end. data is nil if they become zeros.
type extent struct {
	*change
	start, end int64
	data       []byte
}

// sectorRun is a range of sectors that the same extents touch. It ends at the next run.
type sectorRun struct {
	firstSector int64
	// extents is parallel to the changes of the register, which has no values.
	register
	extents []*extent
	// isShared is whether several ranks have an extent in the phase of the last one.
	isShared bool
	// isSerialized means that each extent persists only if all earlier ones do.
	isSerialized bool
}

func (f *file) getFinalSize() int64 {
	if len(f.size.values) == 0 {
		return 0
	}
	return int64(f.size.values[len(f.size.values)-1])
}

func (f *file) insertSize(c *call, index int, size int64) *change {
	added := c.addChange(f.id)
	added.journalIDs = []uint64{f.directoryID}
	f.size.changes, f.size.values = slices.Insert(f.size.changes, index, added), slices.Insert(f.size.values, index, uint64(size))
	return added
}

func (f *file) applyWrite(c *call, sectorSize int64) {
	if len(c.Data) == 0 {
		return
	}
	end := c.Offset + int64(len(c.Data))
	f.addExtents(c, end, sectorSize)
	// The write extends the file in some schedule, unless a larger size precedes it in all.
	index := len(f.size.values)
	for ; index > 0 && index >= f.firstExtension && int64(f.size.values[index-1]) >= end; index-- {
		if index == f.firstExtension || f.size.changes[index-1].call.precedesCall(c) {
			return
		}
	}
	added := f.insertSize(c, index, end)
	if f.extensions.appendChange(added); f.firstExtension > 0 && len(added.predecessors) == 0 {
		added.addPredecessor(f.size.changes[f.firstExtension-1])
	}
}

func (f *file) applyTruncate(c *call, sectorSize int64) {
	oldSize, earlier := f.getFinalSize(), f.size.changes[max(0, f.firstExtension-1):]
	if c.Offset == oldSize {
		return
	}
	added := f.insertSize(c, len(f.size.changes), c.Offset)
	for _, predecessor := range slices.Concat(earlier[:min(1, len(earlier))], f.extensions.current) {
		added.addPredecessor(predecessor)
	}
	f.firstExtension, f.extensions = len(f.size.changes), frontier{}
	f.addExtents(c, oldSize, sectorSize)
}

// addExtents adds an extent for each sector of the range from c.Offset to end, unless f.mergesSectors.
func (f *file) addExtents(c *call, end, sectorSize int64) {
	for start := c.Offset; start < end; {
		bound := min((start/sectorSize+1)*sectorSize, end)
		switch {
		case c.isSetup():
			bound = end
		case f.mergesSectors && start > c.Offset:
			bound = max(bound, (end-1)/sectorSize*sectorSize)
		case !f.mergesSectors && len(f.extents) > maximumExtentCount:
			return // newHistory rejects the file.
		}
		added := &extent{change: c.addChange(f.id), start: start, end: bound}
		if c.Name == "write" {
			added.data = c.Data[start-c.Offset : bound-c.Offset]
		}
		f.extents, start = append(f.extents, added), bound
	}
}

// indexSectors sets f.runs, and orders the changes to each sector. It subtracts its steps from budget, and stops at 0.
func (f *file) indexSectors(sectorSize int64, budget *int) (hasConflict bool) {
	getSectors := func(e *extent) (first, end int64) { return e.start / sectorSize, (e.end-1)/sectorSize + 1 }
	var bounds []int64
	for _, e := range f.extents {
		first, end := getSectors(e)
		bounds = append(bounds, first, end)
	}
	slices.Sort(bounds)
	for _, bound := range slices.Compact(bounds) {
		f.runs = append(f.runs, sectorRun{firstSector: bound})
	}
	for _, added := range f.extents {
		first, end := getSectors(added)
		for index := f.findRun(first); f.runs[index].firstSector < end && *budget > 0; index++ {
			run := &f.runs[index]
			previous, isOverlapping, stepCount := run.appendExtent(added)
			if *budget, hasConflict = *budget-stepCount, hasConflict || isOverlapping || run.isSerialized; previous == nil {
				continue
			}
			if previousFirst, previousEnd := getSectors(previous); first <= previousFirst && previousEnd <= end {
				added.addPredecessor(previous.change)
			}
		}
	}
	return hasConflict
}

// appendExtent returns the last extent that precedes added in every schedule, and whether a concurrent one shares a byte with added.
func (r *sectorRun) appendExtent(added *extent) (previous *extent, isOverlapping bool, stepCount int) {
	ranks := []int32{added.call.Rank}
	for _, other := range slices.Backward(r.extents) {
		if stepCount++; other.call.precedesCall(added.call) {
			if previous = cmp.Or(previous, other); other.call.phase < added.call.phase || !r.isShared && len(ranks) == 1 {
				break
			}
			continue
		}
		isOverlapping = isOverlapping || max(other.start, added.start) < min(other.end, added.end)
		if !slices.Contains(ranks, other.call.Rank) {
			ranks = append(ranks, other.call.Rank)
		}
	}
	r.extents, r.changes = append(r.extents, added), append(r.changes, added.change)
	r.isShared, r.isSerialized = len(ranks) > 1, r.isSerialized || len(ranks) > concurrentWriterLimit
	return previous, isOverlapping, stepCount + 1
}

// findRun returns the index of the run that holds sector, or -1 if all runs are after it.
func (f *file) findRun(sector int64) int {
	return sort.Search(len(f.runs), func(index int) bool { return f.runs[index].firstSector > sector }) - 1
}
