package losssearch

import (
	"math"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

const noNode persistence.Node = math.MaxInt32

// lossSet holds micro-operations in ascending order, padded with noNode.
type lossSet [MaximumLossCount]persistence.Node

func (s lossSet) replaceLoss(index int, node persistence.Node) lossSet {
	s[index] = node
	slices.Sort(s[:])
	return s
}

// cut is the events up to lastEvent if clock is nil, and otherwise those up to the element of clock for their process.
type cut struct {
	lastEvent int32
	clock     []int32
}

// Pair is a cut with all its micro-operations, except the lost ones and those ordered after them. It
// records on which literals the answers of its methods rest.
type Pair struct {
	graph     *persistence.Graph
	evaluator *guard.Evaluator
	cut       cut
	losses    lossSet
	// persisted holds the micro-operations that the answers need in, and that the cut does not force.
	persisted []persistence.Node
	// unexecuted holds the events outside the cut that the answers need out, themselves or their micro-operations.
	unexecuted []int32
}

// ListLosses returns the lost micro-operations.
func (p *Pair) ListLosses() []persistence.Node {
	if index := slices.Index(p.losses[:], noNode); index >= 0 {
		return p.losses[:index]
	}
	return p.losses[:]
}

// TestCondition reports whether the pair satisfies condition.
func (p *Pair) TestCondition(condition guard.Guard) bool {
	p.evaluator.VisitImplicant(condition, p.recordLiteral)
	return p.evaluator.EvaluateFormula(condition)
}

// FindAlternative returns the index of the one of the disjoint guards that the pair satisfies, or -1.
func (p *Pair) FindAlternative(guards []guard.Guard) int {
	index := slices.IndexFunc(guards, p.evaluator.EvaluateFormula)
	if index >= 0 {
		p.evaluator.VisitImplicant(guards[index], p.recordLiteral)
	}
	return index
}

// IsInClass is TestCondition for a class that the search need not tell from its complement.
func (p *Pair) IsInClass(class guard.Guard) bool { return p.evaluator.EvaluateFormula(class) }

func (p *Pair) recordLiteral(node persistence.Node, isIn bool) {
	if event := p.graph.GetEvent(node); !p.hasExecuted(p.graph.GetProcess(node), event) {
		p.unexecuted = append(p.unexecuted, event)
	} else if isIn && p.canLose(node) {
		p.persisted = append(p.persisted, node)
	}
}

func (p *Pair) hasExecuted(process, event int32) bool {
	if p.cut.clock == nil {
		return event <= p.cut.lastEvent
	}
	return event <= p.cut.clock[process]
}

// canLose reports whether node is a micro-operation that no sync call in the cut forces.
func (p *Pair) canLose(node persistence.Node) bool {
	sync := p.graph.GetForcingEvent(node)
	return p.graph.IsPersist(node) && (sync == trace.None || !p.hasExecuted(p.graph.GetProcess(node), sync))
}

func (p *Pair) containsNode(node persistence.Node) bool {
	for _, lost := range p.losses {
		if lost <= node && p.graph.Precedes(lost, node) {
			return false
		}
	}
	return p.hasExecuted(p.graph.GetProcess(node), p.graph.GetEvent(node))
}

// listEarlierLosses returns the latest micro-operations before lost whose loss takes an element of persisted too.
func (p *Pair) listEarlierLosses(lost persistence.Node) (losses []persistence.Node) {
	isVisited := map[persistence.Node]bool{}
	for pending := []persistence.Node{lost}; len(pending) > 0; pending = pending[1:] {
		for _, node := range p.graph.GetPredecessors(pending[0]) {
			if !p.canLose(node) || isVisited[node] {
				continue
			}
			isVisited[node] = true
			p.evaluator.StepCount += int64(len(p.persisted))
			if slices.ContainsFunc(p.persisted, func(later persistence.Node) bool { return p.graph.Precedes(node, later) }) {
				losses = append(losses, node)
			} else {
				pending = append(pending, node)
			}
		}
	}
	return losses
}
