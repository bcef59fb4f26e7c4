package analysis

import (
	"context"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/repair"
	"lakemoor.example/crashcut/internal/result/report"
)

// A trial is the job of a changed script, nested in the job of the original.
const (
	// trialUnitKind wraps a unit of the nested job.
	trialUnitKind job.Kind[trialUnit] = "fix-trial"
	// trialJoinKind receives its result. The argument is the hash of a trialState.
	trialJoinKind job.Kind[digest.Hash] = "fix-join"
	// version3StepKind is a unit of a trial that an upgrade has interrupted. Its join starts the trial again.
	version3StepKind job.Kind[struct{}] = "fix-step"
)

// trialState is the search while it waits for the trial of Insertions.
type trialState struct {
	Search     fixSearch
	Insertions repair.Change
	Trace      digest.Hash
}

type trialUnit struct {
	Trace   digest.Hash
	Payload []byte
}

func (t trialUnit) wrapUnit(unit job.Unit) job.Unit {
	return trialUnitKind.WrapUnit(unit, trialUnit{t.Trace, unit.Payload}, t.Trace)
}

// scheduleTrial returns the result that starts the nested job of state.
func (u *fixUnit) scheduleTrial(state trialState) (job.Result, error) {
	stateHash, err := u.environment.PutBlob(u.ctx, codec.MustMarshal(state))
	join := trialJoinKind.NewUnit(stateHash, stateHash, state.Trace)
	join.Nested = &job.NestedJob{}
	return job.Result{Children: []job.Unit{trialUnit{Trace: state.Trace}.wrapUnit(job.Unit{})}, Join: &join}, err
}

func executeTrialUnit(ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment, trial trialUnit) (job.Result, error) {
	if spec.Options.Engine == ExplicitEngine {
		spec.Options.RunBudget = 0 // The report of an explicit job does not depend on this option.
	}
	// The default engine evaluates all states, which the explicit engine does only for a small trace.
	spec.Trace, spec.Options.Engine, spec.Options.SkipCounting = trial.Trace, "", true
	result, err := dispatchUnit(ctx, spec, unit.Unwrap(trial.Payload, trial.Trace), environment)
	return result.WrapUnits(trial.wrapUnit), err
}

func skipUnit(context.Context, job.Spec, job.Unit, job.Environment) (job.Result, error) {
	return job.Result{}, nil
}

func (u *fixUnit) joinTrial(stateHash digest.Hash, unit job.Unit) (job.Result, error) {
	var state trialState
	encoded, err := job.ReadBlob(u.ctx, u.environment, stateHash)
	if err == nil {
		err = codec.Unmarshal(encoded, &state)
	}
	switch {
	case err != nil:
		return job.Result{}, err
	case unit.Nested == nil:
		return u.startNextTrial(state.Search)
	}
	return u.finishTrial(state, *unit.Nested)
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
