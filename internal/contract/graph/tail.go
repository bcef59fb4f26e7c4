package graph

import (
	"math"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
)

// A server stores how much of a sector is written, and that length persists independently of the sector's data. Any
// version of the data can therefore be cut at any length that the sector has had since its last sync. A tail stands
// for one such length, where the cut can give a content that no set of extents has.

// tail is a Tail change. Its offset is the length.
type tail struct {
	*change
	// extensions are the writes that make the length larger. The sync of any ends the loss.
	extensions []*extent
	loss       guard.Guard
	hasLoss    bool
}

// getLength returns the length that e can give its sector.
func (e *extent) getLength() int64 {
	if e.data == nil {
		return e.start
	}
	return e.end
}

func (s *sector) addTails(sectorSize int64) {
	firstAfterTruncate := 0
	for index, e := range s.extents {
		if e.data == nil {
			if index > 0 && s.extents[index-1].call == e.call {
				continue
			}
			firstAfterTruncate = index
		}
		length := e.getLength()
		if length%sectorSize == 0 || e.data != nil && (length != e.call.getEnd() || s.hasLengthBefore(index)) {
			continue
		}
		var owners []*call
		if s.cutsEarlierData(index) {
			owners = append(owners, e.call)
		}
		current := s.extents[firstAfterTruncate:]
		for _, lower := range current {
			covers := func(owner *call) bool { return owner.group == lower.call.group && owner.precedesCall(lower.call) }
			if lower.data != nil && lower.start < length && !slices.ContainsFunc(owners, covers) &&
				followsUnsyncedExtension(current, lower.call, length) {
				owners = append(owners, lower.call)
			}
		}
		for _, owner := range owners {
			isShorter := func(other *extent) bool { return other.data == nil || other.end <= length }
			extensions := slices.DeleteFunc(slices.Clone(current), isShorter)
			s.tails = append(s.tails, &tail{change: owner.addChange(Tail, length), extensions: extensions})
		}
	}
}

// hasLengthBefore reports whether the write s.extents[index] ends within the written bytes in every schedule.
func (s *sector) hasLengthBefore(index int) bool {
	e, limit := s.extents[index], int64(math.MaxInt64)
	for _, other := range slices.Backward(s.extents[:index]) {
		if other.data == nil {
			limit = min(limit, other.start)
		} else if min(other.end, limit) >= e.end && other.call.precedesCall(e.call) {
			return true
		}
	}
	return false
}

// cutsEarlierData reports whether the length of s.extents[index] can cut a version that lacks an unsynced truncate.
func (s *sector) cutsEarlierData(index int) bool {
	e, hasLongerWrite, hasUnsyncedTruncate := s.extents[index], false, false
	for _, other := range s.extents[:index+1] {
		switch {
		case other.data != nil:
			hasLongerWrite = hasLongerWrite || other.end > e.getLength()
		case other.start <= e.getLength():
			hasLongerWrite = hasLongerWrite && !other.isForcedBefore(e.call)
			hasUnsyncedTruncate = hasLongerWrite
		}
	}
	if e.data != nil || !hasUnsyncedTruncate {
		return hasUnsyncedTruncate
	}
	// The extent of a truncate already is the cut of the version before it.
	return slices.ContainsFunc(s.extents, func(other *extent) bool {
		return other.start < e.start && !other.isForcedBefore(e.call) && !e.call.precedesCall(other.call)
	})
}

// followsUnsyncedExtension reports whether the sector can still have length after the write last, although that
// call or a preceding one has one of extents beyond length.
func followsUnsyncedExtension(extents []*extent, last *call, length int64) (hasExtension bool) {
	for _, e := range extents {
		if e.data != nil && e.end > length && e.call.precedesCall(last) {
			if e.isForcedBefore(last) {
				return false
			}
			hasExtension = true
		}
	}
	return hasExtension
}

// listExtendingCalls returns the Change.ExtendingCalls of c.
func (h *history) listExtendingCalls(c *change) (callIndexes []int32) {
	if c.kind != Tail {
		return nil
	}
	tails := h.files[c.call.FileID].sectors[c.offset/h.sectorSize].tails
	for _, e := range tails[slices.IndexFunc(tails, func(t *tail) bool { return t.change == c })].extensions {
		callIndexes = append(callIndexes, e.call.index)
	}
	return callIndexes
}

// getLoss returns the condition that the sector ends at t.offset.
func (t *tail) getLoss(table *guard.Table) guard.Guard {
	if !t.hasLoss {
		g := table.GetGraph()
		hasExecuted := func(event int32) guard.Guard { return table.NewLiteral(g.GetEventNode(event)) }
		conditions := []guard.Guard{hasExecuted(g.Trace.Calls[t.call.index].Begin), t.getGuard(table).Not()}
		for _, e := range t.extensions {
			if group := e.call.group; group != nil && group != t.call.group {
				for _, sync := range group.syncs {
					conditions = append(conditions, hasExecuted(g.Trace.Calls[sync.index].End).Not())
				}
			}
		}
		t.loss, t.hasLoss = table.And(conditions...), true
	}
	return t.loss
}

// buildTailLoss returns the condition that the byte at offset is in a lost tail.
func (s *sector) buildTailLoss(table *guard.Table, offset int64) guard.Guard {
	var losses []guard.Guard
	for _, t := range s.tails {
		if t.offset <= offset {
			losses = append(losses, t.getLoss(table))
		}
	}
	return table.Or(losses...)
}
