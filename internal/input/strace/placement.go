package strace

import (
	"slices"

	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// placement says how the effect of a call in a history depends on the calls before it.
type placement struct {
	// isAppend marks a write at the end of the file. run is set for one at a file position.
	isAppend bool
	run      *writeRun
	// file is the operand of those writes.
	file *file
	// isTruncatingOpen marks the truncate of O_TRUNC, which a schedule omits if the file is empty.
	isTruncatingOpen bool
	// allocationEnd is set for the truncate of fallocate, which a schedule omits unless the file is shorter.
	allocationEnd int64
	// isPartOfSyncfs marks an open or a sync that stands for syncfs. It has no conflicts, and a schedule omits it after the file's removal.
	isPartOfSyncfs bool
}

// writeRun is a sequence of writes at one file position, with no other call that moves it.
type writeRun struct {
	start int64
	// isShared is whether several processes have made them.
	isShared bool
}

// extendRun adds a write by p at the file position, which was offset, to the run that it returns.
func (o *openDescription) extendRun(p *process, offset int64) *writeRun {
	if o.run == nil || offset != o.writeEnd {
		o.run = &writeRun{start: offset}
	} else if o.lastWriter != p {
		o.run.isShared = true
	}
	o.lastWriter, o.writeEnd = p, o.offset
	return o.run
}

// addPlacementConflicts keeps the observed order of the writes to each file whose offsets the program has asked for.
func (b *historyBuilder) addPlacementConflicts(conflicts [][]int) [][]int {
	lastWrites := map[placement][]int{}
	for index := range b.Calls {
		if p := b.placements[index]; p.file != nil && p.file.hasObservedOffsets {
			conflicts[index], lastWrites[p] = append(conflicts[index], lastWrites[p]...), []int{index}
		}
	}
	return conflicts
}

// placeCalls gives calls, which are b.Calls in order, the offsets that they have in that order. It returns them without the
// truncating opens, allocations and parts of syncfs that have no effect.
func (b *historyBuilder) placeCalls(calls []sdktrace.HistoryCall, order []int) []sdktrace.HistoryCall {
	sizes, runLengths, isOmitted := map[int]int64{}, map[*writeRun]int64{}, make([]bool, len(calls))
	// offsets is indexed like b.Calls.
	offsets := make([]int64, len(calls))
	// isOpenOmitted is indexed by a rank and a file ID.
	isRemoved, isOpenOmitted := map[int]bool{}, map[[2]int]bool{}
	for position, index := range order {
		call, p := &calls[position], b.placements[index]
		handle := [2]int{call.Rank, call.FileID}
		if p.isPartOfSyncfs && isRemoved[call.FileID] || call.Name == "close" && isOpenOmitted[handle] {
			isOmitted[position], isOpenOmitted[handle] = true, isOpenOmitted[handle] || call.Name == "open"
			continue
		}
		isRemoved[call.RemovedID] = true
		size, isChanged := sizes[call.FileID]
		if !isChanged {
			size = b.initialSizes[call.FileID]
		}
		switch {
		case p.isAppend:
			call.Offset = size
		case p.allocationEnd > 0:
			call.Offset = max(size, p.allocationEnd)
		case p.run != nil:
			call.Offset = p.run.start + runLengths[p.run]
			runLengths[p.run] += int64(len(call.Data))
		case index > 0 && isSynchronousWrite(b.Calls, index-1):
			call.Offset = offsets[index-1]
		}
		switch offsets[index] = call.Offset; call.Name {
		case "write":
			sizes[call.FileID] = max(size, call.Offset+int64(len(call.Data)))
		case "truncate":
			sizes[call.FileID], isOmitted[position] = call.Offset, (p.isTruncatingOpen || p.allocationEnd > 0) && size == call.Offset
		}
	}
	return omitCalls(calls, isOmitted)
}

// omitCalls returns the calls for which isOmitted is false, with the same order among them.
func omitCalls(calls []sdktrace.HistoryCall, isOmitted []bool) (kept []sdktrace.HistoryCall) {
	// substitutes holds the indexes in kept that stand for each call, and lastSubstitutes those of each rank's last call.
	substitutes, lastSubstitutes := make([][]int, len(calls)), map[int][]int{}
	for index, call := range calls {
		predecessors := slices.Clone(lastSubstitutes[call.Rank])
		for _, predecessor := range call.Predecessors {
			predecessors = append(predecessors, substitutes[predecessor]...)
		}
		slices.SortFunc(predecessors, func(a, b int) int { return b - a })
		if substitutes[index] = slices.Compact(predecessors); !isOmitted[index] {
			call.Predecessors = slices.DeleteFunc(substitutes[index], func(other int) bool { return kept[other].Rank == call.Rank })
			substitutes[index], kept = []int{len(kept)}, append(kept, call)
		}
		lastSubstitutes[call.Rank] = substitutes[index]
	}
	return kept
}
