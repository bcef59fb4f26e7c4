package judge

import (
	"errors"
	"slices"
	"sync"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/confirm"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// pairWorkFactor is the typical work of the pairs of crashes, relative to that of the first crashes.
const pairWorkFactor = 8

func isRestart(phase task.Phase) bool { return phase.Layer == task.Application && phase.AllowsWrites }

// qualifyAssertion returns assertion for the crashes of item.
func (item Item) qualifyAssertion(assertion confirm.Assertion) confirm.Assertion {
	assertion.IsSecondCrash = item.IsSecondCrash
	assertion.IsJobKill = item.IsJobKill
	return assertion
}

// addSecondCrashItems adds two items per group of ranks, for the first crashes outside suspects.
func (e *evaluation) addSecondCrashItems(g *graph.Graph, suspects []confirm.Suspect) {
	var failing []guard.Guard
	for _, suspect := range suspects {
		failing = append(failing, suspect.Guards...)
	}
	passing := g.Table.Or(failing...).Not()
	groups, work := secondcrash.ListIndependentGroups(e.class.Trace, g.Table, func() task.Program {
		phases, _ := e.buildPhases(g)
		return task.Program{Oracle: phases}
	}, passing, e.getRunBudget())
	if len(groups) > 1 { // Each group that needs the guarantees would verify them.
		e.getGuarantees(true)
	}
	item := e.item
	item.IsKnownClass, item.IsSecondCrash = true, true
	if len(groups) > 1 {
		item.ExpectedWork = pairWorkFactor * e.EvaluationWork / explore.Work(len(groups))
	}
	e.EvaluationWork += work
	item.PassingCrashes = codec.MustMarshal(g.Table.Export([]guard.Guard{passing}))
	for _, item.IsJobKill = range []bool{false, true} {
		for index, ranks := range groups {
			item.Ranks = ranks
			item.DefersConfirmation = index > 0 || item.IsJobKill
			e.Items = append(e.Items, item)
		}
	}
}

func (e *evaluation) evaluateSecondCrashes(options explore.Options) error {
	var passing guard.Exported
	if err := codec.Unmarshal(e.item.PassingCrashes, &passing); err != nil {
		return err
	}
	if e.item.Latent != nil || e.item.FailingAssertions != nil {
		options.WorkBudget = 0
	}
	evaluatePairs := secondcrash.EvaluateContract
	if e.item.IsJobKill {
		evaluatePairs = secondcrash.EvaluateJobKills
	}
	pairs, err := evaluatePairs(e.class.Trace, e.class.Edges, func(g *graph.Graph) []task.Phase {
		phases, _ := e.buildPhases(g)
		return phases
	}, passing, e.item.Cases, options)
	if err == nil {
		e.EvaluationWork += pairs.MeasureWork()
	}
	switch {
	case errors.Is(err, secondcrash.ErrAudit):
		return err
	case err != nil:
		e.addLimit(task.LimitError{Reason: err.Error()})
		return nil
	case pairs.HasDependentRanks:
		e.Items = []Item{e.item}
		e.Items[0].Ranks, e.Items[0].Cases, e.Items[0].DefersConfirmation = nil, nil, false
		return nil
	case e.item.Latent != nil:
		e.explainLatentPairs(pairs)
		return nil
	case e.needsGuarantees(pairs.Table, pairs.Leaves):
		return e.evaluateWithGuarantees()
	}
	suspects := e.addResult(pairs.Graph, explore.Result{Leaves: pairs.Leaves})
	for index, deferred := range pairs.DeferredCases {
		part := e.item
		part.DefersConfirmation = part.DefersConfirmation || index > 0
		part.Ranks, part.Cases, part.ExpectedWork = deferred.Ranks, &deferred, options.WorkBudget
		e.Items = append(e.Items, part)
	}
	confirmation := e.item
	for index := range suspects {
		suspects[index].Assertion = e.item.qualifyAssertion(suspects[index].Assertion)
		suspects[index].Pairs = pairs
		confirmation.FailingAssertions = append(confirmation.FailingAssertions, suspects[index].Assertion)
	}
	if e.item.IsJobKill && len(suspects) > 0 && e.requireWriteBack(suspects) {
		return nil
	}
	if confirmation.DefersConfirmation = false; e.item.DefersConfirmation && len(suspects) > 0 {
		e.Items = append(e.Items, confirmation)
		return nil
	}
	decidedWork := pairs.MeasureWork()
	e.addSamples(pairs, suspects)
	e.EvaluationWork += pairs.MeasureWork() - decidedWork
	return e.resolveSuspects(pairs.Graph, suspects)
}

// requireWriteBack reports whether the job has a finding without a kill of the job alone, whose cause usually breaks suspects too.
// They are then not confirmed, and that finding needs the rule that excludes them.
func (e *evaluation) requireWriteBack(suspects []confirm.Suspect) bool {
	known := e.getKnowledge()
	index := slices.IndexFunc(known.Findings, func(found report.Finding) bool { return !getAssertion(found).IsJobKill })
	hasOtherCause := slices.ContainsFunc(known.Causes, func(cause confirm.Cause) bool { return !cause.Assertion.IsJobKill })
	if index >= 0 {
		added := report.Contribution{FindingID: known.Findings[index].ID, Assumptions: []string{assumption.WriteBackRule}}
		e.Contributions = append(e.Contributions, added)
	} else if !hasOtherCause || !e.isFixTrial() {
		return false
	}
	for _, suspect := range suspects {
		if cause := (confirm.Cause{Assertion: suspect.Assertion}); !slices.Contains(known.Causes, cause) {
			known.Causes = append(known.Causes, cause)
		}
	}
	return true
}

// needsNoJobKills reports whether the failures of further kills of the job alone would add no finding and no rule.
func (k Knowledge) needsNoJobKills(isFixTrial bool) bool {
	causeCounts := map[bool]int{}
	for _, cause := range k.Causes {
		causeCounts[cause.Assertion.IsJobKill]++
	}
	return causeCounts[false] > 0 && (causeCounts[true] > 0 || isFixTrial || k.rejectsAllRules())
}

// addSamples gives each suspect whose assertion is not yet known to fail one pair per cause.
func (e *evaluation) addSamples(pairs *secondcrash.Evaluation, suspects []confirm.Suspect) {
	listCandidates := sync.OnceValues(pairs.ListCandidates)
	for index, suspect := range suspects {
		if slices.Contains(e.ListCauses(), confirm.Cause{Assertion: suspect.Assertion}) {
			continue
		}
		candidates, _ := listCandidates()
		for _, candidate := range candidates {
			if pairs.Table.Evaluate(pairs.Table.Or(suspect.Guards...), candidate.Pair) {
				sample := guard.Cube{In: slices.Collect(candidate.Pair.GetNodes())}
				suspects[index].Samples = append(suspects[index].Samples, sample)
			}
		}
	}
}
