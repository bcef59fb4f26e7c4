// Package finding turns a failing crash state into a report: its cause, a stable ID and a fix.
package finding

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// NoNode is a side of a Cause that is the start (First) or the end (Second) of the trace.
const NoNode persistence.Node = -1

// Cause is a missing constraint between two nodes.
type Cause struct {
	Kind          report.OrderingKind
	First, Second persistence.Node
}

// FindCause names the missing constraint of a failure that needs the required nodes in and the
// excluded nodes out. witness is a failing crash with as few lost operations as the caller can find.
//
// An excluded micro-operation that witness executed is lost, and must persist before the latest
// required micro-operation (order) or the latest required return or mark (durability). If nothing
// is lost, the two sides of the crash point need atomicity, unless the first is a return or a mark:
// then success was reported before the work was done, which is a matter of durability too.
func FindCause(g *persistence.Graph, required, excluded []persistence.Node, witness persistence.Set) Cause {
	required = filterNodes(required, func(node persistence.Node) bool {
		op := getEvent(g, node).Op
		return g.IsPersist(node) || op == trace.CallEnd || op == trace.Mark
	})
	lost := filterNodes(excluded, func(node persistence.Node) bool { return isLost(g, witness, node) })
	if len(lost) == 0 {
		first, second := findLatestNode(required, g.IsPersist), findEarliestNode(excluded, g.IsPersist)
		if first != NoNode && second != NoNode && !g.IsPersist(first) && g.IsPersist(second) {
			return Cause{Kind: report.Durability, First: second, Second: first}
		}
		return Cause{Kind: report.Atomicity, First: first, Second: second}
	}

	// A pair in happens-before order is preferred, because the order of concurrent nodes depends on the seed.
	happensBefore := func(first, second persistence.Node) bool {
		return second != NoNode && g.Order.HappensBefore(g.GetEvent(first), g.GetEvent(second))
	}
	second := findLatestNode(required, func(node persistence.Node) bool {
		return slices.ContainsFunc(lost, func(first persistence.Node) bool { return happensBefore(first, node) })
	})
	first := findLatestNode(lost, func(node persistence.Node) bool { return happensBefore(node, second) })
	if second == NoNode || !g.IsPersist(second) {
		return Cause{Kind: report.Durability, First: first, Second: second}
	}
	return Cause{Kind: report.Order, First: first, Second: second}
}

// isLost reports whether node is a micro-operation that crash executed but did not persist.
func isLost(g *persistence.Graph, crash persistence.Set, node persistence.Node) bool {
	return g.IsPersist(node) && !crash.Contains(node) && crash.Contains(g.GetEventNode(g.GetEvent(node)))
}

// listLostNodes returns the micro-operations that crash executed but did not persist, in order.
func listLostNodes(g *persistence.Graph, crash persistence.Set) []persistence.Node {
	var lost []persistence.Node
	for node := range persistence.Node(g.GetNodeCount()) {
		if isLost(g, crash, node) {
			lost = append(lost, node)
		}
	}
	return lost
}

func getEvent(g *persistence.Graph, node persistence.Node) *trace.Event {
	return &g.Trace.Events[g.GetEvent(node)]
}

func filterNodes(nodes []persistence.Node, keep func(persistence.Node) bool) []persistence.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node persistence.Node) bool { return !keep(node) })
}

// selectPreferredNodes returns the preferred nodes, or all nodes if none is preferred.
func selectPreferredNodes(nodes []persistence.Node, isPreferred func(persistence.Node) bool) []persistence.Node {
	if preferred := filterNodes(nodes, isPreferred); len(preferred) > 0 {
		return preferred
	}
	return nodes
}

func findLatestNode(nodes []persistence.Node, isPreferred func(persistence.Node) bool) persistence.Node {
	if len(nodes) == 0 {
		return NoNode
	}
	return slices.Max(selectPreferredNodes(nodes, isPreferred))
}

func findEarliestNode(nodes []persistence.Node, isPreferred func(persistence.Node) bool) persistence.Node {
	if len(nodes) == 0 {
		return NoNode
	}
	return slices.Min(selectPreferredNodes(nodes, isPreferred))
}
