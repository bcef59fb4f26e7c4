package secondcrash

import (
	"iter"

	"lakemoor.example/crashcut/internal/class/guard"
)

// IterateFirstCrashClasses yields a pair that breaks the assertion at source for each class of first crashes. The members of a class
// fail with the same second crashes. The sequence ends early if the solver exceeds the budget of one search.
func (e *Evaluation) IterateFirstCrashClasses(source string) iter.Seq[Candidate] {
	return func(yield func(Candidate) bool) {
		var guards []guard.Guard
		for _, leaf := range e.Leaves {
			if leaf.Failure != nil && GetSource(leaf.Failure) == source {
				guards = append(guards, leaf.Guard)
			}
		}
		conditions, remaining, evaluator := e.listFirstCrashConditions(guards), guard.True, e.Table.NewEvaluator()
		e.startSearch(searchStepsPerRun)
		for {
			pair, answer := e.findPair(guards, remaining)
			if answer != guard.Satisfiable || !yield(e.describePair(pair, source)) {
				return
			}
			evaluator.SetPair(pair.Contains)
			class := make([]guard.Guard, len(conditions))
			for index, condition := range conditions {
				if class[index] = condition; !evaluator.EvaluateFormula(condition) {
					class[index] = condition.Not()
				}
			}
			remaining = e.Table.And(remaining, e.Table.And(class...).Not())
		}
	}
}

// listFirstCrashConditions returns formulas without variables of the second crash. Their values and those variables determine guards.
func (e *Evaluation) listFirstCrashConditions(guards []guard.Guard) (conditions []guard.Guard) {
	cache := map[guard.Guard]bool{}
	var hasVariable func(guard.Guard) bool
	hasVariable = func(f guard.Guard) bool {
		if node, _, isLiteral := e.Table.GetLiteral(f); isLiteral {
			return node >= e.crash.first
		}
		operands, isNegated := e.Table.GetOperands(f)
		if isNegated {
			f = f.Not()
		}
		if result, isCached := cache[f]; isCached {
			return result
		}
		var firstCrashOperands []guard.Guard
		for _, operand := range operands {
			if !hasVariable(operand) {
				firstCrashOperands = append(firstCrashOperands, operand)
			}
		}
		if cache[f] = len(firstCrashOperands) < len(operands); cache[f] && len(firstCrashOperands) > 0 {
			conditions = append(conditions, e.Table.And(firstCrashOperands...))
		}
		return cache[f]
	}
	for _, failing := range guards {
		if !hasVariable(failing) {
			conditions = append(conditions, failing)
		}
	}
	return conditions
}
