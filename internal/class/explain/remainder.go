package explain

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// remainderStepBudget bounds the search for a further ordering, on which no verdict depends. The proof that a quorum has
// none takes exponential time.
const remainderStepBudget = 10_000

// explainRemainder checks that the edges of ordering remove class, which is that of leaf. While a part
// remains, it adds that part's ordering to c. One failure of a check can come from unrelated mistakes, so
// an application's ordering with another ID becomes a cause of its own. It returns the guards of those.
func (e *explainer) explainRemainder(
	c *cause, leaves []explore.Leaf, leaf explore.Leaf, ordering finding.Cause, class, fails guard.Guard,
) guard.Guard {
	g, layer, others, remaining := e.graph, leaf.Failure.Layer, guard.False, fails
	var atomicNodes []persistence.Node
	for range 2 * maximumOrderings {
		before, after := ordering.First, ordering.Second
		var edges guard.Guard
		switch {
		case before != finding.NoNode && after != finding.NoNode:
			if ordering.Kind == report.Atomicity {
				before, after, atomicNodes = after, before, append(atomicNodes, before, after)
			}
			edges = e.table.And(e.buildEdges(layer, before, after, class), e.assumeSync(layer, before, class))
		case before != after && ordering.Kind == report.Atomicity && layer == task.Application:
			edges, atomicNodes = e.excludeOpenInterval(ordering, class), append(atomicNodes, max(before, after))
		default:
			return others
		}
		class, remaining = e.table.And(class, edges), e.table.And(remaining, edges)
		crash, next, isFound := e.findOrdering(class, remaining, remainderStepBudget)
		if !isFound {
			break
		}
		// The edges can force a loss that the failure does not need, so the crash is shrunk again without them,
		// unless that would lead back to an atomicity.
		found := finding.Example{Witness: crash, Cause: next}
		if len(atomicNodes) == 0 {
			found.Witness, found.Cause = finding.Explain(g, crash, func(set persistence.Set) bool { return e.isFailingPair(fails, set) })
		} else if layer == task.Application && !e.isRemovedWithAtomicity(layer, atomicNodes, next) && e.table.Evaluate(leaf.Guard, crash) {
			found = e.shrinkWithinLeaf(leaf, found, atomicNodes)
		}
		if ordering = found.Cause; e.isRemovedWithAtomicity(layer, atomicNodes, ordering) {
			break
		}
		if layer == task.Application && !e.sharesFile(atomicNodes, ordering.First) && e.causes[finding.GetID(g, *leaf.Failure, ordering)] != c {
			part := explore.Leaf{Guard: e.table.And(leaf.Guard, e.buildCauseGuard(found)), Failure: leaf.Failure}
			other := e.addWitness(leaves, []explore.Leaf{part}, found)
			other.guards, other.failures = append(other.guards, part.Guard), append(other.failures, *leaf.Failure)
			others = e.table.Or(others, part.Guard)
			continue
		}
		// A process kill in another leaf is explained with that leaf.
		isKillElsewhere := !e.table.Evaluate(leaf.Guard, found.Witness) && finding.IsProcessKill(g, found.Witness)
		if isKillElsewhere || !e.addExample(c, example{found, *leaf.Failure}) {
			break
		}
	}
	return others
}

// excludeOpenInterval returns the guard of the crashes outside an atomicity that begins or ends with the trace: those that have
// everything up to its second node, or that precede every call at the line of its first.
func (e *explainer) excludeOpenInterval(ordering finding.Cause, class guard.Guard) guard.Guard {
	g := e.graph
	var literals []guard.Guard
	e.table.VisitLiterals(class, func(node persistence.Node, _ bool) {
		if ordering.First == finding.NoNode && node <= ordering.Second {
			literals = append(literals, e.table.NewLiteral(node))
		} else if ordering.Second == finding.NoNode &&
			finding.GetSites(g, task.Application, node) == finding.GetSites(g, task.Application, ordering.First) {
			literals = append(literals, e.table.NewLiteral(g.GetEventNode(g.GetEvent(node))).Not())
		}
	})
	return e.table.And(literals...)
}

