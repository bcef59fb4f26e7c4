package guard

const (
	// reduceStepBudget bounds the operands that one call of Reduce visits, and unionStepBudget those of ReduceUnion.
	reduceStepBudget, unionStepBudget = 20_000, 500_000
	// reduceDepthLimit is the number of nested conjunctions whose literals Reduce propagates.
	reduceDepthLimit = 4
)

// Reduce returns a formula that is equivalent to f under the assumed literals, and no larger. It simplifies
// each conjunction by unit propagation: the literals among its operands decide literals inside the others.
func (s *Solver) Reduce(f Guard) Guard { return s.reduceWithin(f, reduceStepBudget) }

func (s *Solver) reduceWithin(f Guard, stepBudget int) Guard {
	if entry := s.table.terms[f>>1]; entry.size <= max(1, entry.count) {
		return f
	}
	r := reducer{Solver: s, stepLimit: s.table.values.stepCount + stepBudget}
	sizeLimit := s.table.terms[f>>1].size
	if s.table.IsLarge(f) {
		sizeLimit -= sizeLimit / 3 // A copy that is only a little smaller shares no terms with similar formulas.
	}
	if reduced := r.reduceTerm(f, reduceDepthLimit); s.table.terms[reduced>>1].size < sizeLimit {
		return reduced
	}
	return f
}

// ReduceUnion returns the disjunction of guards. It reduces that of a few, such as the errors of one parser,
// whose complement can be far smaller than any of them.
func (s *Solver) ReduceUnion(guards []Guard) Guard {
	union := s.table.Or(guards...)
	if len(guards) < 2 || len(guards) > flattenLimit {
		return union
	}
	reduced := s.reduceWithin(s.table.UnionAll(guards), unionStepBudget)
	if s.table.terms[reduced>>1].size < s.table.terms[union>>1].size/2 {
		return reduced
	}
	return union
}

type reducer struct {
	*Solver
	stepLimit int
}

// chargeSteps reports whether the budget allows count more steps.
func (r reducer) chargeSteps(count int) bool {
	r.table.values.stepCount += count
	return r.table.values.stepCount <= r.stepLimit
}

// substituteLiterals replaces the literals of f that the assumptions decide. cache holds the results for terms.
func (r reducer) substituteLiterals(f Guard, cache map[Guard]Guard) Guard {
	if node := r.table.terms[f>>1].node; node != noNode {
		if value := r.getValue(node); value != truthUnknown {
			return False.copySign(Guard(value)).copySign(f)
		}
		return f
	}
	operands, _ := r.table.GetOperands(f)
	result, isCached := cache[f&^1]
	if !isCached {
		if !r.chargeSteps(len(operands)) {
			return f
		}
		replaced, hasChanged := make([]Guard, 0, len(operands)), false
		for _, operand := range operands {
			replacement := r.substituteLiterals(operand, cache)
			replaced, hasChanged = append(replaced, replacement), hasChanged || replacement != operand
			if replacement == False {
				break
			}
		}
		if result = f &^ 1; hasChanged {
			result = r.table.And(replaced...)
		}
		cache[f&^1] = result
	}
	return result.copySign(f)
}

func (r reducer) reduceTerm(f Guard, depth int) Guard {
	defer r.class.Undo(r.class.GetMark())
	var literals, clauses []Guard
	// addConjunct assumes the literals of conjunct, and reports whether that is consistent.
	var addConjunct func(conjunct Guard) bool
	addConjunct = func(conjunct Guard) bool {
		if node, isIn, isLiteral := r.table.GetLiteral(conjunct); isLiteral {
			if r.getValue(node) == truthUnknown {
				literals = append(literals, conjunct)
			}
			return isIn && r.class.Include(node) || !isIn && r.class.Exclude(node)
		}
		operands, isDisjunction := r.table.GetOperands(conjunct)
		if isDisjunction || !r.chargeSteps(len(operands)) {
			clauses = append(clauses, conjunct)
			return conjunct != False
		}
		for _, operand := range operands {
			if !addConjunct(operand) {
				return false
			}
		}
		return true
	}
	isConsistent := addConjunct(f &^ 1)
	for isSaturated, isDone := false, false; isConsistent && !isDone; {
		pending, cache, assumedCount := clauses, map[Guard]Guard{}, len(literals)
		clauses = nil
		for _, clause := range pending {
			cache[clause&^1] = True.copySign(clause) // It holds inside the other clauses.
		}
		for _, original := range pending {
			clause := original
			if !isSaturated && (len(literals) > 0 || depth >= reduceDepthLimit-1) {
				delete(cache, original&^1)
				clause = r.substituteLiterals(original, cache)
				cache[original&^1] = True.copySign(original)
			}
			// New literals come first: they often decide the clause, and a descent into it can spend the whole budget.
			if depth > 1 && isSaturated && r.chargeSteps(1) {
				clause = r.reduceTerm(clause, depth-1)
			}
			isConsistent = isConsistent && addConjunct(clause)
		}
		hasNoNewLiteral := assumedCount == len(literals)
		isSaturated, isDone = hasNoNewLiteral, isSaturated && hasNoNewLiteral
	}
	if !isConsistent {
		return False.copySign(f)
	}
	return r.table.And(append(literals, clauses...)...).copySign(f)
}

// minimizeStepFactor is the ratio between the step budgets of Minimize and Simplify.
const minimizeStepFactor = 16

// Minimize is Simplify with a larger budget, also for a formula on which that has given up.
func (t *Table) Minimize(f Guard) Guard {
	entry := t.terms[f>>1]
	if entry.size <= max(flattenLimit, entry.count) || entry.size > simplifySizeLimit {
		return t.Simplify(f)
	}
	if t.bdds == nil || len(t.bdds.decisions) > bddCacheLimit {
		t.bdds = newBDDTable(t)
	}
	t.bdds.remainingSteps, t.bdds.retriesIntractable = minimizeStepFactor*entry.getStepBudget(), true
	result := t.bdds.convertBDD(t.bdds.convertGuard(f))
	t.bdds.retriesIntractable = false
	if t.bdds.remainingSteps < 0 || t.terms[result>>1].size >= entry.size {
		return f
	}
	return result
}
