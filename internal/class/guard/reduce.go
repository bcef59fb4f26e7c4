package guard

const (
	// reduceStepBudget bounds the operands that one call of Reduce visits.
	reduceStepBudget = 20_000
	// reduceDepthLimit is the number of nested conjunctions whose literals Reduce propagates.
	reduceDepthLimit = 4
)

// Reduce returns a formula that is equivalent to f under the assumed literals, and no larger. It simplifies
// each conjunction by unit propagation: the literals among its operands decide literals inside the others.
func (s *Solver) Reduce(f Guard) Guard {
	if entry := s.table.terms[f>>1]; entry.size <= max(1, entry.count) {
		return f
	}
	r := reducer{Solver: s, stepLimit: s.table.values.stepCount + reduceStepBudget}
	if reduced := r.reduceTerm(f, reduceDepthLimit); s.table.terms[reduced>>1].size < s.table.terms[f>>1].size {
		return reduced
	}
	return f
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
	for assumedCount := -1; isConsistent && assumedCount < len(literals); {
		pending, cache := clauses, map[Guard]Guard{}
		clauses, assumedCount = nil, len(literals)
		for _, clause := range pending {
			if len(literals) > 0 || depth == reduceDepthLimit {
				clause = r.substituteLiterals(clause, cache)
			}
			if depth > 1 && r.chargeSteps(1) {
				clause = r.reduceTerm(clause, depth-1)
			}
			isConsistent = isConsistent && addConjunct(clause)
		}
	}
	if !isConsistent {
		return False.copySign(f)
	}
	return r.table.And(append(literals, clauses...)...).copySign(f)
}

// ListSatisfiable is like AppendPossible, but searches for every guard, for a caller to whom a guard that is
// wrongly kept costs more than a search.
func (s *Solver) ListSatisfiable(guards []Guard, stepBudget int) (indexes []int32) {
	s.table.values.startEpoch(len(s.table.terms))
	var undecided []int32
	for index, f := range guards {
		switch s.table.evaluateTerm(f, s.getValue) {
		case truthTrue:
			return []int32{int32(index)}
		case truthUnknown:
			undecided = append(undecided, int32(index))
		default:
		}
	}
	for position, index := range undecided {
		if len(indexes) == 0 && position == len(undecided)-1 || s.Solve(guards[index], stepBudget, nil) != Unsatisfiable {
			indexes = append(indexes, index)
		}
	}
	return indexes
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
