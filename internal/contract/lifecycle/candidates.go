package lifecycle

import (
	"fmt"
	"iter"
	"math"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

// The number of distinct client calls in which one callPoint gives candidates. A library call needs
// more: its first call creates, its second replaces and its third removes.
const (
	directCallLimit  = 2
	libraryCallLimit = 3
)

// callPoint is equal for the disk calls that differ only in their rank, step or file.
type callPoint struct {
	op trace.Op
	// librarySite is the line of the library that made the client call, or trace.None.
	diskSite, librarySite int32
	// callName is that of the outermost client call, and previousName that of the one before it on its rank.
	callName, previousName string
	isAligned              bool
}

// callArguments tell the occurrences of a callPoint apart.
type callArguments struct {
	path   string
	offset int64
}

// listCandidates yields one crash per path through a recovery task. In the first execution of a workload,
// it continues with those around the first occurrences of each callPoint, and those after the last event.
func (s *search) listCandidates() iter.Seq[persistence.Set] {
	return func(yield func(persistence.Set) bool) {
		yieldAll := func(crashes []persistence.Set) bool {
			return !slices.ContainsFunc(crashes, func(crash persistence.Set) bool { return !yield(crash) })
		}
		events, isFirstSearch := s.selectEvents(), s.addFeature("any trace")
		if len(events) == 0 && !isFirstSearch || !yieldAll(s.findPathCrashes()) {
			return
		}
		for _, event := range events {
			if s.isFurtherExecution() || !yieldAll(buildEventCrashes(s.graph, event)) {
				return
			}
		}
		if !s.isFurtherExecution() {
			yieldAll(buildFinalCrashes(s.graph))
		}
	}
}

// isFurtherExecution reports whether the trace repeats a workload in another schedule or placement. That can
// give recovery another path, but gives the restarted servers nothing new.
func (s *search) isFurtherExecution() bool { return s.graph.Trace.Execution.Index > 0 }

// selectEvents returns the disk calls that change or sync something at a new callPoint.
func (s *search) selectEvents() (events []int32) {
	t, occurrences := s.graph.Trace, map[callPoint][]callArguments{}
	previousNames, lastNames := make([]string, len(t.Calls)), map[int32]string{}
	for index, call := range t.Calls {
		if call.Parent == trace.None && call.Name != "mark" && call.Name != "barrier" {
			previousNames[index], lastNames[call.Rank] = lastNames[call.Rank], call.Name
		}
	}
	for index := range t.Events {
		if first, end := s.graph.GetPersistNodes(int32(index)); first == end && !t.Events[index].Op.IsSync() {
			continue
		}
		event, arguments, limit := &t.Events[index], callArguments{}, directCallLimit
		point := callPoint{op: event.Op, diskSite: event.Site, librarySite: trace.None, isAligned: event.Offset%trace.PageSize == 0}
		for callIndex := event.Call; callIndex != trace.None; callIndex = t.Calls[callIndex].Parent {
			call := &t.Calls[callIndex]
			point.callName, point.previousName, arguments = call.Name, previousNames[callIndex], callArguments{call.Path, call.Offset}
			if callIndex != event.Call {
				point.librarySite, point.previousName, limit = t.Calls[event.Call].Site, "", libraryCallLimit
			}
		}
		known := occurrences[point]
		if len(known) == limit || slices.Contains(known, arguments) {
			continue
		}
		occurrences[point] = append(known, arguments)
		diskSite, librarySite := getSite(t, point.diskSite), getSite(t, point.librarySite)
		point.diskSite, point.librarySite = int32(diskSite.Line), int32(librarySite.Line) // Site indexes differ between traces.
		if s.addFeature(fmt.Sprint(point, diskSite.File, librarySite.File, len(known), s.isFurtherExecution())) {
			events = append(events, int32(index))
		}
	}
	return events
}

// buildCrash returns the smallest cut with the required nodes. It loses only what the excluded nodes take with them.
func buildCrash(graph *persistence.Graph, required, excluded []persistence.Node) persistence.Set {
	crash, lost, firstLost := graph.NewSet(), graph.NewSet(), slices.Min(append(slices.Clip(excluded), math.MaxInt32))
	for _, node := range excluded {
		lost.Add(node)
	}
	// Nodes are in topological order, so one pass over the cut closes lost upward.
	for event := range graph.FindCut(required).GetNodes() {
		_, end := graph.GetPersistNodes(event)
		for node := graph.GetEventNode(event); node < end; node++ {
			if crash.Add(node); node > firstLost && slices.ContainsFunc(graph.GetPredecessors(node), lost.Contains) {
				lost.Add(node)
			}
		}
	}
	crash.Subtract(lost)
	return crash
}

// buildEventCrashes returns the process kill after event, and the power losses that lose all of event
// or only its first micro-operation, after its client call and the next one that changes a disk.
// For a sync it returns the power loss of all servers after its client call.
func buildEventCrashes(graph *persistence.Graph, event int32) []persistence.Set {
	if t := graph.Trace; t.Events[event].Op.IsSync() {
		crash := graph.NewSet()
		if crash.Add(graph.GetEventNode(event)); t.Events[event].Call != trace.None {
			crash.Add(graph.GetEventNode(max(event, t.Calls[t.Events[event].Call].End)))
		}
		graph.CloseDownward(crash)
		return []persistence.Set{crash}
	}
	first, end := graph.GetPersistNodes(event)
	crashes := []persistence.Set{buildCrash(graph, []persistence.Node{first}, nil)}
	horizon := []persistence.Node{graph.GetEventNode(event), graph.GetEventNode(findHorizon(graph.Trace, event))}
	var nodes []persistence.Node
	for node := first; node < end; node++ {
		nodes = append(nodes, node)
	}
	if crashes = append(crashes, buildCrash(graph, horizon, nodes)); len(nodes) > 1 {
		crashes = append(crashes, buildCrash(graph, horizon, nodes[:1]))
	}
	return crashes
}

// findHorizon returns the end of the next client call after that of event, on its rank, that changes a disk.
func findHorizon(t *trace.Trace, event int32) int32 {
	if t.Events[event].Call == trace.None || t.Calls[t.Events[event].Call].End == trace.None {
		return event
	}
	call := &t.Calls[t.Events[event].Call]
	for index := int(call.End); index < len(t.Events); index++ {
		later := &t.Events[index]
		if later.Op.IsDiskCall() && !later.Op.IsSync() && later.Call != trace.None && t.Calls[later.Call].Rank == call.Rank {
			return max(call.End, t.Calls[later.Call].End)
		}
	}
	return call.End
}

// buildFinalCrashes returns the kill and the power loss of all servers after the last event.
func buildFinalCrashes(graph *persistence.Graph) []persistence.Set {
	kill, powerLoss := graph.NewPersistSet(), graph.NewSet()
	for event := range int32(len(graph.Trace.Events)) {
		kill.Add(graph.GetEventNode(event))
		powerLoss.Add(graph.GetEventNode(event))
	}
	graph.CloseDownward(powerLoss)
	return []persistence.Set{kill, powerLoss}
}
