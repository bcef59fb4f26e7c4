package guard

import (
	"math"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// valueCache remembers the values of conjunctions during one evaluation.
type valueCache struct {
	epoch   uint32
	entries []uint32 // epoch<<2 | value, by term index.
	// stepCount is the number of operands that have been evaluated.
	stepCount int
	// abstractsAtoms means that the solver decides the atoms in this epoch without their operands.
	abstractsAtoms bool
	// stepLimit is the stepCount from which conjunctions are truthUnknown in this epoch.
	stepLimit int
}

func (c *valueCache) startEpoch(termCount int) {
	c.epoch, c.abstractsAtoms, c.stepLimit = c.epoch+1, false, math.MaxInt
	if len(c.entries) < termCount || c.epoch == 1<<30 {
		c.entries, c.epoch = make([]uint32, 2*termCount), 1 // Those of earlier epochs are void.
	}
}

// truth is a three-valued result. Flipping bit 0 swaps truthFalse and truthTrue.
type truth uint8

const (
	truthFalse truth = iota
	truthTrue
	truthUnknown
)

// evaluateTerm computes f from the values that the assumptions give its literals, which it does not relate to each other.
func (s *Solver) evaluateTerm(f Guard) truth {
	c := &s.table.values
	if c.entries[f>>1]>>2 != c.epoch {
		c.entries[f>>1] = c.epoch<<2 | uint32(s.computeValue(f&^1))
	}
	return truth(c.entries[f>>1] & 3).copySign(f)
}

// copySign negates v if sign is negated.
func (v truth) copySign(sign Guard) truth { return v ^ truth(sign&1)&^(v>>1) }

func (s *Solver) computeValue(f Guard) truth {
	t := s.table
	entry := &t.terms[f>>1]
	if (entry.isAtom || entry.isInAtom) && t.values.abstractsAtoms {
		if value := s.getAbstractValue(f); value != truthUnknown || entry.isAtom {
			return value
		}
	}
	if entry.node != noNode {
		return s.getValue(entry.node)
	}
	if value := t.evaluateWindows(f, s.class); value != truthUnknown {
		return value
	}
	value := truthTrue
	for _, operand := range t.operands[entry.start : entry.start+entry.count] {
		if t.values.stepCount++; t.values.stepCount > t.values.stepLimit {
			return truthUnknown
		}
		if operandValue := s.evaluateTerm(operand); operandValue != truthTrue {
			if value = operandValue; value == truthFalse {
				break
			}
		}
	}
	return value
}

// Evaluate reports whether the (cut, state) pair set satisfies f.
func (t *Table) Evaluate(f Guard, set persistence.Set) bool {
	t.evaluator.table = t
	t.evaluator.SetPair(set.Contains)
	return t.evaluator.EvaluateFormula(f)
}

// VisitLiterals calls visit for each signed literal of the negation normal form of f, once.
func (t *Table) VisitLiterals(f Guard, visit func(node persistence.Node, isIn bool)) {
	t.values.startEpoch(len(t.terms))
	var visitTerm func(f Guard)
	visitTerm = func(f Guard) {
		t.visitCount++
		visited, signBit := &t.values.entries[f>>1], uint32(1)<<(f&1)
		if *visited>>2 != t.values.epoch {
			*visited = t.values.epoch << 2
		}
		if *visited&signBit != 0 {
			return
		}
		*visited |= signBit
		if node, isIn, isLiteral := t.GetLiteral(f); isLiteral {
			visit(node, isIn)
			return
		}
		operands, _ := t.GetOperands(f)
		for _, operand := range operands {
			visitTerm(operand.copySign(f))
		}
	}
	visitTerm(f)
}

// NewSubstitution returns a function that replaces each literal "node is in" of a formula by
// replace(node). The function caches its results.
func (t *Table) NewSubstitution(replace func(persistence.Node) Guard) func(Guard) Guard {
	var cache pagedArray[Guard] // It holds the bitwise complement of each result, or 0 for none.
	var substitute func(f Guard) Guard
	substitute = func(f Guard) Guard {
		if node, _, isLiteral := t.GetLiteral(f); isLiteral {
			return replace(node).copySign(f)
		}
		cached := cache.getElement(f)
		if *cached == 0 {
			*cached = ^t.mapOperands(f, substitute)
		}
		return (^*cached).copySign(f)
	}
	return substitute
}

// mapOperands returns the conjunction of the replacements of the operands of f. It stops at one that is False.
func (t *Table) mapOperands(f Guard, replace func(Guard) Guard) Guard {
	operands, stack := t.getTermOperands(int32(f>>1)), &t.restrictions.stack
	start := len(*stack)
	for _, operand := range operands {
		replacement := replace(operand)
		if *stack = append(*stack, replacement); replacement == False {
			break
		}
	}
	replacements := (*stack)[start:]
	if *stack = (*stack)[:start]; slices.Equal(replacements, operands) {
		return f &^ 1
	}
	return t.And(replacements...)
}
