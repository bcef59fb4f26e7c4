package secondcrash

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// workPerRun is the work that each run of the budget grants to all explorations together: by default about 100 s.
	workPerRun = 3_000_000
	// caseBudgetReason is the task.LimitError.Reason of the scopes beyond that.
	caseBudgetReason = "restart has too many cases (run budget)"
)

// scope is the pairs of crashes of one exploration.
type scope struct {
	// ranks is nil for all ranks, and condition selects the first crashes.
	ranks     []int
	condition guard.Guard
	// isCase means that condition comes from crash.cases.
	isCase bool
	// window is explore.Domain.Window.
	window guard.Guard
	// reserved are the variables of the ranks that have restarted earlier.
	reserved variableCounts
}

// exploreScope adds the leaves of s to e. It returns the number of variables that s and the earlier ranks need. If
// that exceeds those that exist, the leaves are void.
func (e *Evaluation) exploreScope(s scope) (used variableCounts, err error) {
	if e.Work/workPerRun > e.runBudget {
		e.Leaves = append(e.Leaves, explore.Leaf{Guard: s.condition, Limit: &task.LimitError{Reason: caseBudgetReason, Source: script.RestartName}})
		return s.reserved, nil
	}
	c, program := &crash{history: e.crash.history, variables: e.crash.variables, table: e.Table, scope: s}, e.program
	setCrash := task.Phase{Name: "second-crash", Keys: []string{""}, Run: func(context task.Context, _ string) error {
		context.(task.OverlayContext).SetOverlay(c)
		return nil
	}}
	program.Oracle = slices.Concat([]task.Phase{setCrash}, program.Oracle)
	options := explore.Options{RunBudget: e.runBudget, SkipsLossSearch: true}
	result, err := explore.FindClassesWithin(e.Table, program, options, explore.Domain{Condition: s.condition, Window: s.window})
	e.Work, e.RunCount, e.HasDependentRanks = e.Work+result.Work, e.RunCount+result.RunCount, c.hasDependentRanks
	used = c.countUsedVariables()
	mayContinue := func() bool { return err == nil && !e.HasDependentRanks && !used.exceedsCounts(c.variableCounts) }
	switch {
	case c.needsSingleRanks:
		for index := 0; index < len(s.ranks) && mayContinue(); index++ {
			used, err = e.exploreScope(scope{ranks: s.ranks[index : index+1], condition: s.condition, reserved: used})
		}
	case c.cases != nil:
		for index := 0; index < len(c.cases) && mayContinue(); index++ {
			var needed variableCounts
			selected := guard.Guard(c.cases[index])
			needed, err = e.exploreScope(scope{s.ranks, e.Table.And(s.condition, selected), true, e.Table.BuildWindow(selected), s.reserved})
			used = variableCounts{max(used.steps, needed.steps), max(used.losses, needed.losses)}
		}
	default:
		for _, change := range c.changes {
			if s.isCase {
				change.Selector = task.Condition(e.Table.And(s.condition, guard.Guard(change.Selector)))
			}
		}
		e.Leaves, e.Coverage = append(e.Leaves, result.Leaves...), append(e.Coverage, result.Coverage...)
		e.crash.changes, e.crash.losses = append(e.crash.changes, c.changes...), append(e.crash.losses, c.losses...)
		if c.placed != nil {
			e.crash.placed = c.placed
		}
	}
	return used, err
}
