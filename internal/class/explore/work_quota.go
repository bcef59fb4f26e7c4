package explore

import "lakemoor.example/crashcut/internal/class/branch"

// The run budget bounds the runs of one function, but neither the work of a run nor the number of functions. The quota bounds
// the work of a whole exploration, so that one which cannot be divided ends before the timeout of its unit.

const (
	// quotaPerRun is the work per run of the run budget. The default budget gives two minutes, and a smaller one no less.
	quotaPerRun Work = 120_000_000_000 / DefaultRunBudget
	// Past the quota, each later phase and the search of few losses get 1/quotaExtensionDivisor of it.
	quotaExtensionDivisor = 16
)

// quotaReason is the task.LimitError.Reason of the paths that remain at the end of the quota.
const quotaReason = "the exploration needs too much work that cannot be divided (run budget)"

// workQuota is the state of the quota. Its zero value imposes none.
type workQuota struct {
	// end is the result of getQuotaWork from which no function starts.
	end, extension Work
	// limitError is nil, or the limit that names the line at which the current phase has reached end.
	limitError *abort
}

// getQuotaWork is getWork without the operands of formulas, whose weight is several times too high for a lazy evaluation.
// A solver step counts twice: on the formulas of an exploration that nears its quota, it takes up to 60 ns.
func (x *explorer) getQuotaWork() Work {
	return x.getWork() - operandWork*x.table.GetOperandCount() + solverStepWork*x.table.GetSolverStepCount()
}

func (x *explorer) startQuota() {
	quota := quotaPerRun * min(max(x.runBudget, DefaultRunBudget), 1<<32)
	x.quota = workQuota{end: x.getQuotaWork() + quota, extension: quota / quotaExtensionDivisor}
}

// extendQuota precedes a phase.
func (x *explorer) extendQuota() {
	if q := &x.quota; q.end > 0 {
		q.end, q.limitError = max(q.end, x.getQuotaWork()+q.extension), nil
	}
}

// exceedsQuota reports whether the work is more than tolerance past the end of the quota.
func (x *explorer) exceedsQuota(tolerance Work) bool {
	return x.quota.end > 0 && x.getQuotaWork() > x.quota.end+tolerance
}

func (x *explorer) getQuotaLimit() abort {
	if x.quota.limitError == nil {
		x.quota.limitError = new(x.newLimit(quotaReason, x.scope.source))
		x.addBudgetLimit(*x.quota.limitError)
	}
	return *x.quota.limitError
}

// skipFunction replaces the exploration of a function past the quota.
func (x *explorer) skipFunction(onError func(runIndex int, path branch.Path, err error)) {
	x.addSearchCoverage(-1, -1)
	onError(0, nil, x.getQuotaLimit())
}

// abandonFunction follows a run that has ended past the quota.
func (x *explorer) abandonFunction() {
	if limitError := x.getQuotaLimit(); x.engine.HasRemainingPaths() {
		x.scope.abandoned = append(x.scope.abandoned, abandonedPaths{x.scope.source, limitError, x.engine.AbandonPaths(0)})
	}
}
