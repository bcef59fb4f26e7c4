package analysis

import (
	"math/big"

	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
)

// auditCounts compares the counts of a tally that has finished in its first unit with an enumeration, if there are few states.
func (u *classUnit) auditCounts(explanation *explain.Explanation, counted job.Result) error {
	states := counted.Summary.States
	if len(counted.Children) > 0 || counted.Join != nil || states.Total.ToInt().Cmp(big.NewInt(audit.EnumerationLimit)) > 0 {
		return nil
	}
	counts := audit.NewSelector(u.graph).CountCategories(explanation.Guards, u.getAuditBudget().Counts)
	if counts == nil {
		return nil
	}
	var failedCount, totalCount int64
	for index, count := range counts {
		if totalCount += count; index < len(explanation.Categories) && explanation.Categories[index].Finding != nil {
			failedCount += count
		}
	}
	// States that exceed the budget of the tally are unexplorable, so the other counts are lower bounds.
	exceeds := func(count report.Count, limit int64) bool { return count.ToInt().Cmp(big.NewInt(limit)) > 0 }
	passedCount := counts[len(counts)-1]
	if states.Total.ToInt().Int64() == totalCount && !exceeds(states.Failed, failedCount) && !exceeds(states.Passed, passedCount) {
		return nil
	}
	return step.NewDisagreement(
		"audit failed: the tally has %v states, %v passed and %v failed, but an enumeration has %d, %d and %d; %s",
		states.Total, states.Passed, states.Failed, totalCount, passedCount, failedCount, engineDefectAdvice)
}
