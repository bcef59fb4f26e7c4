package guard

import "lakemoor.example/crashcut/internal/model/persistence"

// valueCache remembers the values of conjunctions during one evaluation.
type valueCache struct {
	epoch   uint64
	entries []uint64 // epoch<<2 | value, by term index.
	// stepCount is the number of operands that have been evaluated.
	stepCount int
	// pruningSolver, if set, decides the atoms in this epoch.
	pruningSolver *Solver
}

func (c *valueCache) startEpoch(termCount int) {
	c.epoch, c.pruningSolver = c.epoch+1, nil
	if len(c.entries) < termCount {
		c.entries = make([]uint64, 2*termCount) // Those of earlier epochs are void.
	}
}

// truth is a three-valued result. Flipping bit 0 swaps truthFalse and truthTrue.
type truth uint8

const (
	truthFalse truth = iota
	truthTrue
	truthUnknown
)

// evaluateTerm computes f from the values of its literals, which it does not relate to each other.
func (t *Table) evaluateTerm(f Guard, getValue func(persistence.Node) truth) truth {
	entry := &t.terms[f>>1]
	if (entry.isAtom || entry.isInAtom) && t.values.pruningSolver != nil {
		if value := t.values.pruningSolver.getAbstractValue(f &^ 1); value != truthUnknown {
			return value ^ truth(f&1)
		} else if entry.isAtom {
			return value
		}
	}
	value := truthTrue
	if entry.node != noNode {
		value = getValue(entry.node)
	} else if cached := t.values.entries[f>>1]; cached>>2 == t.values.epoch {
		value = truth(cached & 3)
	} else {
		for _, operand := range t.operands[entry.start : entry.start+entry.count] {
			t.values.stepCount++
			if operandValue := t.evaluateTerm(operand, getValue); operandValue != truthTrue {
				if value = operandValue; value == truthFalse {
					break
				}
			}
		}
		t.values.entries[f>>1] = t.values.epoch<<2 | uint64(value)
	}
	if value == truthUnknown {
		return value
	}
	return value ^ truth(f&1)
}

// Evaluate reports whether the (cut, state) pair set satisfies f.
func (t *Table) Evaluate(f Guard, set persistence.Set) bool {
	t.values.startEpoch(len(t.terms))
	return t.evaluateTerm(f, func(node persistence.Node) truth {
		if set.Contains(node) {
			return truthTrue
		}
		return truthFalse
	}) == truthTrue
}

// VisitLiterals calls visit for each signed literal of the negation normal form of f, once.
func (t *Table) VisitLiterals(f Guard, visit func(node persistence.Node, isIn bool)) {
	t.values.startEpoch(len(t.terms))
	var visitTerm func(f Guard)
	visitTerm = func(f Guard) {
		visited, signBit := &t.values.entries[f>>1], uint64(1)<<(f&1)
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
	cache := map[Guard]Guard{True: True}
	var substitute func(f Guard) Guard
	substitute = func(f Guard) Guard {
		if node, _, isLiteral := t.GetLiteral(f); isLiteral {
			return replace(node).copySign(f)
		}
		result, found := cache[f&^1]
		if !found {
			operands, _ := t.GetOperands(f)
			replaced := make([]Guard, len(operands))
			for index, operand := range operands {
				replaced[index] = substitute(operand)
			}
			result = t.And(replaced...)
			cache[f&^1] = result
		}
		return result.copySign(f)
	}
	return substitute
}
