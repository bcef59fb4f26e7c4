package guard

import "slices"

// A model of Solve depends on how its formula was built. The results of a LexicographicSearch depend only on the formula's class.

// LexicographicSearch assumes literals in its solver, in the order of their priority, while a formula stays satisfiable.
// The caller undoes them.
type LexicographicSearch struct {
	solver  *Solver
	formula Guard
	// model implies formula, and is consistent with the assumptions of solver.
	model Cube
	// stepBudget is that of each Solve. Once one has exceeded it, or all have reached stepLimit, model is no longer improved.
	stepBudget int
	stepLimit  int64
}

// NewLexicographicSearch starts from model, which Solve has returned for f. Past stepBudget, the results depend on model.
func (s *Solver) NewLexicographicSearch(f Guard, model Cube, stepBudget int) *LexicographicSearch {
	return &LexicographicSearch{s, f, model, stepBudget, s.table.GetSolverStepCount() + int64(stepBudget)*cdclStepsPerStep}
}

// GetModel returns a cube that implies the formula and the assumptions.
func (l *LexicographicSearch) GetModel() (model Cube) {
	l.solver.table.storeCube(l.solver.literals, &model)
	return Cube{append(model.In, l.model.In...), append(model.Out, l.model.Out...)}
}

// AssumePrefix assumes the longest prefix of literals with which the formula is satisfiable, and returns its length.
func (l *LexicographicSearch) AssumePrefix(literals []Guard) (length int) {
	// The model is often the best already, so every other probe extends the prefix by one literal. The others bisect.
	for limit, isBisecting := len(literals), false; ; isBisecting = !isBisecting {
		count := 0
		for best := l.completeModel(literals[length:limit]); count < len(best) && best[count] == literals[length+count]; {
			count++
		}
		l.assumeLiterals(literals[length : length+count])
		if length += count; length == limit {
			return length
		}
		end := length + 1
		if isBisecting {
			end = (length + limit + 1) / 2
		}
		mark := l.solver.GetMark()
		if !l.assumeLiterals(literals[length:end]) || !l.isSatisfiable(True, &l.model) {
			limit = end - 1
		}
		l.solver.Undo(mark)
	}
}

// AssumeEach assumes each of literals in turn, or its negation if the formula would be unsatisfiable.
func (l *LexicographicSearch) AssumeEach(literals []Guard) {
	isDecided := func(literal Guard) bool { return l.solver.IsKnownTrue(literal) || l.solver.IsKnownTrue(literal.Not()) }
	for literals = slices.DeleteFunc(slices.Clone(literals), isDecided); len(literals) > 0; {
		literals = literals[l.AssumePrefix(literals):]
		// A failure can require thousands of losses, so one proof refutes a growing range of the literals that the model violates.
		for count := 1; len(literals) > 0; count *= 2 {
			best := l.completeModel(literals[:min(count, len(literals))])
			var violated []Guard
			for index, literal := range best {
				if literal != literals[index] {
					violated = append(violated, literals[index])
				}
			}
			if count > 1 && len(violated) > 0 && l.isSatisfiable(l.solver.table.Or(violated...), nil) {
				break
			}
			l.assumeLiterals(best)
			literals = slices.DeleteFunc(literals[len(best):], isDecided)
		}
	}
}

// isSatisfiable reports whether the formula and condition are known to be satisfiable within the budget, and then sets model.
func (l *LexicographicSearch) isSatisfiable(condition Guard, model *Cube) bool {
	table := l.solver.table
	if table.GetSolverStepCount() >= l.stepLimit {
		return false
	}
	var found Cube
	answer := l.solver.Solve(table.And(l.formula, condition), l.stepBudget, &found)
	if answer == Unknown {
		l.stepLimit = 0
	}
	if answer == Satisfiable && model != nil {
		*model = found
	}
	return answer == Satisfiable
}

// completeModel returns literals, each negated if it contradicts the model together with those before it.
func (l *LexicographicSearch) completeModel(literals []Guard) []Guard {
	class := l.solver.class
	defer class.Undo(class.GetMark())
	for _, node := range l.model.In {
		class.Include(node)
	}
	for _, node := range l.model.Out {
		class.Exclude(node)
	}
	completed := slices.Clone(literals)
	for index, literal := range literals {
		if node, isIn, _ := l.solver.table.GetLiteral(literal); isIn && !class.Include(node) || !isIn && !class.Exclude(node) {
			completed[index] = literal.Not()
		}
	}
	return completed
}

// assumeLiterals returns false on a contradiction. It starts with the last literal, which often implies the others.
func (l *LexicographicSearch) assumeLiterals(literals []Guard) bool {
	for _, literal := range slices.Backward(literals) {
		if !l.solver.IsKnownTrue(literal) && !l.solver.Assume(literal) {
			return false
		}
	}
	return true
}
