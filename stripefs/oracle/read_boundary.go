package oracle

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// A crash leaves chunks that are short or missing, which checkLongReads never sees. A read of two
// sectors on two servers has few results, so it runs through the client in every state.

const (
	// boundaryProbeFileCount is the number of files, of distinct lengths, that checkBoundaryReads reads.
	boundaryProbeFileCount = 16
	// boundaryProbeUpdateLimit bounds the product of the update counts of the two sectors, and so the results of a read.
	boundaryProbeUpdateLimit = 256
)

// selectBoundaryProbes marks the longest files.
func (h *history) selectBoundaryProbes() {
	files := slices.DeleteFunc(slices.Clone(h.objectList), func(file *object) bool {
		return file.content.writtenEnd <= stripefs.StripeAlignment
	})
	slices.SortStableFunc(files, func(a, b *object) int { return cmp.Compare(b.content.writtenEnd, a.content.writtenEnd) })
	files = slices.CompactFunc(files, func(a, b *object) bool {
		return a.content.writtenEnd == b.content.writtenEnd && a.source == b.source
	})
	for _, file := range files[:min(len(files), boundaryProbeFileCount)] {
		file.isBoundaryProbe = true
	}
}

// checkBoundaryReads requires that reads across the end of the first stripe unit, of the first row and of
// the last whole unit agree with reads of single sectors.
func (j judge) checkBoundaryReads(file *object, handle stripefs.Entry) {
	unitSize, content := handle.Layout.StripeSize, &file.content
	last := (content.writtenEnd - 1) / unitSize * unitSize
	if last == 0 {
		return
	}
	boundaries := slices.Compact([]int64{unitSize, min(unitSize*int64(handle.Layout.StripeCount), last), last})
	sectors := j.newSectorReader(handle).sectors
	j.context.ForEach(len(boundaries), func(context task.Context, index int) error {
		start, end := boundaries[index]-shortReadLength/2, boundaries[index]+shortReadLength/2
		if content.countUpdates(start, boundaries[index])*content.countUpdates(boundaries[index], end) > boundaryProbeUpdateLimit {
			return nil
		}
		var buffer [shortReadLength]byte
		if err := stripefs.NewLocalClient(context).ReadSparse(handle, buffer[:], start); err != nil {
			return wrapError(err, damageUnreadable, file.path)
		}
		pieces, err := sectors.ReadPieces(context, start, end)
		if err == nil && !fsview.IsConcatenation(viewString(buffer[:]), pieces) {
			return attributeError(fsview.NewWrongReadFailure(file.path, start, end-start), (*stripefs.Client).ReadSparse)
		}
		return wrapError(err, damageUnreadable, file.path)
	})
}

// countUpdates returns the number of updates that set a byte from start to end.
func (c *content) countUpdates(start, end int64) (count int) {
	for _, current := range c.updates {
		if updateStart, updateEnd := c.getRange(current); updateStart < end && start < updateEnd {
			count++
		}
	}
	return count
}
