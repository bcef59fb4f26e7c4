package secondcrash

import (
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
)

// Evaluation.solverBudget bounds one query. The budgets of this file bound the sum of the queries of one search.

const (
	// decisionStepsPerRun is the solver steps that each run of the run budget grants to the decision of all leaves: by default
	// about 45 s. searchStepsPerRun, about 6 s, applies to the leaves after a failure, and to each search for causes or rules.
	decisionStepsPerRun, searchStepsPerRun = 30_000, 4000
	// minimumQuerySteps lets a search decide its easy queries after its budget has ended.
	minimumQuerySteps = 200_000
	// marginSteps makes a query that ends at Evaluation.WorkLimit exceed that, and not only reach it.
	marginSteps = 2_000_000
	// causeBudgetReason is the task.LimitError.Reason of an assertion that fails, and may do so for further causes.
	causeBudgetReason = "the search for further causes of a failure has ended (run budget)"
)

func (e *Evaluation) computeStepLimit(stepsPerRun int64) int64 {
	return e.Table.GetSolverStepCount() + stepsPerRun*min(max(e.runBudget, explore.DefaultRunBudget), 1<<32)
}

func (e *Evaluation) startSearch(stepsPerRun int64) { e.stepLimit = e.computeStepLimit(stepsPerRun) }

func (e *Evaluation) shortenSearch(stepsPerRun int64) {
	e.stepLimit = min(e.stepLimit, e.computeStepLimit(stepsPerRun))
}

func (e *Evaluation) getRemainingSteps() int64 {
	remaining := e.stepLimit - e.Table.GetSolverStepCount()
	if e.WorkLimit > 0 {
		return min(remaining, (e.WorkLimit-e.MeasureWork())/solverStepWork+marginSteps)
	}
	return remaining
}

// getStepBudget returns the stepBudget of the next query of the current search.
func (e *Evaluation) getStepBudget() int {
	return guard.GetStepBudget(max(minimumQuerySteps, e.getRemainingSteps()))
}

// ExceedsWorkLimit reports whether WorkLimit may have ended a search.
func (e *Evaluation) ExceedsWorkLimit() bool { return e.WorkLimit > 0 && e.MeasureWork() > e.WorkLimit }
