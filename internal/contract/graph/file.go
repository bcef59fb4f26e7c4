package graph

import (
	"slices"

	rules "lakemoor.example/crashcut/internal/contract/change"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// file holds the changes to the size and the data of a file.
type file struct {
	// directoryID is the directory in which the file was created.
	directoryID uint64
	creation    *trace.Call
	// calls are the writes and the truncates, in the order of their effects.
	calls []*call
	// size is sorted by the number of earlier truncates, and then by value, because writes commute.
	size register
	// sectors holds the written sectors by their index.
	sectors       map[int64]*sector
	ordersSectors bool
	truncateOrder rules.TruncateOrder
	// peakEnd is the largest end of a write.
	peakEnd int64
	// pieceSize is the unit of reads. It divides the size of a sector.
	pieceSize int64
	// pieceCases holds the results of listPieceCases by their index, for as many pieces as sectors has.
	pieceCases [][]task.Case
}

// addSizes sets f.size. A call sets a size unless a call that precedes it has the same effect.
func (f *file) addSizes(guarantees trace.Guarantees) {
	// The changes from first on are the last truncate, if truncatedSize is its size, and the writes since.
	first, truncatedSize, latest := 0, int64(0), map[int32]*change{}
	insertSize := func(c *call, index int, size int64, mayBeSubsumed bool) {
		added := c.addChange(Size, size, f.directoryID)
		added.mayBeSubsumed, added.superseded, latest[c.Rank] = mayBeSubsumed, latest[c.Rank], added
		f.size.changes = slices.Insert(f.size.changes, index, added)
		f.size.values = slices.Insert(f.size.values, index, uint64(size))
	}
	for _, c := range f.calls {
		knownSize, isKnown := findPrecedingSize(f.size.changes[first:], c)
		if c.isTruncate() {
			isUnchanged := uint64(c.Offset) == f.size.getFinalValue()
			if !isUnchanged || len(f.size.changes) > 0 && (!isKnown || knownSize != c.Offset) {
				markSubsumedSizes(f.size.changes[first:])
				first, truncatedSize = len(f.size.changes), c.Offset
				insertSize(c, first, c.Offset, isUnchanged)
			}
			continue
		}
		sizes := rules.ListSizes(max(knownSize, min(truncatedSize, c.getEnd()-1)), c.Offset, c.getEnd(), guarantees)
		for _, size := range sizes {
			index, _ := slices.BinarySearch(f.size.values[first:], uint64(max(size, truncatedSize)+1))
			insertSize(c, first+index, max(size, truncatedSize), size <= truncatedSize)
		}
	}
	markSubsumedSizes(f.size.changes[first:])
}

// findPrecedingSize returns the last of sizes whose call precedes c.
func findPrecedingSize(sizes []*change, c *call) (size int64, isFound bool) {
	for _, other := range slices.Backward(sizes) {
		if other.call.precedesCall(c) {
			return other.offset, true
		}
	}
	return 0, false
}

// markSubsumedSizes sets mayBeSubsumed in ascending sizes between two truncates.
func markSubsumedSizes(sizes []*change) {
	// earliest has the first call of each rank among sizes[next:].
	next, earliest := len(sizes), map[int32]*call{}
	for _, current := range slices.Backward(sizes) {
		for ; next > 0 && sizes[next-1].offset >= current.offset; next-- {
			if c := sizes[next-1].call; !c.isTruncate() && (earliest[c.Rank] == nil || c.index < earliest[c.Rank].index) {
				earliest[c.Rank] = c
			}
		}
		for _, other := range earliest {
			if !current.call.isTruncate() && !current.call.precedesCall(other) {
				current.mayBeSubsumed = true
				break
			}
		}
	}
}
