package guard

import (
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// window bounds the time of the crashes that satisfy a formula: start is in, and deadline is out. Either may be noNode.
// A crash that has lost some sector of a record precedes the return of its sync, so two lookups decide most terms of a long history.
type window struct{ start, deadline persistence.Node }

// minWindowedSize is the number of literals from which the windows of a term are stored and tested.
const minWindowedSize = 12

// termSummary is what is known about a term without a traversal.
type termSummary struct {
	// windows has that of the term and that of its complement.
	windows  [2]window
	lastNode persistence.Node
	// holdsIfAllIn is the value of the term on the pairs that contain all its nodes.
	holdsIfAllIn, hasDisjunction, isComputed bool
}

// getSummary returns that of the term of f.
func (t *Table) getSummary(f Guard) termSummary {
	entry := &t.terms[f>>1]
	if entry.node != noNode {
		return termSummary{windows: [2]window{{entry.node, noNode}, {noNode, entry.node}}, lastNode: entry.node, holdsIfAllIn: true}
	}
	if entry.size < minWindowedSize && !entry.isAtom {
		return t.computeSummary(f)
	}
	return *t.getStoredSummary(f)
}

func (t *Table) getStoredSummary(f Guard) *termSummary {
	stored := t.summaries.getElement(f)
	if !stored.isComputed {
		*stored = t.computeSummary(f)
	}
	return stored
}

func (t *Table) getWindow(f Guard) window { return t.getSummary(f).windows[f&1] }

// BuildWindow returns the conjunction of at most two literals that f implies, and that bound the time of its crashes.
func (t *Table) BuildWindow(f Guard) Guard {
	literals := t.listWindowLiterals(f)
	return t.And(literals[:]...)
}

// listWindowLiterals returns those of BuildWindow, with True for an open end.
func (t *Table) listWindowLiterals(f Guard) (literals [2]Guard) {
	bounds := t.getWindow(f)
	if bounds.start != noNode {
		literals[0] = t.NewLiteral(bounds.start)
	}
	if bounds.deadline != noNode {
		literals[1] = t.NewLiteral(bounds.deadline).Not()
	}
	return literals
}

func (t *Table) computeSummary(f Guard) termSummary {
	summary := termSummary{windows: [2]window{{noNode, noNode}, {noNode, noNode}}, holdsIfAllIn: true, isComputed: true}
	all, notAll, operands := &summary.windows[0], &summary.windows[1], t.getTermOperands(int32(f>>1))
	for index := len(operands) - 1; index >= 0; index-- {
		operand := operands[index]
		part := t.getSummary(operand)
		own, complement := part.windows[operand&1], part.windows[operand&1^1]
		*all = window{max(all.start, own.start), t.selectEarlierDeadline(all.deadline, own.deadline)}
		if index < len(operands)-1 {
			complement.start = t.findCommonStart(notAll.start, complement.start)
			complement.deadline = t.findCommonDeadline(notAll.deadline, complement.deadline)
		}
		*notAll, summary.lastNode = complement, max(summary.lastNode, part.lastNode)
		summary.holdsIfAllIn = summary.holdsIfAllIn && part.holdsIfAllIn != operand.isNegated()
		summary.hasDisjunction = summary.hasDisjunction || part.hasDisjunction || operand.isNegated() && t.terms[operand>>1].node == noNode
	}
	return summary
}

// selectEarlierDeadline returns the node that a sync forces first.
func (t *Table) selectEarlierDeadline(a, b persistence.Node) persistence.Node {
	if a, b = min(a, b), max(a, b); a == noNode || uint32(t.graph.GetForcingEvent(b)) < uint32(t.graph.GetForcingEvent(a)) {
		return b
	}
	return a
}

// findCommonDeadline returns a node that a and b precede, or noNode.
func (t *Table) findCommonDeadline(a, b persistence.Node) persistence.Node {
	g := t.graph
	if a, b = min(a, b), max(a, b); a == noNode {
		return noNode
	}
	if g.Precedes(a, b) {
		return b
	}
	first, second := g.GetForcingEvent(a), g.GetForcingEvent(b)
	if first == trace.None || second == trace.None {
		return noNode
	}
	for _, event := range [...]int32{max(first, second), max(findCallEnd(g.Trace, first), findCallEnd(g.Trace, second))} {
		if common := g.GetEventNode(event); g.Precedes(a, common) && g.Precedes(b, common) {
			return common
		}
	}
	return noNode
}

// findCommonStart returns a node that precedes a and b, or noNode.
func (t *Table) findCommonStart(a, b persistence.Node) persistence.Node {
	g := t.graph
	if a, b = min(a, b), max(a, b); a == noNode || g.Precedes(a, b) {
		return a
	}
	event := g.GetEvent(a)
	if call := g.Trace.Events[event].Call; call != trace.None && !g.Precedes(g.GetEventNode(event), b) {
		event = max(0, g.Trace.Calls[call].Begin)
	}
	if common := g.GetEventNode(event); g.Precedes(common, a) && g.Precedes(common, b) {
		return common
	}
	return noNode
}

// isExcludedBy reports whether no pair of class is in w.
func (w window) isExcludedBy(class *persistence.Class) bool {
	return w.deadline != noNode && class.Contains(w.deadline) || w.start != noNode && class.Excludes(w.start)
}

// evaluateWindows returns what its windows say about f on class.
func (t *Table) evaluateWindows(f Guard, class *persistence.Class) truth {
	if t.terms[f>>1].size < minWindowedSize {
		return truthUnknown
	}
	switch windows := &t.getStoredSummary(f).windows; {
	case windows[f&1].isExcludedBy(class):
		return truthFalse
	case windows[f&1^1].isExcludedBy(class):
		return truthTrue
	}
	return truthUnknown
}
