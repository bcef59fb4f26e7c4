package oracle

import (
	"fmt"
	"slices"
	"sort"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

const damageNoOrder = "racing calls in neither order"

// truncateRace is a write and the truncates to less than its end that race with it.
// Each byte and the size may come from either order by itself, but once all are durable they must come from one.
type truncateRace struct {
	write     *update
	truncates []*update
}

func (h *history) areRacing(first, second *update) bool {
	return !h.precedesUpdate(first, second) && !h.precedesUpdate(second, first)
}

func (h *history) listTruncateRaces(c *content) (races []truncateRace) {
	if c.rankCount < 2 {
		return nil
	}
	truncates := slices.DeleteFunc(slices.Clone(c.updates), func(u *update) bool { return u.data != nil })
	for _, write := range c.updates {
		race := truncateRace{write: write}
		for _, truncate := range truncates {
			if write.data != nil && truncate.extent < write.extent && h.areRacing(write, truncate) {
				race.truncates = append(race.truncates, truncate)
			}
		}
		if race.truncates != nil {
			races = append(races, race)
		}
	}
	return races
}

// checkTruncateRaces judges the races of a file that has recovered with size.
func (j judge) checkTruncateRaces(file *object, handle stripefs.Entry, size int64) {
	h, races := j.history, file.content.truncateRaces
	if len(races) == 0 || j.contract == causalContract {
		return
	}
	j.context.ForEach(len(races), func(context task.Context, index int) error {
		if races[index].write.extent != size {
			return nil
		}
		return wrapError(judge{history: h, context: context}.checkTruncateRace(file, handle, races[index]), damageUnreadable, file.path)
	})
}

// checkTruncateRace requires written data in the whole range of a write that has the recovered size,
// if only that write, or one that covers it, can have set the size after the last truncate.
func (j judge) checkTruncateRace(file *object, handle stripefs.Entry, race truncateRace) error {
	key := encodeKey('t', "race/"+handle.String(), int64(race.write.callIndex))
	if isSettled, err := j.isRaceSettled(key+"/settled", file, race); !isSettled || err != nil {
		return err
	}
	h, write, sectors := j.history, race.write, j.newSectorReader(handle).sectors
	expected := fmt.Sprintf("either %s or the size from %s", j.describeUpdate(write), j.describeUpdate(race.truncates[0]))
	newNoOrderFailure := func() error {
		return newFailure(damageNoOrder, file.path, expected, "the size from the write without its data")
	}
	canOverwrite := func(u *update) bool {
		return u != write && u.data != nil && u.call.Offset < write.extent && write.call.Offset < u.extent && !h.precedesUpdate(u, write)
	}
	// The tasks below must not follow this comparison: each would have to solve a condition on all sectors.
	if !slices.ContainsFunc(file.content.updates, canOverwrite) {
		if holdsData, err := sectors.HoldsData(j.context, key, write.call.Offset, viewString(write.data)); holdsData || err != nil {
			return err
		}
		return newNoOrderFailure()
	}
	offsets := h.listPieceOffsets(&file.content, roundUp(write.extent, h.sectorSize))
	first := sort.Search(len(offsets), func(index int) bool { return offsets[index] > write.call.Offset }) - 1
	offsets = offsets[first:]
	j.context.ForEach(len(offsets)-1, func(context task.Context, index int) error {
		offset := offsets[index]
		recovered, err := context.EvaluateElement(sectors.GetRange(offset, offsets[index+1]))
		if err == nil && h.hasUnwrittenZero(&file.content, write, offset, recovered) {
			return newNoOrderFailure()
		}
		return wrapError(err, damageUnreadable, file.path)
	})
	return nil
}

// isRaceSettled reports whether race.write is durable, and each other update that can explain its size has not begun or is durably overridden.
func (j judge) isRaceSettled(key string, file *object, race truncateRace) (bool, error) {
	h, write := j.history, race.write
	if isDurable, err := j.isMet(&write.durability); !isDurable || err != nil {
		return false, err
	}
	// setsSizeAlone reports whether other gives the file the size of write without filling its range.
	setsSizeAlone := func(other *update) bool {
		return other.extent == write.extent && (other.data == nil || other.call.Offset > write.call.Offset && !h.precedesUpdate(other, write))
	}
	var laterBegins []int32
	var others []*update
	for _, other := range file.content.updates {
		switch {
		case other == write || other.data != nil && other.extent < write.extent:
		case h.precedesUpdate(write, other):
			laterBegins = append(laterBegins, other.call.Begin)
		case setsSizeAlone(other) || !h.precedesUpdate(other, write):
			others = append(others, other)
		}
	}
	if j.context.HasExecutedAny(h.keepEarliest(laterBegins)...) {
		return false, nil
	}
	return j.context.HoldsForAll(key, len(others), func(context task.Context, index int) (bool, error) {
		inner, other := judge{history: h, context: context}, others[index]
		if !inner.hasStarted(other) {
			return true, nil
		}
		isLaterTruncate := func(truncate *update) bool { return h.precedesUpdate(other, truncate) && inner.hasStarted(truncate) }
		if setsSizeAlone(other) && !slices.ContainsFunc(race.truncates, isLaterTruncate) {
			return false, nil
		}
		return inner.isMet(&other.durability)
	})
}

// hasUnwrittenZero reports whether recovered, which was read at offset, has a zero in the range of write that
// neither write nor a write that can follow it has stored.
func (h *history) hasUnwrittenZero(c *content, write *update, offset int64, recovered string) bool {
	for position := max(offset, write.call.Offset); position < min(offset+int64(len(recovered)), write.extent); position++ {
		storesZero := func(u *update) bool {
			return u.data != nil && u.getBytes(position, 1)[0] == 0 && !h.precedesUpdate(u, write)
		}
		if recovered[position-offset] == 0 && !slices.ContainsFunc(c.segments[c.findSegment(position)].updates, storesZero) {
			return true
		}
	}
	return false
}
