package oracle

import (
	"slices"

	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// A crash leaves chunks that are short or missing, which checkLongReads never sees. A read of two
// sectors on two servers has few results, so it runs through the client in every state.

// A read has a result for each pair of live updates, so it runs in windows of windowUpdateCount updates that overlap by half.
const windowUpdateCount = 16

// selectBoundaryProbes marks each file that can have a stripe boundary.
func (h *history) selectBoundaryProbes() {
	for _, file := range h.objectList {
		file.isBoundaryProbe = file.content.writtenEnd > stripefs.StripeAlignment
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
		updates := content.listUpdates(start, end)
		windowCount := 1
		if j.contract == commitContract { // stripefs does not keep what the others call durable.
			windowCount = max(1, (len(updates)-1)/(windowUpdateCount/2))
		}
		context.ForEach(windowCount, func(context task.Context, window int) error {
			isInWindow, err := judge{history: j.history, context: context}.isInWindow(updates[window*windowUpdateCount/2:])
			if !isInWindow || err != nil {
				return err
			}
			return compareReads(context, start, end)
		})
		return nil
	})
}

// isInWindow reports whether the first of updates is durable, and none after the first windowUpdateCount has begun.
func (j judge) isInWindow(updates []*update) (bool, error) {
	if isDurable, err := j.isMet(&updates[0].durability); !isDurable || err != nil {
		return false, err
	}
	var later condition
	for _, current := range updates[min(len(updates), windowUpdateCount):] {
		later.addEvent(current.call.Begin)
	}
	later.events = j.order.KeepEarliest(later.events)
	hasLaterUpdate, err := j.isMet(&later)
	return !hasLaterUpdate, err
}

// listUpdates returns the updates that set a byte from start to end.
func (c *content) listUpdates(start, end int64) []*update {
	return slices.DeleteFunc(slices.Clone(c.updates), func(current *update) bool {
		updateStart, updateEnd := c.getRange(current)
		return end <= updateStart || updateEnd <= start
	})
}
