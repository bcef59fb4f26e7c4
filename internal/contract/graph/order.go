package graph

import (
	"cmp"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// Edge says that, in every execution of a class, the call Earlier has begun to take effect before the call Later
// has finished to. Both index Trace.Calls.
type Edge struct {
	Earlier, Later int32
	// IsComplete means that Earlier has made its last change, and FollowsEnd that it has returned.
	IsComplete, FollowsEnd bool
	// PrecedesBegin means that Later has not begun.
	PrecedesBegin bool
}

// getEvents returns the event of t that the edge follows, and the one that it precedes.
func (e Edge) getEvents(t *trace.Trace) (source, target int32) {
	source, target = t.Calls[e.Earlier].Begin, t.Calls[e.Later].End
	if e.FollowsEnd {
		source = t.Calls[e.Earlier].End
	}
	if e.PrecedesBegin {
		target = t.Calls[e.Later].Begin
	}
	return source, target
}

// call is a client call with its position in the order of the class. A time is an index of a recorded event.
type call struct {
	*trace.Call
	index int32
	// phase counts the barriers that the rank has entered before the call. It is -1 in the setup.
	phase int
	// clock is nil, or has for each rank the End of its last call that the edges put before this one.
	clock []int32
	// observedOrder, unless nil, replaces phase and clock. The call then precedes what follows completionTime.
	observedOrder  *trace.Order
	completionTime int32
	// effectTime orders the calls that do not commute, and dataTime the writes among them.
	effectTime, dataTime int32
	// flush, for a write that the client has buffered, is the later call that has sent its data.
	flush *call
	// firstDataTime is the time of the first disk write of the call.
	firstDataTime int32
	// writeTimes has the time of the last disk write of the call, by server.
	writeTimes map[int32]int32
	// writeEvents are the disk writes of the call.
	writeEvents []int32
	// writeBounds are the ascending offsets inside sectors at which the servers have divided the data of the call.
	writeBounds []int64

	hasChildren bool
	changes     []*change
	// group is that of changes. forcedGroups are the changes that persist before the call returns.
	group        *forcedGroup
	forcedGroups []*forcedGroup
}

func (c *call) isSetup() bool     { return c.phase < 0 }
func (c *call) isSync() bool      { return c.Name == "fsync" || c.Name == "fsync_dir" || c.Name == "syncfs" }
func (c *call) isTruncate() bool  { return c.Name == "truncate" || c.Name == "create" && !c.Created }
func (c *call) isCreation() bool  { return c.Name == "mkdir" || c.Name == "create" && c.Created }
func (c *call) isRemoval() bool   { return c.Name == "unlink" || c.Name == "rmdir" }
func (c *call) changesFile() bool { return c.isTruncate() || c.Name == "write" && len(c.Data) > 0 }
func (c *call) getEnd() int64     { return c.Offset + int64(len(c.Data)) }

func (c *call) changesName() bool {
	return c.isCreation() || c.isRemoval() || c.Name == "rename" && c.getSource() != c.getDestination()
}

// precedesCall reports whether c is later, or counts as returned when later begins, in every schedule of the class.
func (c *call) precedesCall(later *call) bool {
	switch {
	case c.phase != later.phase:
		return c.phase < later.phase
	case c.Rank == later.Rank || c.isSetup():
		return c.index <= later.index
	case c.observedOrder != nil:
		return c.observedOrder.HappensBefore(c.completionTime, later.Begin)
	}
	return later.clock != nil && c.End <= later.clock[c.Rank]
}

func locateCalls(recorded *trace.Trace) []call {
	calls := make([]call, len(recorded.Calls))
	for index := range calls {
		described := &recorded.Calls[index]
		calls[index] = call{
			Call: described, index: int32(index), phase: -1, effectTime: described.End, dataTime: described.End,
		}
		if described.Parent != trace.None {
			calls[described.Parent].hasChildren = true
		}
	}
	phases := make([]int, len(recorded.Processes))
	for time := range int32(len(recorded.Events)) {
		event := &recorded.Events[time]
		if event.Call == trace.None {
			continue
		}
		switch c := &calls[event.Call]; {
		case event.Op == trace.CallBegin:
			if c.phase = phases[event.Process]; c.Name == "barrier" {
				phases[event.Process]++
			}
		case int(event.Process) < len(recorded.Servers) && time < c.End:
			c.addServerEvent(event, time)
		}
	}
	linkFlushes(calls)
	return calls
}

// linkFlushes sets the flush of each write without a disk write: the next call of its rank that has one, and acts on
// its file or on none.
func linkFlushes(calls []call) {
	buffered := map[int32][]*call{}
	for index := range calls {
		c := &calls[index]
		switch {
		case c.writeTimes != nil || c.isTruncate():
			buffered[c.Rank] = slices.DeleteFunc(buffered[c.Rank], func(write *call) bool {
				if c.FileID == 0 || c.FileID == write.FileID {
					write.flush = c
				}
				return write.flush != nil
			})
		case c.Name == "write" && !c.isSetup():
			buffered[c.Rank] = append(buffered[c.Rank], c)
		}
	}
}

// getSender returns the call whose times are those of the effect of c on the servers.
func (c *call) getSender() *call { return cmp.Or(c.flush, c) }

// addServerEvent advances the times of c. A call on names takes effect with its last change. One on a file does with
// its last request, because it may change no disk, and a write that overlaps a truncate is repeated.
func (c *call) addServerEvent(event *trace.Event, time int32) {
	if event.Op == trace.Receive && !c.changesName() || event.Op.IsDiskCall() && !event.Op.IsSync() {
		c.effectTime = time
	}
	if event.Op == trace.Write {
		if c.writeTimes == nil {
			c.writeTimes, c.firstDataTime = map[int32]int32{}, time
		}
		c.writeTimes[event.Process], c.dataTime = time, time
	}
}

// applyEdges sets the clocks of calls.
func applyEdges(recorded *trace.Trace, calls []call, edges []Edge) error {
	incoming := map[int32][]Edge{}
	for _, edge := range edges {
		if min(edge.Earlier, edge.Later) < 0 || int(max(edge.Earlier, edge.Later)) >= len(calls) {
			return fmt.Errorf("the edge %+v is outside the %d calls", edge, len(calls))
		}
		source, target := edge.getEvents(recorded)
		if source == trace.None || source >= target {
			return fmt.Errorf("the edge %+v leads from event %d to event %d, expected a later one", edge, source, target)
		}
		incoming[target] = append(incoming[target], edge)
	}
	rankCount := len(recorded.Processes) - len(recorded.Servers)
	clocks, endClocks := make([][]int32, rankCount), make([][]int32, len(calls))
	for time := range int32(len(recorded.Events)) {
		event := &recorded.Events[time]
		if event.Op != trace.CallBegin && event.Op != trace.CallEnd {
			continue
		}
		c := &calls[event.Call]
		clock := clocks[c.Rank]
		if len(incoming[time]) > 0 {
			clock = make([]int32, rankCount)
			copy(clock, clocks[c.Rank])
		}
		for _, edge := range incoming[time] {
			earlier := &calls[edge.Earlier]
			inherited := earlier.clock
			if edge.FollowsEnd {
				inherited = endClocks[edge.Earlier]
			}
			for rank, end := range inherited {
				clock[rank] = max(clock[rank], end)
			}
			clock[earlier.Rank] = max(clock[earlier.Rank], earlier.Begin) // The earlier calls of its rank have returned.
			isVisible := edge.IsComplete && (earlier.changesFile() || earlier.changesName())
			if edge.FollowsEnd || isVisible && recorded.System.Guarantees.SyncsVisibleCalls {
				clock[earlier.Rank], earlier.effectTime = max(clock[earlier.Rank], earlier.End), min(earlier.effectTime, time)
			}
		}
		if clocks[c.Rank], endClocks[event.Call] = clock, clock; event.Op == trace.CallBegin {
			c.clock = clock
		}
	}
	return nil
}

// sortChangingCalls returns the calls that change a name or a file, in the order of their effects.
func sortChangingCalls(calls []call) (sorted []*call) {
	for index := range calls {
		if c := &calls[index]; c.changesName() || c.changesFile() {
			sorted = append(sorted, c)
		}
	}
	slices.SortStableFunc(sorted, func(a, b *call) int { return cmp.Compare(a.effectTime, b.effectTime) })
	return sorted
}
