package secondcrash

import (
	"slices"

	"lakemoor.example/crashcut/internal/base/numbered"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// ListChangingCrashes returns first crashes of domain. For each call stack of restart and each path that it changes, apart
// from its numbers, restart makes that change after one of them. It omits the changes beyond the budget of one case.
func ListChangingCrashes(recorded *persistence.Graph, program task.Program, domain guard.Exported) (crashes []persistence.Set, err error) {
	extended, added, err := appendVariables(recorded.Trace, estimateCounts(recorded.Trace, nil))
	if err != nil {
		return nil, err
	}
	table := guard.NewTable(extended)
	table.RefutesEagerly = true
	roots, err := table.Import(domain)
	if err != nil {
		return nil, err
	}
	e := &Evaluation{
		Table: table, Passing: table.And(roots...), crash: &crash{history: newHistory(recorded.Trace), variables: added, table: table},
		solver: table.NewSolver(), runBudget: explore.DefaultRunBudget,
		workLimit: workPerRun * explore.DefaultRunBudget, solverBudget: explore.DefaultRunBudget * solverStepsPerRun,
	}
	if err := e.exploreRecovery(program); err != nil {
		return nil, err
	}
	if _, err := e.exploreScope(scope{assumption: e.Passing, isCase: true, onlyLogsChanges: true}); err != nil {
		return nil, err
	}
	e.startSearch(searchStepsPerRun)
	isCovered := map[[2]string]bool{}
	var pairs []persistence.Set
	for _, change := range e.crash.changes {
		key, selector := [2]string{change.Site, numbered.GetShape(change.Call.Path)}, guard.Guard(change.Selector)
		if change.Kind == changelog.Sync || isCovered[key] {
			continue
		}
		if isCovered[key] = slices.ContainsFunc(pairs, func(pair persistence.Set) bool { return table.Evaluate(selector, pair) }); isCovered[key] {
			continue
		}
		if pair, answer := e.findPair([]guard.Guard{selector}, guard.True); answer == guard.Satisfiable {
			isCovered[key], pairs, crashes = true, append(pairs, pair), append(crashes, e.getFirstCrash(pair))
		}
	}
	return crashes, nil
}