// shrinkWithinLeaf drops from the witness of x an unrelated update between atomicNodes, which the edges have completed.
func (e *explainer) shrinkWithinLeaf(leaf explore.Leaf, x finding.Example, atomicNodes []persistence.Node) finding.Example {
	if e.sharesFile(atomicNodes, x.Cause.Second) {
		x.Witness, x.Cause = finding.Explain(e.graph, x.Witness, func(set persistence.Set) bool { return e.table.Evaluate(leaf.Guard, set) })
	}
	return x
}

// isRemovedWithAtomicity reports whether the fix of the atomicities between atomicNodes also removes ordering.
// That fix covers everything that their lines can lose. In the file system it is recovery, which can remove any loss.
func (e *explainer) isRemovedWithAtomicity(layer task.Layer, atomicNodes []persistence.Node, ordering finding.Cause) bool {
	isCovered := func(node persistence.Node) bool {
		return slices.ContainsFunc(atomicNodes, func(other persistence.Node) bool {
			return finding.GetSites(e.graph, layer, other) == finding.GetSites(e.graph, layer, node)
		})
	}
	return len(atomicNodes) > 0 && (layer == task.Filesystem || isCovered(ordering.First) ||
		ordering.Kind == report.Atomicity && (layer != task.Application || isCovered(ordering.Second) || e.sharesFile(atomicNodes, ordering.First)))
}

// sharesFile reports whether the client call of node acts on the same file as that of one of others.
func (e *explainer) sharesFile(others []persistence.Node, node persistence.Node) bool {
	call := finding.GetCall(e.graph, task.Application, node)
	return call != nil && slices.ContainsFunc(others, func(other persistence.Node) bool {
		otherCall := finding.GetCall(e.graph, task.Application, other)
		return otherCall != nil && otherCall.FileID == call.FileID
	})
}

// buildCauseGuard returns the guard of the crashes that agree with the witness on the two nodes of its cause.
func (e *explainer) buildCauseGuard(x finding.Example) guard.Guard {
	result := guard.True
	for _, node := range []persistence.Node{x.Cause.First, x.Cause.Second} {
		switch {
		case node == finding.NoNode:
		case x.Witness.Contains(node):
			result = e.table.And(result, e.table.NewLiteral(node))
		default:
			result = e.table.And(result, e.table.NewLiteral(node).Not())
		}
	}
	return result
}

// buildEdges returns the guard of the states that the fix of an ordering leaves. A sync covers
// all that the line of before did earlier, and precedes all that the line of after did in its call.
// Only the micro-operations that class depends on are included.
func (e *explainer) buildEdges(layer task.Layer, before, after persistence.Node, class guard.Guard) guard.Guard {
	g := e.graph
	earlier, later := []guard.Guard{e.table.NewLiteral(before)}, []guard.Guard{e.table.NewLiteral(after)}
	beforeSites, afterSites := finding.GetSites(g, layer, before), finding.GetSites(g, layer, after)
	deadline := g.GetEvent(max(before, after))
	getCall := func(node persistence.Node) int32 { return g.Trace.Events[g.GetEvent(node)].Call }
	e.table.VisitLiterals(class, func(node persistence.Node, isIn bool) {
		switch {
		case !g.IsPersist(node):
		case isIn && getCall(node) != trace.None && getCall(node) == getCall(after) && finding.GetSites(e.graph, layer, node) == afterSites:
			later = append(later, e.table.NewLiteral(node))
		case !isIn && finding.GetSites(e.graph, layer, node) == beforeSites && g.Order.HappensBefore(g.GetEvent(node), deadline):
			earlier = append(earlier, e.table.NewLiteral(node))
		}
	})
	return e.table.Or(e.table.Or(later...).Not(), e.table.And(earlier...))
}
