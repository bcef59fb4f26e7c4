package secondcrash

import (
	"cmp"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/base/numbered"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// EvaluateChanges logs the changes of restart after the crashes of table in domain, and evaluates no second crash.
// The result has that domain as Passing, and supports only ListPathCrashes, ListChangingCrashes and MeasureWork.
// It ignores domain.Window.
func EvaluateChanges(recorded *trace.Trace, table *guard.Table, program task.Program, domain explore.Domain, runBudget int64) (*Evaluation, error) {
	e := &Evaluation{Table: table, Passing: domain.Condition, crash: &crash{history: newHistory(recorded), table: table}, solver: table.NewSolver()}
	e.runBudget = cmp.Or(runBudget, explore.DefaultRunBudget)
	e.workLimit, e.solverBudget = workPerRun*min(e.runBudget, 1<<32), int(min(e.runBudget, 1<<30))*solverStepsPerRun
	err := e.exploreRecovery(program, domain.HasExecuted)
	for groups := ListRankGroups(recorded); len(groups) > 0 && err == nil; {
		s := e.newScope(groups[0], variableCounts{})
		s.isCase, s.onlyLogsChanges = true, true
		if _, err = e.exploreScope(s); e.HasDependentRanks && s.ranks != nil {
			groups, e.Leaves, e.crash.pathChanges = [][]int{nil}, slices.Clone(e.recovery.Leaves), nil
			e.hasJoinedGroups = true
		} else {
			groups = groups[1:]
		}
	}
	e.exploredStepCount = table.GetSolverStepCount()
	return e, err
}

// AnyPath is the key, in a result of ListPathCrashes, of the changes that the lazy evaluator has not logged.
const AnyPath = ""

// ListPathCrashes returns each result of getPattern for a path that the last restart may change in failing, within Passing.
// Its value is such a crash or pair, or nil if the solver has neither found nor excluded one.
func (e *Evaluation) ListPathCrashes(failing guard.Guard, getPattern func(path string) string) map[string]persistence.Set {
	selectors, crashes := map[string][]guard.Guard{}, map[string]persistence.Set{}
	for _, change := range e.crash.pathChanges {
		pattern := getPattern(change.Path)
		selectors[pattern] = append(selectors[pattern], guard.Guard(change.Selector))
	}
	for _, leaf := range e.Leaves {
		if leaf.Limit != nil {
			selectors[AnyPath] = append(selectors[AnyPath], leaf.Guard)
		}
	}
	e.startSearch(searchStepsPerRun)
	for _, pattern := range slices.Sorted(maps.Keys(selectors)) {
		crash, answer := e.solvePassing(e.Table.And(failing, e.Table.Or(selectors[pattern]...)), e.solverBudget)
		if answer != guard.Unsatisfiable {
			crashes[pattern] = crash
		}
	}
	return crashes
}

// ListChangingPairs is ListChangingCrashes for the pairs in one of failing, and the restart after them. If that changes nothing,
// it returns any one of those pairs. The results have no Failure.
func (e *Evaluation) ListChangingPairs(failing []guard.Guard) (candidates []Candidate) {
	pairs := e.listChangingCrashes(failing)
	if len(pairs) == 0 {
		if pair, answer := e.findPair(failing, guard.True); answer == guard.Satisfiable {
			pairs = append(pairs, pair)
		}
	}
	for _, pair := range pairs {
		firstCrashes := e.Table.And(e.Passing, e.fixSecondCrash(pair)(e.Table.Or(failing...)))
		candidates = append(candidates, Candidate{Pair: pair, FirstCrash: e.getFirstCrash(pair), FirstCrashes: e.Table.Export([]guard.Guard{firstCrashes})})
	}
	return candidates
}

// ListChangingCrashes returns crashes of Passing, for a result of EvaluateChanges. For each call stack of restart and each path
// that it changes, apart from its numbers, restart makes that change after one of them. It omits the changes beyond the budget.
func (e *Evaluation) ListChangingCrashes() []persistence.Set {
	return e.listChangingCrashes([]guard.Guard{guard.True})
}

// listChangingCrashes is ListChangingCrashes for the crashes or pairs in one of guards.
func (e *Evaluation) listChangingCrashes(guards []guard.Guard) (crashes []persistence.Set) {
	e.startSearch(searchStepsPerRun)
	isCovered := map[[2]string]bool{}
	for _, change := range e.crash.pathChanges {
		key, selector := [2]string{change.Site, numbered.GetShape(change.Path)}, guard.Guard(change.Selector)
		if isCovered[key] {
			continue
		}
		if isCovered[key] = slices.ContainsFunc(crashes, func(crash persistence.Set) bool { return e.Table.Evaluate(selector, crash) }); isCovered[key] {
			continue
		}
		if crash, answer := e.findPair(guards, selector); answer == guard.Satisfiable {
			isCovered[key], crashes = true, append(crashes, crash)
		}
	}
	return crashes
}
