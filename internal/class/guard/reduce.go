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

func (r reducer) reduceTerm(f Guard, depth int) Guard {
	defer r.class.Undo(r.class.GetMark())
	var literals, clauses []Guard
	// addConjunct assumes the literals of conjunct, and reports whether that is consistent.
	var addConjunct func(conjunct Guard) bool
	addConjunct = func(conjunct Guard) bool {
		if node, isIn, isLiteral := r.table.GetLiteral(conjunct); isLiteral {
			mark := r.class.GetMark()
			isPossible := isIn && r.class.Include(node) || !isIn && r.class.Exclude(node)
			if r.class.GetMark() != mark {
				literals = append(literals, conjunct)
			}
			return isPossible
		}
		operands, isDisjunction := r.table.GetOperands(conjunct)
		if isDisjunction || !r.chargeSteps(len(operands)) {
			clauses = append(clauses, conjunct)
			return conjunct != False
		}
		start := len(literals)
		for _, operand := range operands {
			if !addConjunct(operand) {
				return false
			}
		}
		// Flat copies of the k prefixes of a log would have k² literals.
		if len(literals)-start > pairwiseLimit && !r.table.getSummary(conjunct).hasDisjunction {
			literals = append(literals[:start], conjunct)
		}
		return true
	}
	isConsistent := addConjunct(f &^ 1)
	for isSaturated, isDone := false, false; isConsistent && !isDone; {
		pending, cache, assumedCount := clauses, &r.table.restrictions, len(literals)
		clauses = make([]Guard, 0, len(pending))
		isSubstituted := !isSaturated && (len(literals) > 0 || depth >= reduceDepthLimit-1)
		if isSubstituted {
			r.table.startRestriction(0, r.stepLimit)
			for _, clause := range pending {
				cache.entries[clause>>1] = restriction{cache.epoch, True.copySign(clause)} // It holds inside the other clauses.
			}
		}
		for _, clause := range pending {
			if isSubstituted {
				clause = r.substituteInTerm(clause &^ 1).copySign(clause)
			}
			// New literals come first: they often decide the clause, and a descent into it can spend the whole budget.
			if depth > 1 && isSaturated && r.chargeSteps(1) {
				clause = r.reduceTerm(clause, depth-1)
			}
			if isConsistent = addConjunct(clause); !isConsistent {
				break
			}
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
	return t.simplifyWithin(f, minimizeStepFactor*entry.getStepBudget(), true)
}
