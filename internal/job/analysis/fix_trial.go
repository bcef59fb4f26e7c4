package analysis

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/repair"
	"lakemoor.example/crashcut/internal/result/report"
)

// A trial is the job of a changed script, nested in the job of the original. It runs in rounds: each of its
// pending units runs in a unit of trialStepKind, and then one of trialJoinKind applies their results.
const (
	trialStepKind job.Kind[trialStep] = "fix-step"
	// The argument is the hash of a trialState.
	trialJoinKind job.Kind[digest.Hash] = "fix-join"
)

// stepOutputHeader precedes the encoding of a stepOutput, and tells it from the blobs that its result names.
const stepOutputHeader = "crashcut-fix-step\n"

// trialState is the nested job between two rounds.
type trialState struct {
	Search     fixSearch
	Insertions repair.Change
	Trace      digest.Hash
	Summary    report.Summary
	// Join is the waiting unit of the nested job, and StepCount the number of units in the round.
	Join      *job.Unit
	StepCount int
}

// trialStep is the unit with the given index in its round.
type trialStep struct {
	Trace digest.Hash
	Index int
	Unit  job.Unit
}

type stepOutput struct {
	Index  int
	Result job.Result
}

// scheduleUnits returns the result that starts the next round.
func (u *fixUnit) scheduleUnits(state trialState, pending []job.Unit) (result job.Result, err error) {
	state.StepCount = len(pending)
	stateHash, err := u.environment.PutBlob(u.ctx, codec.MustMarshal(state))
	blobs := []digest.Hash{stateHash, state.Trace}
	for _, join := range state.Join.ListJoins() {
		blobs = append(blobs, join.Blobs...)
	}
	result.Join = new(trialJoinKind.NewUnit(stateHash, blobs...))
	for index, unit := range pending {
		step := trialStep{state.Trace, index, unit}
		result.Children = append(result.Children, trialStepKind.NewUnit(step, append(slices.Clip(unit.Blobs), state.Trace)...))
	}
	return result, err
}

func executeTrialStep(ctx context.Context, spec job.Spec, _ job.Unit, environment job.Environment, step trialStep) (job.Result, error) {
	if spec.Options.Engine == ExplicitEngine {
		spec.Options.RunBudget = 0 // The report of an explicit job does not depend on this option.
	}
	// The default engine evaluates all states, which the explicit engine does only for a small trace.
	spec.Trace, spec.Options.Engine, spec.Options.SkipCounting = step.Trace, "", true
	nested, err := dispatchUnit(ctx, spec, step.Unit, environment)
	if err != nil {
		return job.Result{}, err
	}
	var result job.Result
	result.Summary.Statistics, nested.Summary.Statistics = nested.Summary.Statistics, report.Statistics{}
	hash, err := environment.PutBlob(ctx, append([]byte(stepOutputHeader), codec.MustMarshal(stepOutput{step.Index, nested})...))
	result.Outputs = append(nested.ListBlobs(), hash)
	return result, err
}

func (u *fixUnit) joinRound(stateHash digest.Hash, unit job.Unit) (job.Result, error) {
	var state trialState
	encoded, err := job.ReadBlob(u.ctx, u.environment, stateHash)
	if err == nil {
		err = codec.Unmarshal(encoded, &state)
	}
	if err != nil {
		return job.Result{}, err
	}
	outputs := slices.DeleteFunc(slices.Clone(unit.Blobs), func(hash digest.Hash) bool { return hash == state.Trace })
	results, err := u.readStepResults(outputs, state.StepCount)
	if err != nil {
		return job.Result{}, err
	}
	var pending []job.Unit
	for index := range state.StepCount {
		transition := job.ApplyResult(&state.Summary, state.Join, results[index], len(pending)+state.StepCount-index-1)
		if transition.Status.IsFinal() {
			return u.finishTrial(state, transition.Status)
		}
		pending, state.Join = append(pending, transition.Added...), transition.Join
	}
	return u.scheduleUnits(state, pending)
}

// readStepResults returns the results among blobs, by index.
func (u *fixUnit) readStepResults(blobs []digest.Hash, stepCount int) (map[int]job.Result, error) {
	results := map[int]job.Result{}
	for _, hash := range blobs {
		content, err := job.ReadBlob(u.ctx, u.environment, hash)
		if err != nil {
			return nil, err
		}
		if encoded, isOutput := bytes.CutPrefix(content, []byte(stepOutputHeader)); isOutput {
			var output stepOutput
			if err := codec.Unmarshal(encoded, &output); err != nil {
				return nil, fmt.Errorf("decode the result in blob %s: %w", hash, err)
			}
			results[output.Index] = output.Result
		}
	}
	if len(results) != stepCount {
		return nil, fmt.Errorf("the test of a fix has %d results, expected %d", len(results), stepCount)
	}
	return results, nil
}

// summarizeLimits is the last result of a job with job.Options.SkipCounting.
func summarizeLimits(explanation *explain.Explanation) (result job.Result) {
	for _, category := range explanation.Categories {
		if limit := category.Limit; limit != nil {
			result.Summary.Unexplorable = append(result.Summary.Unexplorable, report.Unexplorable{Reason: limit.Reason, Source: limit.Source})
		}
	}
	return result
}
