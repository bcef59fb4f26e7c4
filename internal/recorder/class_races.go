package recorder

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

func (s *ClassStep) describeCall() string {
	return fmt.Sprintf("rank %d's %s of %s (%s:%d)", s.Rank, s.Name, s.Path, s.Site.File, s.Site.Line)
}

// listRaces returns the conflicts of class that an execution has decided. executed has the steps of that execution,
// whose events are given, and positions the index there of each element of class.Steps.
func (c *Class) listRaces(events []trace.Event, executed []ClassStep, positions []int) (races []trace.Race) {
	findRequest := func(index int) int32 {
		if position := positions[index]; position < len(executed) {
			step := &executed[position]
			for _, event := range events[step.FirstEvent:max(step.FirstEvent, step.EndEvent)] {
				if event.Op == trace.Receive {
					return event.Message
				}
			}
		}
		return trace.None
	}
	for later := range c.Steps {
		for _, earlier := range c.Steps[later].Predecessors {
			race := trace.Race{OuterMessage: findRequest(earlier), InnerMessage: findRequest(later)}
			if min(race.OuterMessage, race.InnerMessage) != trace.None && c.Steps[earlier].Name != "" &&
				c.Steps[later].Name != "" {
				race.Description = c.Steps[earlier].describeCall() + " runs before " + c.Steps[later].describeCall()
				races = append(races, race)
			}
		}
	}
	return slices.CompactFunc(races, func(a, b trace.Race) bool { return a.Description == b.Description })
}
