package oracle

import (
	"slices"

	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// A crash leaves chunks that are short or missing, which checkLongReads never sees. A read of two
// sectors on two servers has few results, so it runs through the client in every state.

// jointUpdateLimit is the largest product of the update counts of two sectors for which each pair of their contents is read.
const jointUpdateLimit = 256

// selectBoundaryProbes marks one file of each length that each line creates.
func (h *history) selectBoundaryProbes() {
	type fileKind struct {
		writtenEnd int64
		source     string
	}
	isSelected := map[fileKind]bool{}
	for _, file := range h.objectList {
		if kind := (fileKind{file.content.writtenEnd, file.source}); kind.writtenEnd > stripefs.StripeAlignment && !isSelected[kind] {
			file.isBoundaryProbe, isSelected[kind] = true, true
		}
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
	compareReads := func(context task.Context, start, end int64) error {
		var buffer [shortReadLength]byte
		if err := stripefs.NewLocalClient(context).ReadSparse(handle, buffer[:], start); err != nil {
			return wrapError(err, damageUnreadable, file.path)
		}
		pieces, err := sectors.ReadPieces(context, start, end)
		if err == nil && !fsview.IsConcatenation(viewString(buffer[:]), pieces) {
			return attributeError(fsview.NewWrongReadFailure(file.path, start, end-start), (*stripefs.Client).ReadSparse)
		}
		return wrapError(err, damageUnreadable, file.path)
	}
	j.context.ForEach(len(boundaries), func(context task.Context, index int) error {
		start, end := boundaries[index]-shortReadLength/2, boundaries[index]+shortReadLength/2
		if content.countUpdates(start, boundaries[index])*content.countUpdates(boundaries[index], end) <= jointUpdateLimit {
			return compareReads(context, start, end)
		}
		extents := content.listBoundaryContents(start, end)
		context.ForEach(len(extents), func(context task.Context, index int) error {
			key := encodeKey('t', "boundary/"+handle.String(), start, int64(index))
			if holds, err := sectors.HoldsData(context, key, int64(extents[index].offset), viewString(extents[index].data)); !holds || err != nil {
				return wrapError(err, damageUnreadable, file.path)
			}
			return compareReads(context, start, end)
		})
		return nil
	})
}

// listBoundaryContents returns zeros on either side of the middle of a range, and the bytes of each write that covers the range.
// The client does not interpret data, so the mixtures of two writes, whose number is quadratic, take no other path through it.
func (c *content) listBoundaryContents(start, end int64) []contentExtent {
	zeros := zeroPage[:(end-start)/2]
	extents := []contentExtent{{int(start), zeros}, {int(start) + len(zeros), zeros}}
	for _, current := range c.updates {
		if current.data != nil && current.call.Offset <= start && end <= current.extent {
			extents = append(extents, contentExtent{int(start), current.getBytes(start, int(end-start))})
		}
	}
	return extents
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
