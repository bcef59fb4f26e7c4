package guard

import "math"

// restrictSizeLimit is the size above which Restrict leaves a formula unchanged.
const restrictSizeLimit = 1 << 14

// restrictionCache holds the results of substituteLiterals under one set of assumed literals, or those of another
// traversal that maps terms to guards.
type restrictionCache struct {
	// serial is that of the latest assumed literal, or 0 if no later call may use the results. Only Restrict sets it, and keeps atoms.
	serial  uint64
	epoch   uint32
	entries []restriction // By term index.
	// stack holds the new operands of the conjunctions that are being rebuilt.
	stack []Guard
	// stepLimit is the step count from which conjunctions stay unchanged.
	stepLimit int
}

type restriction struct {
	epoch  uint32
	result Guard
}

// startRestriction precedes calls of substituteLiterals.
func (t *Table) startRestriction(serial uint64, stepLimit int) {
	c := &t.restrictions
	if serial == 0 || serial != c.serial {
		c.epoch++
	}
	if c.serial, c.stepLimit = serial, stepLimit; len(c.entries) < len(t.terms) || c.epoch == 0 {
		c.entries, c.epoch = make([]restriction, cap(t.terms)), 1
	}
}

// Restrict returns a formula that is equivalent to f under the assumptions, without the literals that they decide outside atoms.
func (s *Solver) Restrict(f Guard) Guard {
	if s.table.terms[f>>1].size > restrictSizeLimit || len(s.literals) == 0 {
		return f
	}
	s.table.startRestriction(s.serials[len(s.serials)-1], math.MaxInt)
	stepCount := s.table.values.stepCount // It counts searches, and not the construction of formulas.
	f = s.substituteLiterals(f)
	s.table.values.stepCount = stepCount
	return f
}

// substituteLiterals replaces the literals of f that the assumptions decide.
func (s *Solver) substituteLiterals(f Guard) Guard {
	c := &s.table.restrictions
	if c.entries[f>>1].epoch != c.epoch {
		c.entries[f>>1] = restriction{c.epoch, s.substituteInTerm(f &^ 1)}
	}
	return c.entries[f>>1].result.copySign(f)
}

func (s *Solver) substituteInTerm(f Guard) Guard {
	t, value := s.table, truthUnknown
	switch entry := &t.terms[f>>1]; {
	case entry.node != noNode:
		value = s.getValue(entry.node)
	case entry.isAtom && t.restrictions.serial != 0:
		// The cache is keyed by the assumed literals alone, so only the bounds may decide.
		if t.values.startEpoch(len(t.terms)); s.evaluateTerm(t.atoms[f].lowerBound) == truthTrue {
			value = truthTrue
		}
	default:
		if value = t.evaluateWindows(f, s.class); value != truthUnknown {
			break
		}
		if t.values.stepCount <= t.restrictions.stepLimit {
			return s.substituteInOperands(f)
		}
	}
	return [...]Guard{truthFalse: False, truthTrue: True, truthUnknown: f}[value]
}

func (s *Solver) substituteInOperands(f Guard) Guard {
	t, c := s.table, &s.table.restrictions
	operands, start, hasNewOperand := t.getTermOperands(int32(f>>1)), len(c.stack), false
	for index, operand := range operands {
		cached := c.entries[operand>>1]
		replacement := cached.result.copySign(operand)
		if cached.epoch != c.epoch {
			replacement = s.substituteLiterals(operand)
		}
		if replacement == False {
			c.stack, t.values.stepCount = c.stack[:start], t.values.stepCount+index+1
			return False
		}
		if replacement != True {
			c.stack, hasNewOperand = append(c.stack, replacement), hasNewOperand || replacement != operand
		}
	}
	remaining := c.stack[start:]
	c.stack, t.values.stepCount = c.stack[:start], t.values.stepCount+len(operands)
	switch {
	case hasNewOperand || len(operands) > pairwiseLimit && len(remaining) <= pairwiseLimit:
		return t.And(remaining...)
	case len(remaining) < len(operands):
		return t.internConjunction(remaining)
	}
	return f
}
