package secondcrash

import (
	"errors"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

const (
	// workPerRun is the work that each run of the budget grants to all explorations together: by default about 100 s.
	workPerRun = 3_000_000
	// failingCaseWorkPerRun bounds one case, which is indivisible, if some first crashes fail: its pairs can only add other causes.
	failingCaseWorkPerRun = workPerRun / maxCaseSetCount
	// caseBudgetReason is the task.LimitError.Reason of the scopes beyond the limit.
	caseBudgetReason = "restart has too many cases (run budget)"
)

// scope is the pairs of crashes of one exploration.
type scope struct {
	// ranks is nil for all ranks.
	ranks []int
	// assumption is the conjuncts of Evaluation.Passing that concern ranks. Restart runs under it, so that it skips the
	// damage that fails alone. The check does not: it has run on that damage before, and each search would satisfy all conjuncts.
	assumption guard.Guard
	// selection is True, or an element of crash.cases.
	selection guard.Guard
	isCase    bool
	// onlyLogsChanges ends the exploration at the second crash.
	onlyLogsChanges bool
	// reserved are the variables of the ranks that have restarted earlier.
	reserved variableCounts
}

func (e *Evaluation) newScope(ranks []int, reserved variableCounts) scope {
	s := scope{ranks: ranks, assumption: e.Passing, reserved: reserved}
	if conjuncts, isNegated := e.Table.GetOperands(e.Passing); ranks != nil && !isNegated && len(conjuncts) > 1 {
		g := e.Table.GetGraph()
		s.assumption = e.Table.And(slices.DeleteFunc(slices.Clone(conjuncts), func(conjunct guard.Guard) bool {
			concernsRanks := false
			e.Table.VisitLiterals(conjunct, func(node persistence.Node, _ bool) {
				call := g.Trace.Events[g.GetEvent(node)].Call
				concernsRanks = concernsRanks || call != trace.None && slices.Contains(ranks, int(g.Trace.Calls[call].Rank))
			})
			return !concernsRanks
		})...)
	}
	return s
}

// exploreScope adds the leaves of s to e. It returns the number of variables that s and the earlier ranks need. If
// that exceeds those that exist, the leaves are void.
func (e *Evaluation) exploreScope(s scope) (used variableCounts, err error) {
	skipped := explore.Leaf{Guard: s.selection, Limit: &task.LimitError{Reason: caseBudgetReason, Source: script.RestartName}}
	if e.Work >= e.workLimit {
		e.Leaves = append(e.Leaves, skipped)
		return s.reserved, nil
	}
	c := &crash{history: e.crash.history, variables: e.crash.variables, table: e.Table, scope: s, kill: e.crash.kill, keepsForcedChanges: guard.True}
	limit := e.workLimit - e.Work
	if s.isCase && !s.onlyLogsChanges && e.Passing != guard.True {
		limit = min(limit, failingCaseWorkPerRun*min(e.runBudget, 1<<32))
	}
	if e.WorkLimit > 0 {
		limit = max(1, min(limit, e.WorkLimit-e.Work))
	}
	result, err := e.recovery.ExploreRest(explore.Domain{Condition: s.selection, Window: e.Table.BuildWindow(s.selection)}, s.assumption, c, limit)
	if e.WorkLimit > 0 && e.Work+result.Work >= e.WorkLimit {
		return s.reserved, explore.ErrWorkLimit
	} else if errors.Is(err, explore.ErrWorkLimit) {
		result.Leaves, e.workLimit, err = append(result.Leaves, skipped), 0, nil
	}
	e.Work, e.RunCount, e.HasDependentRanks = e.Work+result.Work, e.RunCount+result.RunCount, c.hasDependentRanks
	used = c.countUsedVariables()
	mayContinue := func() bool { return err == nil && !e.HasDependentRanks && !used.exceedsCounts(c.variableCounts) }
	switch {
	case c.needsSingleRanks:
		for index := 0; index < len(s.ranks) && mayContinue(); index++ {
			used, err = e.exploreScope(e.newScope(s.ranks[index:index+1], used))
		}
	case c.cases != nil:
		if mayContinue() {
			used, err = e.exploreCases(s, c.cases)
		}
	default:
		for _, change := range c.changes {
			change.Selector = task.Condition(e.Table.And(s.selection, guard.Guard(change.Selector)))
		}
		e.addResult(result, e.Table.And(s.assumption, c.keepsForcedChanges))
		e.crash.changes, e.crash.losses = append(e.crash.changes, c.changes...), append(e.crash.losses, c.losses...)
		e.crash.pathChanges = append(e.crash.pathChanges, c.pathChanges...)
		if c.placed != nil {
			e.crash.placed = c.placed
		}
	}
	return used, err
}
