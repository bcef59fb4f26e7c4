package explain

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
)

// findOwnRepair returns the second node of the cause of x. Where updates of independent files overlap, a crash fails
// until the last of them is complete, so the shrinker names a call of an unrelated file or rank. findOwnRepair
// continues the witness with the calls on the first call's file alone, and then with those of its rank alone.
//
// Such a set is not down-closed, and fails may omit it although its image would fail. So the result replaces the
// shrinker's node only if that node ends an update that fails by itself.
func (e *explainer) findOwnRepair(x example, fails guard.Guard) persistence.Node {
	g, layer := e.graph, x.failure.Layer
	first, second := finding.GetCall(g, layer, x.Cause.First), finding.GetCall(g, layer, x.Cause.Second)
	if x.Cause.Kind != report.Atomicity || first == nil || second == nil {
		return x.Cause.Second
	}
	isFailing := func(set persistence.Set) bool { return e.table.Evaluate(fails, set) }
	for _, isInScope := range []func(*trace.Call) bool{
		func(call *trace.Call) bool { return call.Rank == first.Rank && call.FileID == first.FileID },
		func(call *trace.Call) bool { return call.Rank == first.Rank },
	} {
		if isInScope(second) {
			break
		}
		others := slices.Clone(x.Witness)
		var own []persistence.Node
		for node := range x.Cause.Second {
			switch call := finding.GetCall(g, layer, node); {
			case call == nil || !isInScope(call):
				others.Add(node)
			case !x.Witness.Contains(node):
				own = append(own, node)
			}
		}
		others.Remove(x.Cause.First)
		if !isFailing(others) && !e.hasCopy(first, second) {
			continue
		}
		if node := finding.FindFirstPassingNode(x.Witness, own, isFailing); node != finding.NoNode {
			return node
		}
	}
	if e.images.unexplored != guard.False && first.Rank != second.Rank && e.hasCopy(first, second) {
		return e.findCopyOfSecond(x, first.Rank)
	}
	return x.Cause.Second
}

// findCopyOfSecond returns the node of rank that has the site and the iteration of the second node of x, or that node
// if the witness lacks no such copy.
func (e *explainer) findCopyOfSecond(x example, rank int32) persistence.Node {
	g, second := e.graph, finding.GetCall(e.graph, x.failure.Layer, x.Cause.Second)
	diskSite, copies := g.Trace.Events[g.GetEvent(x.Cause.Second)].Site, map[int32][]persistence.Node{}
	for node := range persistence.Node(g.GetNodeCount()) {
		call := finding.GetCall(g, x.failure.Layer, node)
		if call != nil && call.Site == second.Site && g.IsPersist(node) && g.Trace.Events[g.GetEvent(node)].Site == diskSite {
			copies[call.Rank] = append(copies[call.Rank], node)
		}
	}
	index := slices.Index(copies[second.Rank], x.Cause.Second)
	if index < 0 || index >= len(copies[rank]) || x.Witness.Contains(copies[rank][index]) {
		return x.Cause.Second
	}
	return copies[rank][index]
}

// hasCopy reports whether the rank of second calls the line of first for another file before second.
func (e *explainer) hasCopy(first, second *trace.Call) bool {
	return first.Site != trace.None && e.graph.Trace.Sites[first.Site].Line != 0 &&
		slices.ContainsFunc(e.graph.Trace.Calls, func(call trace.Call) bool {
			return call.Site == first.Site && call.Name == first.Name && call.Rank == second.Rank && call.FileID != first.FileID &&
				call.Begin != trace.None && call.Begin <= second.Begin && (call.Rank != first.Rank || call.Begin > first.Begin)
		})
}
