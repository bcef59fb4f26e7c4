package explain

import (
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
)

// projectionStepBudget bounds all projections of one explanation to about half a minute. It is a variable so that a test can lower it.
var projectionStepBudget int64 = 1 << 32

// projector projects classes onto states. Each gets half of the remaining budget.
type projector struct {
	table              *guard.Table
	remainingStepCount int64
	// uncounted has a superset of the states of each failure that has exceeded its budget.
	uncounted []guard.Guard
}

// projectClass returns the states of class if isExact, and otherwise a superset.
func (p *projector) projectClass(class guard.Guard) (states guard.Guard, isExact bool) {
	stepBudget := p.remainingStepCount / 2
	states, stepCount := p.table.ProjectWithinBudget(class, stepBudget)
	p.remainingStepCount -= min(stepCount, stepBudget)
	return states, stepCount <= stepBudget
}

// projectFailure returns the states of class, or past the budget only that of witness.
func (p *projector) projectFailure(class guard.Guard, witness persistence.Set) guard.Guard {
	states, isExact := p.projectClass(class)
	if isExact {
		return states
	}
	p.uncounted = append(p.uncounted, states)
	return p.table.ProjectOntoStates(p.table.NewSingleton(witness))
}

// isUncounted reports whether c has the states of projector.uncounted.
func (c Category) isUncounted() bool {
	return c.Limit != nil && c.Limit.Reason == report.TallyBudgetReason
}
