package lazy

import (
	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/base/backoff"
)

// applyFacts is simplifyCondition without the solver.
func (e *evaluator) applyFacts(test condition) condition {
	switch {
	case test == always || test == never:
		return test
	case e.isKnown[test]:
		return always
	case e.isKnown[test.Not()]:
		return never
	}
	return test
}

// simplifyCondition returns always or never if test has one value in the flow, and otherwise test.
func (e *evaluator) simplifyCondition(test condition) condition {
	if test = e.applyFacts(test); test == always || test == never {
		return test
	}
	if possible := e.listPossible([]condition{test, test.Not()}); len(possible) == 1 {
		return []condition{always, never}[possible[0]]
	}
	return test
}

// newSimplifier returns simplifyCondition for a long sequence of like conditions. It searches ever more rarely while that has no effect.
func (e *evaluator) newSimplifier() func(condition) condition {
	const toleratedCount = 8
	ineffectiveCount := 0
	return func(test condition) condition {
		if test = e.applyFacts(test); test == always || test == never {
			return test
		}
		if ineffectiveCount++; backoff.ShouldSkipCall(ineffectiveCount, toleratedCount) && !e.searchesInFull {
			return test
		}
		simplified := e.simplifyCondition(test)
		if simplified != test {
			ineffectiveCount = 0
		}
		return simplified
	}
}

// simplifyBoolean applies simplifyCondition to a lazy boolean. That is much easier in a branch than after the join.
func (e *evaluator) simplifyBoolean(v value) value {
	if selected, isChoice := v.(*choice); isChoice && len(selected.cases) == 2 {
		if first, second := selected.cases[0], selected.cases[1]; first.value == starlark.True && second.value == starlark.False {
			return newBoolean(e.simplifyCondition(first.condition))
		}
	}
	return v
}

// reduceInFlow is ReduceCondition, but idempotent. Values that derive from one choice then keep equal conditions, so
// a fork on one of them decides the others without the solver.
func (e *evaluator) reduceInFlow(test condition) condition {
	if reduced := e.omitPassedTests(test); reduced != test || e.decisionLists[test] != nil {
		return reduced
	}
	if latest, exists := e.reduced[test]; !exists || latest.path != e.path.stack {
		result := e.reduceWithBackoff(test)
		for _, known := range []condition{test, result} {
			e.reduced[known], e.reduced[known.Not()] = reduction{e.path.stack, result}, reduction{e.path.stack, result.Not()}
		}
	}
	return e.reduced[test].condition
}

// ineffectiveReductionWork is the work from which a reduction without an effect counts against its position.
const ineffectiveReductionWork = 512

// reduceWithBackoff is ReduceCondition, but ever more rarely at a position where that takes long and has no effect.
func (e *evaluator) reduceWithBackoff(test condition) condition {
	site := forkSite{e.position, e.forkDepth}
	if backoff.ShouldSkipCall(e.ineffectiveCounts[site], 0) {
		e.ineffectiveCounts[site]++
		return test
	}
	earlierWork := e.GetSolverWork()
	reduced := e.ReduceCondition(e.getSolverPath(), test)
	if reduced != test {
		delete(e.ineffectiveCounts, site)
	} else if e.GetSolverWork()-earlierWork >= ineffectiveReductionWork {
		e.ineffectiveCounts[site]++
	}
	return reduced
}
