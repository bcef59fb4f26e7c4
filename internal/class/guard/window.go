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

// getWindows returns the windows of f and of its complement.
func (t *Table) getWindows(f Guard) (own, complement window) {
	var windows [2]window
	switch entry := &t.terms[f>>1]; {
	case entry.node != noNode:
		windows = [2]window{{entry.node, noNode}, {noNode, entry.node}}
	case entry.size < minWindowedSize && !entry.isAtom:
		windows = t.computeWindows(f)
	default:
		stored := t.windows.getElement(f)
		if !entry.hasWindows {
			*stored, entry.hasWindows = t.computeWindows(f), true
		}
		windows = *stored
	}
	return windows[f&1], windows[f&1^1]
}

func (t *Table) computeWindows(f Guard) [2]window {
	all, notAll := window{noNode, noNode}, window{noNode, noNode}
	operands := t.getTermOperands(int32(f >> 1))
	for index := len(operands) - 1; index >= 0; index-- {
		own, complement := t.getWindows(operands[index])
		all = window{max(all.start, own.start), t.selectEarlierDeadline(all.deadline, own.deadline)}
		if index < len(operands)-1 {
			complement = window{t.findCommonStart(notAll.start, complement.start), t.findCommonDeadline(notAll.deadline, complement.deadline)}
		}
		notAll = complement
	}
	return [2]window{all, notAll}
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
	switch own, complement := t.getWindows(f); {
	case own.isExcludedBy(class):
		return truthFalse
	case complement.isExcludedBy(class):
		return truthTrue
	}
	return truthUnknown
}
