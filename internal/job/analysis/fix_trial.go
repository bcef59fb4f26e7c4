package analysis

import (
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/repair"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// A trial is the job of a changed script, nested in the job of the original. The trials of one round run concurrently.
const (
	// roundJoinKind receives the output of each trial. The argument is the hash of a fixSearch.
	roundJoinKind job.Kind[digest.Hash] = "fix-round"
	// trialRecordKind records the changed script, and starts its job.
	trialRecordKind job.Kind[repair.Request] = "fix-record"
	// trialUnitKind wraps a unit of the nested job.
	trialUnitKind job.Kind[trialUnit] = "fix-trial"
	// trialJoinKind receives its result. The argument is the hash of a trialState.
	trialJoinKind job.Kind[digest.Hash] = "fix-join"
	// version3StepKind is a unit of a trial that an upgrade has interrupted. Its join starts the trial again.
	version3StepKind job.Kind[struct{}] = "fix-step"
)

// trialState is a trial in progress.
type trialState struct {
	repair.Request
	Trace digest.Hash
	// Search is set only by a unit of version 3.
	Search fixSearch
}

type trialUnit struct {
	Trace   digest.Hash
	Payload []byte
}

func (t trialUnit) wrapUnit(unit job.Unit) job.Unit {
	return trialUnitKind.WrapUnit(unit, trialUnit{t.Trace, unit.Payload}, t.Trace)
}

func (u *fixUnit) startTrial(request repair.Request, _ job.Unit) (job.Result, error) {
	rejected := &repair.Trial{Request: request, IsRejected: true}
	hash, err := u.recordScript(request)
	if isTargetError(err) {
		// A target of an earlier release, or one without an in-process recorder, rejects the unchanged script too.
		if _, err = u.recordScript(repair.Request{HasOneExecution: true}); isTargetError(err) {
			return u.storeTrial(nil)
		} else if err == nil {
			return u.storeTrial(rejected)
		}
	}
	if err != nil {
		return job.Result{}, err
	}
	changed, err := u.readExecution(hash, 0)
	if err != nil {
		return job.Result{}, err
	}
	if !repair.HaveSameEffects(u.original, changed) {
		return u.storeTrial(rejected)
	}
	return u.scheduleTrial(trialState{Request: request, Trace: hash})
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
	switch err := u.readRecord(stateHash, &state); {
	case err != nil:
		return job.Result{}, err
	case unit.Nested == nil:
		return u.startRound(state.Search)
	}
	summary := unit.Nested.Summary
	defects, err := u.diagnoseFindings(summary.Findings, state.Trace, state.Insertions)
	if err != nil {
		return job.Result{}, err
	}
	u.statistics.FixTrialCount++
	return u.storeTrial(&repair.Trial{
		Request:    state.Request,
		IsRejected: unit.Nested.GetFinalError() != "",
		IsPartial:  slices.ContainsFunc(summary.Unexplorable, report.Unexplorable.MayHideFindings),
		Defects:    defects,
		LacksMarks: summary.Coverage.HasKind(report.UnmarkedLabels) &&
			!slices.ContainsFunc(u.original.Calls, func(call trace.Call) bool { return call.Name == "mark" }),
	})
}

// storeTrial passes trial to the join of its round. It is nil if the target cannot record any script.
func (u *fixUnit) storeTrial(trial *repair.Trial) (job.Result, error) {
	hash, err := u.environment.PutBlob(u.ctx, codec.MustMarshal(trial))
	return job.Result{Outputs: []digest.Hash{hash}}, err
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
