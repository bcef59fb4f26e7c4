package analysis

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
)

const (
	// enumerationBudgetFactor multiplies audit.Budget.Application if the product covers all states.
	enumerationBudgetFactor = 16
	// probePairCount replays estimate the mean cost of a replay.
	probePairCount = 2
	// imageSizePerCost is the audit.MeasureImage that a replay usually processes per unit of audit.Cost.
	imageSizePerCost = 12
	// suspectPairLimit is the number of disagreements of one request that are replayed as whole images.
	suspectPairLimit = 4
)

// getAuditBudget treats a fix trial as a further execution, because it too runs the same check on the same data.
func (u *classUnit) getAuditBudget() audit.Budget {
	if u.spec.Options.SkipCounting {
		return audit.GetBudget(1 + u.spec.Execution)
	}
	return audit.GetBudget(u.spec.Execution)
}

// auditApplication compares the classes with replays of recovery and the oracles above the file system layer, which take a
// fraction of the time of whole images.
func (a *explanationAudit) auditApplication() error {
	budget := a.getAuditBudget().Application
	if a.replayWithChecker != nil || budget < probePairCount*audit.Cost(audit.MeasureImage(a.graph))/imageSizePerCost {
		return nil
	}
	prediction := a.explanation.GetPrediction()
	probes := slices.Collect(a.selector.SelectWholeImages(probePairCount))
	cost, err := a.compareApplicationPairs(probes)
	if err != nil || cost == 0 {
		return err
	}
	limit := int(budget * audit.Cost(len(probes)) / cost)
	if a.selector.HasAtMostStates(enumerationBudgetFactor * limit) {
		limit *= enumerationBudgetFactor
	} else if limit <= len(probes) {
		return nil
	}
	pairs := slices.Collect(a.selector.SelectPairs(limit, prediction))
	_, err = a.compareApplicationPairs(slices.DeleteFunc(pairs, func(pair persistence.Set) bool {
		return slices.ContainsFunc(probes, func(probe persistence.Set) bool { return slices.Equal(probe, pair) })
	}))
	return err
}

// compareApplicationPairs replays pairs in one request. totalCost is 0 if the target returns no verdicts.
func (a *explanationAudit) compareApplicationPairs(pairs []persistence.Set) (totalCost audit.Cost, err error) {
	if len(pairs) == 0 {
		return 0, nil
	}
	if err := a.startAuditor(); err != nil {
		return 0, err
	}
	result, err := a.auditor.Replay(protocol.ReplayRequest{Set: a.graph.NewSet(), ApplicationPairs: pairs})
	if err != nil {
		return 0, err
	}
	// A pair that fails only in the file system's oracle passes here, so the unexpected failures come first.
	var unexpectedFailures, unexpectedPasses []persistence.Set
	for index, verdict := range result.ApplicationVerdicts[:min(len(pairs), len(result.ApplicationVerdicts))] {
		totalCost += audit.GetPairCost(a.graph) + max(0, verdict.Cost)
		switch fails, isExplored := a.explanation.PredictVerdict(pairs[index]); {
		case isExplored && !fails && verdict.HasLimit:
			unexpectedFailures = append(unexpectedFailures, pairs[index])
		case !isExplored || fails == verdict.HasFailure:
		case verdict.HasFailure:
			unexpectedFailures = append(unexpectedFailures, pairs[index])
		case !verdict.HasLimit:
			unexpectedPasses = append(unexpectedPasses, pairs[index])
		}
	}
	suspects := slices.Concat(unexpectedFailures, unexpectedPasses)
	samples, err := a.replaySamples(suspects[:min(len(suspects), suspectPairLimit)])
	if err != nil {
		return 0, err
	}
	return totalCost, a.compareSamples(samples)
}
