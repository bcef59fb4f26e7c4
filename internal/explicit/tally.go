package explicit

import (
	"cmp"
	"context"
	"iter"
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// tally turns the verdicts of one unit into its summary.
type tally struct {
	*Evaluator
	scratchDirectory string
	secondCrashes    SecondCrashes
	// explanations is sorted by finding ID. The finding of each has been confirmed.
	explanations []*explanation
	summary      report.Summary
	// observeState, if not nil, receives each state that is counted.
	observeState func(JudgedState)
}

func newCount(value int64) report.Count { return report.NewCount(big.NewInt(value)) }

// findExplanation returns the first explanation that covers a failed state, or nil.
func (t *tally) findExplanation(state persistence.Set, failure *task.Failure) *explanation {
	for _, x := range t.explanations {
		if x.coversState(t.closures, state, failure) {
			return x
		}
	}
	return nil
}

// explainFailures finds explanations for the failed states, and returns the number of leading
// states that need no more. It stops early once it has judged a unit's worth of further images.
func (t *tally) explainFailures(ctx context.Context, verdicts iter.Seq2[persistence.Set, StateResult]) (int64, error) {
	imageLimit := len(t.images) + int(t.limits.imageCount)
	var stateCount int64
	for state, verdict := range verdicts {
		if verdict.Failure != nil && t.findExplanation(state, verdict.Failure) == nil {
			if len(t.images) > imageLimit {
				break
			}
			if err := t.explainFailure(ctx, state, verdict); err != nil {
				return 0, err
			}
		}
		stateCount++
	}
	return stateCount, nil
}

func (t *tally) explainFailure(ctx context.Context, state persistence.Set, verdict StateResult) error {
	witness, cause, err := t.shrinkFailure(ctx, verdict)
	if err != nil {
		return err
	}
	x := t.generalizeCause(state, verdict.Failure, witness, cause)
	x.FindingID = t.selectFindingID(x)
	index, isConfirmed := slices.BinarySearchFunc(t.explanations, x, func(a, b *explanation) int { return cmp.Compare(a.FindingID, b.FindingID) })
	if !isConfirmed {
		confirmed, err := t.confirmFinding(ctx, verdict.Failure, witness, cause, t.scratchDirectory)
		if err != nil {
			return err
		}
		if len(t.secondCrashes.Assumptions) > 0 {
			confirmed.Assumptions = t.secondCrashes.Assumptions
		}
		t.summary.Merge(report.Summary{Findings: report.Findings{confirmed}})
	}
	t.explanations = slices.Insert(t.explanations, index, x)
	return nil
}

// selectFindingID returns the ID of the confirmed finding that the cause of added belongs to, or else its own.
func (t *tally) selectFindingID(added *explanation) string {
	candidates := []finding.Candidate{{ID: added.FindingID, Layer: added.Layer, Cause: added.Cause}}
	for _, x := range t.explanations {
		candidates = append(candidates, finding.Candidate{ID: x.FindingID, Layer: x.Layer, Cause: x.Cause, IsReported: true})
	}
	return finding.GroupCandidates(t.graph, candidates)[added.FindingID]
}

// countVerdicts adds the first stateCount verdicts to the summary.
func (t *tally) countVerdicts(verdicts iter.Seq2[persistence.Set, StateResult], stateCount int64) {
	type findingFile struct {
		explanation   *explanation
		file          string
		isFileCertain bool
	}
	var passedCount int64
	failures := map[findingFile]task.Failure{}
	failedCounts, limitCounts := map[findingFile]int64{}, map[task.LimitError]int64{}
	for state, verdict := range verdicts {
		if stateCount--; stateCount < 0 {
			break
		}
		verdict.Limit = cmp.Or(verdict.Limit, t.secondCrashes.Limit)
		judged := JudgedState{State: state, Limit: verdict.Limit, evaluator: t.Evaluator, verdict: verdict}
		switch witness := t.findRestartWitness(state); {
		case verdict.Failure != nil:
			key := findingFile{t.findExplanation(state, verdict.Failure), verdict.Failure.File, finding.IsFileCertain(*verdict.Failure)}
			judged.FindingID, failures[key] = key.explanation.FindingID, *verdict.Failure
			failedCounts[key]++
		case witness != nil:
			judged.FindingID, judged.restartCrash = witness.FindingID, witness.Crash
			partial := report.Finding{ID: witness.FindingID, FailedStates: newCount(1)}
			t.summary.Merge(report.Summary{States: report.States{Failed: partial.FailedStates}, Findings: report.Findings{partial}})
		case verdict.Limit != nil:
			limitCounts[*verdict.Limit]++
		default:
			passedCount++
		}
		if t.observeState != nil {
			t.observeState(judged)
		}
	}
	t.summary.Merge(report.Summary{States: report.States{Passed: newCount(passedCount)}})
	for key, failedCount := range failedCounts {
		partial := report.Finding{ID: key.explanation.FindingID, FailedStates: newCount(failedCount)}
		examples := []finding.Example{{Cause: key.explanation.Cause}}
		partial.Files = finding.SelectFiles(t.graph, examples, []task.Failure{failures[key]}, t.persistNodes)
		t.summary.Merge(report.Summary{States: report.States{Failed: partial.FailedStates}, Findings: report.Findings{partial}})
	}
	for limit, limitCount := range limitCounts {
		t.summary.Merge(summarizeUnexplorable(limit, newCount(limitCount)))
	}
}

func summarizeUnexplorable(limit task.LimitError, stateCount report.Count) report.Summary {
	return report.Summary{
		States:       report.States{Unexplorable: stateCount},
		Unexplorable: []report.Unexplorable{{Reason: limit.Reason, Source: limit.Source, States: stateCount}},
	}
}
