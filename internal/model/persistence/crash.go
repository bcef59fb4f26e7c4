package persistence

import (
	"fmt"

	"lakemoor.example/crashcut/internal/result/report"
)

// EncodeCrash returns the stored form of a down-closed set.
func (g *Graph) EncodeCrash(set Set) report.Crash {
	crash := report.Crash{Cut: make([]int32, len(g.Trace.Processes)), Lost: []report.LostRange{}}
	for event := range int32(len(g.Trace.Events)) {
		if !set.Contains(g.eventNodes[event]) {
			continue
		}
		crash.Cut[g.Trace.Events[event].Process]++
		first, end := g.GetPersistNodes(event)
		for node := first; node < end; node++ {
			if set.Contains(node) {
				continue
			}
			if set.Contains(node - 1) {
				crash.Lost = append(crash.Lost, report.LostRange{Event: event, First: int32(node - first)})
			}
			crash.Lost[len(crash.Lost)-1].Count++
		}
	}
	return crash
}

// DecodeCrash is the inverse of EncodeCrash. It returns an error unless the cut is consistent and
// permits the state.
func (g *Graph) DecodeCrash(crash report.Crash) (Set, error) {
	set, err := g.decodeCut(crash.Cut)
	if err != nil {
		return nil, err
	}
	for _, lost := range crash.Lost {
		if lost.Event < 0 || int(lost.Event) >= len(g.Trace.Events) || !set.Contains(g.eventNodes[lost.Event]) {
			return nil, fmt.Errorf("lost event %d is not in the cut", lost.Event)
		}
		first, end := g.GetPersistNodes(lost.Event)
		if lost.First < 0 || lost.Count <= 0 || int(lost.First)+int(lost.Count) > int(end-first) {
			return nil, fmt.Errorf("lost range with first %d and count %d exceeds the %d micro-operations of event %d", lost.First, lost.Count, end-first, lost.Event)
		}
		for node := first + Node(lost.First); node < first+Node(lost.First+lost.Count); node++ {
			if !set.Contains(node) {
				return nil, fmt.Errorf("%s is lost twice", g.describeNode(node))
			}
			set.Remove(node)
		}
	}
	for node := range set.GetNodes() {
		for _, predecessor := range g.GetPredecessors(node) {
			if !set.Contains(predecessor) {
				return nil, fmt.Errorf("the crash is unreachable: it contains %s but not %s", g.describeNode(node), g.describeNode(predecessor))
			}
		}
	}
	return set, nil
}

// decodeCut returns the events of cut with all their micro-operations.
func (g *Graph) decodeCut(cut []int32) (Set, error) {
	if len(cut) != len(g.Trace.Processes) {
		return nil, fmt.Errorf("the cut has %d processes, but the trace has %d", len(cut), len(g.Trace.Processes))
	}
	set := g.NewSet()
	for process, count := range cut {
		events := g.Order.GetEvents(int32(process))
		if count < 0 || int(count) > len(events) {
			return nil, fmt.Errorf("the cut has %d events of process %q, but the trace has %d", count, g.Trace.Processes[process], len(events))
		}
		for _, event := range events[:count] {
			for node := g.eventNodes[event]; node < g.eventNodes[event+1]; node++ {
				set.Add(node)
			}
		}
	}
	return set, nil
}

func (g *Graph) describeNode(node Node) string {
	event := g.GetEvent(node)
	description := fmt.Sprintf("event %d (%v)", event, g.Trace.Events[event].Op)
	if g.IsPersist(node) {
		return fmt.Sprintf("micro-operation %d of %s", node-g.eventNodes[event]-1, description)
	}
	return description
}
