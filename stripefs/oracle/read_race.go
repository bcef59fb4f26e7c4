package oracle

import (
	"fmt"
	"slices"
	"sort"

	"lakemoor.example/crashcut/stripefs"
)

// applyRaceWinners replaces the bytes of extents that racing writes have set by those of the write that each stripe stores.
// winners identifies the result. isStored is false if some stripe has none of the writes.
func (j judge) applyRaceWinners(file *object, handle stripefs.Entry, probe readProbe, extents []sparseExtent) (winners string, isStored bool, err error) {
	c, layout, sectors := &file.content, handle.Layout, j.newSectorReader(handle).sectors
	// Unless stripefs has made the writes durable, each segment and stripe would multiply the results.
	if j.contract != commitContract || probe.isUnsynced || c.rankCount < 2 {
		return "", true, nil
	}
	for segmentIndex := range c.segments {
		current := &c.segments[segmentIndex]
		writes := j.listRacingWrites(c.listSegmentUpdates(current, probe))
		if len(writes) < 2 {
			continue
		}
		extent := &extents[sort.Search(len(extents), func(index int) bool { return int64(extents[index].offset) > current.start })-1]
		stripeWinners := map[int64]*update{}
		for start := current.start; start < current.end; start = roundUp(start+1, layout.StripeSize) {
			length, stripe := int(min(current.end, roundUp(start+1, layout.StripeSize))-start), start/layout.StripeSize%int64(layout.StripeCount)
			for index := 0; stripeWinners[stripe] == nil; index++ {
				if index == len(writes) {
					return "", false, nil
				}
				key := encodeKey('w', "winner/"+handle.String(), int64(writes[index].callIndex), start)
				if isStored, err = sectors.HoldsData(j.context, key, start, viewString(writes[index].getBytes(start, length))); err != nil {
					return "", false, err
				} else if isStored {
					stripeWinners[stripe], winners = writes[index], fmt.Sprint(winners, "/", index)
				}
			}
			copy(extent.getWritableBytes()[start-int64(extent.offset):], stripeWinners[stripe].getBytes(start, length))
		}
	}
	return winners, true, nil
}

// listRacingWrites returns the last of updates if it is a write, and then each rank's last write that races with it.
func (h *history) listRacingWrites(updates []*update) (writes []*update) {
	last := updates[len(updates)-1]
	for _, current := range listFirstPerRank(slices.Backward(updates), len(updates)) {
		if last.data != nil && current.data != nil && !h.precedesUpdate(current, last) {
			writes = append(writes, current)
		}
	}
	return writes
}
