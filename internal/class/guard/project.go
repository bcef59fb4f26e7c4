package guard

import (
	"math"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// ProjectOntoStates returns a formula over states that holds where some permitting cut satisfies f.
//
// In a formula over states, read in negation normal form, "event is in" means that every persist
// node below the event is in, and "event is out" that every persist node above it is out. For one
// literal that is exactly "some permitting cut agrees". It distributes over a disjunction, and over
// a conjunction unless one operand can need an event in while another needs an earlier event out.
// ProjectOntoStates splits such conjunctions on the event.
func (t *Table) ProjectOntoStates(f Guard) Guard {
	projected, _ := t.ProjectWithinBudget(f, math.MaxInt64/2)
	return projected
}

// ProjectWithinBudget is ProjectOntoStates, whose splits can take exponential time. If stepCount exceeds stepBudget, projected may
// also hold in further states. A step visits one operand.
func (t *Table) ProjectWithinBudget(f Guard, stepBudget int64) (projected Guard, stepCount int64) {
	start := t.getProjectionStepCount()
	projected = t.projectFormula(f, map[Guard]Guard{}, start+stepBudget)
	if stepCount = t.getProjectionStepCount() - start; stepCount > stepBudget {
		return f, stepCount
	}
	return projected, stepCount
}

func (t *Table) getProjectionStepCount() int64 {
	const stepsPerNewOperand = 64
	return t.visitCount + stepsPerNewOperand*t.GetOperandCount()
}

func (t *Table) projectFormula(f Guard, cache map[Guard]Guard, stepLimit int64) Guard {
	if entry := t.terms[f>>1]; !entry.hasEvents || entry.node != noNode || t.getProjectionStepCount() > stepLimit {
		return f
	}
	result, found := cache[f]
	if found {
		return result
	}
	operands, isDisjunction := t.GetOperands(f)
	event := noNode
	if !isDisjunction {
		event = t.findConflictingEvent(operands)
	}
	if event == noNode {
		projected := make([]Guard, len(operands))
		for index, operand := range operands {
			projected[index] = t.projectFormula(operand.copySign(f), cache, stepLimit).copySign(f)
		}
		result = t.And(projected...).copySign(f)
	} else {
		literal := t.NewLiteral(event)
		in := t.fixEvents(f, True, func(node persistence.Node) bool { return t.graph.Precedes(node, event) })
		out := t.fixEvents(f, False, func(node persistence.Node) bool { return t.graph.Precedes(event, node) })
		result = t.Or(t.And(literal, t.projectFormula(in, cache, stepLimit)), t.And(literal.Not(), t.projectFormula(out, cache, stepLimit)))
	}
	cache[f] = result
	return result
}

// fixEvents replaces the event literals that isFixed selects by value.
func (t *Table) fixEvents(f, value Guard, isFixed func(persistence.Node) bool) Guard {
	t.startRestriction(0, 0)
	c := &t.restrictions
	var fixTerm func(f Guard) Guard
	fixTerm = func(f Guard) Guard {
		t.visitCount++
		switch entry := t.terms[f>>1]; {
		case !entry.hasEvents || entry.node != noNode && !isFixed(entry.node):
			return f
		case entry.node != noNode:
			return value.copySign(f)
		case c.entries[f>>1].epoch != c.epoch:
			c.entries[f>>1] = restriction{c.epoch, t.mapOperands(f, fixTerm)}
		}
		return c.entries[f>>1].result.copySign(f)
	}
	return fixTerm(f)
}

// findConflictingEvent returns an event that one operand needs in while another needs it, or an
// event before it, out. It returns noNode if there is none.
func (t *Table) findConflictingEvent(operands []Guard) persistence.Node {
	type occurrence struct {
		node    persistence.Node
		operand Guard
	}
	var withEvents []Guard
	for _, operand := range operands {
		if t.terms[operand>>1].hasEvents {
			withEvents = append(withEvents, operand)
		}
	}
	if len(withEvents) < 2 {
		return noNode
	}
	var in, out []occurrence
	for _, operand := range withEvents {
		t.VisitLiterals(operand, func(node persistence.Node, isIn bool) {
			switch {
			case t.graph.IsPersist(node):
			case isIn:
				in = append(in, occurrence{node, operand})
			default:
				out = append(out, occurrence{node, operand})
			}
		})
	}
	for _, late := range in {
		t.visitCount += int64(len(out))
		for _, early := range out {
			if early.operand != late.operand && t.graph.Precedes(early.node, late.node) {
				return late.node
			}
		}
	}
	return noNode
}
