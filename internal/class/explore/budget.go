package explore

import (
	"cmp"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/guard"
)

const (
	// DefaultRunBudget is the number of runs after which a task gives up the read that branches most.
	DefaultRunBudget = 1 << 15
	// workPerRun is the number of disk calls and pages that the run budget grants per run.
	workPerRun = 16
	pageSize   = 4096
	// maximumBudgetShift limits how far the budget of a source line shrinks.
	maximumBudgetShift = 8
	// maximumExhaustions is how often a function may exhaust its budget before all its remaining paths are given up.
	maximumExhaustions = 8
)

// runBudgetReason is the task.LimitError.Reason of the paths that a budget gives up.
const runBudgetReason = "one task has too many distinct results (run budget)"

// IsOverBudget reports whether leaf holds paths that the run budget has given up.
func IsOverBudget(leaf ExportedLeaf) bool {
	return leaf.Limit != nil && leaf.Limit.Reason == runBudgetReason
}

// budget limits each exploration of a function. A source line that exhausts it gets a quarter as
// much the next time, so that one checksum in thousands of tasks does not cost thousands of budgets.
type budget struct {
	runCount int64
	shifts   map[string]int
	// exhaustionCount is how often paths have been given up.
	exhaustionCount int
}

func newBudget(runCount int64) budget {
	return budget{runCount: cmp.Or(runCount, DefaultRunBudget), shifts: map[string]int{}}
}

// spending is what the exploration of one function has used since it last exhausted the budget.
type spending struct {
	runCount, work  int64
	exhaustionCount int
	// sourceDepth is the current run's depth when its source last changed, and widest is the span
	// of that run with the most branches so far.
	sourceDepth int
	widest      sourceSpan
	// dominant is the widest span of all the runs that have been charged.
	dominant sourceSpan
}

// sourceSpan is a sequence of decisions that one source line made, starting at depth.
type sourceSpan struct {
	source             string
	depth, branchCount int
}

// endSourceSpan precedes a change of the source line, and follows a run.
func (x *explorer) endSourceSpan() {
	s := &x.scope
	if count := x.engine.CountBranches(s.sourceDepth); count > s.widest.branchCount {
		s.widest = sourceSpan{s.source, s.sourceDepth, count}
	}
	s.sourceDepth = x.engine.GetDepth()
}

func (x *explorer) SetSource(source string) {
	if source != x.scope.source {
		x.endSourceSpan()
		x.scope.source = source
	}
}

// chargeRun charges the finished run. If that exhausts the budget, it gives up the remaining
// results of the line that branched most, and returns their guard. The paths that leave this one
// before that line, such as the one where the file does not exist, are still explored.
func (x *explorer) chargeRun() guard.Guard {
	s := &x.scope
	s.runCount++
	spent := max(s.runCount, s.work/workPerRun)
	if spent < x.budget.runCount>>maximumBudgetShift {
		return guard.False
	}
	x.endSourceSpan()
	shift := x.budget.shifts[s.widest.source]
	if s.widest.branchCount > s.dominant.branchCount {
		s.dominant = s.widest
	}
	limit := x.budget.runCount >> shift
	if s.widest.source != s.dominant.source {
		limit *= 2 // Another line has spent the budget, and may just have finished within it.
	}
	if spent < limit {
		return guard.False
	}
	s.runCount, s.work, s.dominant = 0, 0, sourceSpan{}
	depth := s.widest.depth
	if s.exhaustionCount++; s.exhaustionCount >= maximumExhaustions {
		depth = 0
	}
	remaining := guard.False
	if s.kind == taskrules.Task { // The results of a query must not overlap.
		remaining = x.engine.RewindPaths(s.widest.depth)
	}
	remaining = x.table.Union(remaining, x.engine.AbandonPaths(depth))
	if remaining != guard.False {
		x.budget.shifts[s.widest.source] = min(shift+2, maximumBudgetShift)
		x.budget.exhaustionCount++
	}
	return remaining
}
