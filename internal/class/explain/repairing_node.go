package explain

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
)

// findOwnRepair returns the second node of the cause of x, whose class is fails. Where updates of independent files overlap,
// a crash fails until the last of them is complete, so the shrinker names a call of an unrelated file or rank. findOwnRepair
// continues the witness with the changes of the first call's file, and then with those of its rank.
//
// It evaluates only down-closed sets, because the value of a formula on any other set depends on how the job was divided.
func (e *explainer) findOwnRepair(x example, fails guard.Guard, leaves []explore.Leaf) persistence.Node {
	g, layer := e.graph, x.failure.Layer
	first, second := finding.GetCall(g, layer, x.Cause.First), finding.GetCall(g, layer, x.Cause.Second)
	if x.Cause.Kind != report.Atomicity || first == nil || second == nil || first.Rank == second.Rank && first.FileID == second.FileID {
		return x.Cause.Second
	}
	isFailing := func(set persistence.Set) bool { return e.table.Evaluate(fails, set) }
	isOnFile := func(call *trace.Call) bool { return call.Rank == first.Rank && call.FileID == first.FileID }
	isOwn := func(call *trace.Call) bool {
		return isOnFile(call) || call.Rank == first.Rank && call.Rank != second.Rank
	}
	own := slices.DeleteFunc(e.listChanges(x, isOwn), x.Witness.Contains)
	end := finding.NoNode
	if first.Rank != second.Rank && e.hasCopy(first, second) {
		end = e.findCopyOfSecond(x, own)
	} else if first.Rank == second.Rank && len(own) > 0 && (e.hasCopy(first, second) || e.endsInOtherFile(x, leaves)) {
		end = own[len(own)-1]
	}
	for _, isInScope := range []func(*trace.Call) bool{isOnFile, isOwn} {
		isOmitted := func(node persistence.Node) bool {
			return x.Witness.Contains(node) || end != finding.NoNode && node > end
		}
		changes := slices.DeleteFunc(e.listChanges(x, isInScope), isOmitted)
		if node := finding.FindFirstPassingNode(g, x.Witness, changes, isFailing); node != finding.NoNode {
			return node
		}
	}
	// If every crash with end has a part of another update, the class cannot show that end completes this one.
	precedesEnd := func(node persistence.Node) bool { return !x.Witness.Contains(node) && g.Precedes(node, end) }
	isForeign := func(call *trace.Call) bool { return !isOwn(call) }
	if end != finding.NoNode && (e.images.unexplored != guard.False || slices.ContainsFunc(e.listChanges(x, isForeign), precedesEnd)) {
		return end
	}
	return x.Cause.Second
}

// listChanges returns the micro-operations up to the second node of x whose call is selected.
func (e *explainer) listChanges(x example, isSelected func(*trace.Call) bool) (nodes []persistence.Node) {
	for node := range x.Cause.Second + 1 {
		if call := finding.GetCall(e.graph, x.failure.Layer, node); call != nil && e.graph.IsPersist(node) && isSelected(call) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// endsInOtherFile reports whether the last crash before the second node of x fails only on other files than its witness.
func (e *explainer) endsInOtherFile(x example, leaves []explore.Leaf) bool {
	last := slices.Clone(x.Witness)
	for node := range x.Cause.Second {
		last.Add(node)
	}
	return !slices.ContainsFunc(leaves, func(leaf explore.Leaf) bool {
		return leaf.Failure.File == x.failure.File && e.table.Evaluate(leaf.Guard, last)
	})
}

// findCopyOfSecond returns the element of own that is to the first node of x what its second node is to the copy of the first
// in the second's rank, or NoNode.
func (e *explainer) findCopyOfSecond(x example, own []persistence.Node) persistence.Node {
	g, layer := e.graph, x.failure.Layer
	hasSitesOf := func(a, b persistence.Node) bool {
		return finding.GetSites(g, layer, a) == finding.GetSites(g, layer, b) &&
			g.Trace.Events[g.GetEvent(a)].Site == g.Trace.Events[g.GetEvent(b)].Site
	}
	rank, ordinal := finding.GetCall(g, layer, x.Cause.Second).Rank, 0
	for _, node := range e.listChanges(x, func(call *trace.Call) bool { return call.Rank == rank }) {
		if hasSitesOf(node, x.Cause.Second) {
			ordinal++
		} else if hasSitesOf(node, x.Cause.First) {
			ordinal = 0
		}
	}
	if hasSitesOf(x.Cause.First, x.Cause.Second) {
		ordinal-- // The first node itself precedes own.
	}
	copies := slices.DeleteFunc(slices.Clone(own), func(node persistence.Node) bool { return !hasSitesOf(node, x.Cause.Second) })
	if ordinal < 1 || ordinal > len(copies) {
		return finding.NoNode
	}
	return copies[ordinal-1]
}

// hasCopy reports whether the rank of second calls the line of first for another file before second.
func (e *explainer) hasCopy(first, second *trace.Call) bool {
	return first.Site != trace.None && e.graph.Trace.Sites[first.Site].Line != 0 &&
		slices.ContainsFunc(e.graph.Trace.Calls, func(call trace.Call) bool {
			return call.Site == first.Site && call.Name == first.Name && call.Rank == second.Rank && call.FileID != first.FileID &&
				call.Begin != trace.None && call.Begin <= second.Begin && (call.Rank != first.Rank || call.Begin > first.Begin)
		})
}
