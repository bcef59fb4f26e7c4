package guard

import (
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// IntersectInTime is Intersect that also uses what the disjunctions of path imply: a crash that has lost some sector
// of a record precedes the return of its sync, and so every later record. It leaves a small context as it is.
func (t *Table) IntersectInTime(context, path Guard) Guard {
	if t.terms[context>>1].size <= flattenLimit || t.terms[path>>1].size > restrictSizeLimit {
		return t.And(context, path)
	}
	restrictor := t.getRestrictor()
	defer restrictor.Undo(restrictor.GetMark())
	if deadline := t.findDeadline(path); !restrictor.Assume(path) || deadline != noNode && !restrictor.Assume(t.NewLiteral(deadline).Not()) {
		return False
	}
	return t.And(restrictor.Restrict(context), path)
}

// findDeadline returns a node that no pair of f contains, or noNode. It takes time linear in the size of f as a tree.
func (t *Table) findDeadline(f Guard) persistence.Node {
	if node, isIn, isLiteral := t.GetLiteral(f); isLiteral {
		if isIn {
			return noNode
		}
		if !t.graph.IsPersist(node) || t.graph.GetForcingEvent(node) == trace.None {
			return node
		}
		event := t.graph.GetForcingEvent(node)
		if end := findCallEnd(t.graph.Trace, event); t.graph.Order.HappensBefore(event, end) {
			event = end
		}
		return t.graph.GetEventNode(event)
	}
	operands, isDisjunction := t.GetOperands(f)
	deadline := noNode
	for _, operand := range operands {
		switch other := t.findDeadline(operand.copySign(f)); {
		case other == noNode && isDisjunction:
			return noNode
		case other == noNode || other == deadline:
		case deadline == noNode:
			deadline = other
		case !isDisjunction:
			deadline = min(deadline, other)
		case t.graph.Precedes(min(deadline, other), max(deadline, other)):
			deadline = max(deadline, other)
		default:
			return noNode
		}
	}
	return deadline
}
