package oracle

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

const (
	damageNoOrder = "racing calls in neither order"
	// maxAtomicWriteLength is the length up to which a write takes effect as a whole before or after a truncate.
	maxAtomicWriteLength = 64 << 20
)

// truncateRace is a write and a truncate to less than its end that race with each other and with no other update.
// Each byte and the size may come from either order by itself, but once both are durable all must come from one.
type truncateRace struct {
	write, truncate *update
	// laterBegins holds the earliest Begin events of the updates that follow.
	laterBegins []int32
}

func (h *history) listTruncateRaces(c *content) (races []truncateRace) {
	for index := 2; index < len(c.updates) && c.rankCount > 1; index++ {
		write, truncate := c.updates[index-1], c.updates[index]
		if h.precedesUpdate(write, truncate) {
			continue
		}
		if write.data == nil {
			write, truncate = truncate, write
		}
		if len(write.data) == 0 || len(write.data) > maxAtomicWriteLength || truncate.data != nil || truncate.extent >= write.extent {
			continue
		}
		isLate := func(u *update) bool { return !h.precedesUpdate(u, write) || !h.precedesUpdate(u, truncate) }
		isEarly := func(u *update) bool { return !h.precedesUpdate(write, u) || !h.precedesUpdate(truncate, u) }
		if slices.ContainsFunc(c.updates[:index-1], isLate) || slices.ContainsFunc(c.updates[index+1:], isEarly) {
			continue
		}
		var laterBegins []int32
		for _, later := range c.updates[index+1:] {
			laterBegins = append(laterBegins, later.call.Begin)
		}
		races = append(races, truncateRace{write, truncate, h.keepEarliest(laterBegins)})
	}
	return races
}

// checkTruncateRaces requires the data of each racing write that the recovered size shows to follow its truncate.
func (j judge) checkTruncateRaces(file *object, handle stripefs.Entry, size int64) {
	h, races := j.history, file.content.truncateRaces
	if len(races) == 0 || j.contract == causalContract {
		return
	}
	j.context.ForEach(len(races), func(context task.Context, index int) error {
		race := races[index]
		if race.write.extent != size || !context.HasExecutedAny(race.write.durability.events...) ||
			!context.HasExecutedAny(race.truncate.durability.events...) || context.HasExecutedAny(race.laterBegins...) {
			return nil
		}
		key := encodeKey('t', "race/"+handle.String(), int64(race.write.callIndex))
		holdsData, err := h.newSectorReader(handle).sectors.HoldsData(context, key, race.write.call.Offset, viewString(race.write.data))
		if holdsData || err != nil {
			return wrapError(err, damageUnreadable, file.path)
		}
		expected := fmt.Sprintf("either %s or the size from %s", h.describeUpdate(race.write), h.describeUpdate(race.truncate))
		return newFailure(damageNoOrder, file.path, expected, "the size from the write without its data")
	})
}
