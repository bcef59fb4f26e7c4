package recorder

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// delayBeginnings moves the beginning of each innermost call, and its mark, to the step of its first change, or else
// to its last step. A rank begins a call before it waits to be selected, so an edge with PrecedesBegin would otherwise
// lead backwards.
func (c *Class) delayBeginnings() {
	t := c.Trace
	beginTimes, isFixed := make([]int32, len(t.Calls)), make([]bool, len(t.Calls))
	for index, call := range t.Calls {
		if isFixed[index] = call.Name == "barrier"; call.Parent != trace.None {
			isFixed[call.Parent] = true
		}
	}
	for index := range c.Edges {
		c.Edges[index].PrecedesBegin = c.Edges[index].PrecedesBegin && !isFixed[c.Edges[index].Later]
	}
	for _, step := range c.Steps {
		if step.Call != trace.None && !isFixed[step.Call] {
			beginTimes[step.Call], isFixed[step.Call] = step.FirstEvent, step.isChange
		}
	}
	// An event that stays has an odd key, and one that moves the even key before that of its step.
	keys, order := make([]int32, len(t.Events)), make([]int32, len(t.Events))
	for index := range int32(len(t.Events)) {
		keys[index], order[index] = 2*index+1, index
		if event := &t.Events[index]; event.Call != trace.None && (event.Op == trace.CallBegin || event.Op == trace.Mark) {
			keys[index] = max(keys[index], 2*beginTimes[event.Call])
		}
	}
	slices.SortStableFunc(order, func(a, b int32) int { return cmp.Compare(keys[a], keys[b]) })
	events := make([]trace.Event, len(order))
	for position, index := range order {
		switch events[position] = t.Events[index]; events[position].Op { //nolint:exhaustive // Calls refer to no other events.
		case trace.CallBegin:
			t.Calls[events[position].Call].Begin = int32(position)
		case trace.CallEnd:
			t.Calls[events[position].Call].End = int32(position)
		}
	}
	slices.Sort(keys)
	for index := range c.Steps {
		first, _ := slices.BinarySearch(keys, 2*c.Steps[index].FirstEvent+1)
		end, _ := slices.BinarySearch(keys, 2*c.Steps[index].EndEvent)
		c.Steps[index].FirstEvent, c.Steps[index].EndEvent = int32(first), int32(max(first, end))
	}
	t.Events = events
}
