package oracle

import (
	"bytes"
	"fmt"
	"slices"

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

// checkTruncateRace requires the data of a write that has the recovered size, if only that write can have set it after the truncates.
func (j judge) checkTruncateRace(file *object, handle stripefs.Entry, race truncateRace) error {
	write := race.write
	isVolatile := func(u *update) bool { return !j.context.HasExecutedAny(u.durability.events...) }
	if isVolatile(write) || slices.ContainsFunc(race.truncates, isVolatile) {
		return nil
	}
	// interferingBegins has the updates that can replace the data or explain the size. A longer one explains it only while it is volatile.
	var interferingBegins []int32
	var longer []*update
	for _, other := range file.content.updates {
		if other == write || slices.Contains(race.truncates, other) {
			continue
		}
		start, end := file.content.getRange(other)
		switch {
		case other.extent == write.extent && j.areRacing(write, other) && bytes.Equal(other.data, write.data):
			if isVolatile(other) && j.context.HasExecutedAny(other.call.Begin) { // Once durable, an equal write leaves the same data.
				return nil
			}
		case start < write.extent && write.call.Offset < end && !j.precedesUpdate(other, write):
			interferingBegins = append(interferingBegins, other.call.Begin)
		case other.extent < write.extent || slices.ContainsFunc(race.truncates, func(u *update) bool { return j.precedesUpdate(other, u) }):
		case other.extent == write.extent || j.precedesUpdate(write, other):
			interferingBegins = append(interferingBegins, other.call.Begin)
		default:
			longer = append(longer, other)
		}
	}
	if j.context.HasExecutedAny(j.keepEarliest(interferingBegins)...) || slices.ContainsFunc(longer, isVolatile) {
		return nil
	}
	key := encodeKey('t', "race/"+handle.String(), int64(write.callIndex))
	holdsData, err := j.newSectorReader(handle).sectors.HoldsData(j.context, key, write.call.Offset, viewString(write.data))
	if holdsData || err != nil {
		return err
	}
	expected := fmt.Sprintf("either %s or the size from %s", j.describeUpdate(write), j.describeUpdate(race.truncates[0]))
	return newFailure(damageNoOrder, file.path, expected, "the size from the write without its data")
}
