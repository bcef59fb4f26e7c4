package analysis

import (
	"cmp"
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/job/repair"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// A trial is the job of a changed script, nested in the job of the original. The trials of one round run concurrently.
const (
	// roundJoinKind receives the output of each trial. The argument is the hash of a fixSearch.
	roundJoinKind job.Kind[digest.Hash] = "fix-round"
	// trialRecordKind records the changed script, beside the search of its schedules.
	trialRecordKind job.Kind[repair.Request] = "fix-record"
	// trialUnitKind wraps any other unit of the nested job.
	trialUnitKind job.Kind[trialUnit] = "fix-trial"
	// trialJoinKind receives its result.
	trialJoinKind job.Kind[repair.Request] = "fix-result"
)

func newTrialSubtree(request repair.Request) job.Subtree {
	join := trialJoinKind.NewUnit(request)
	join.Nested = &job.NestedJob{}
	search := trialUnit{TestsOnlyApplication: request.TestsOnlyApplication}.wrapUnit(selectionArguments{Trial: &request}.newUnit(0))
	return job.Subtree{Children: []job.Unit{trialRecordKind.NewUnit(request), search}, Join: &join}
}

// applyTrial returns the workload of request. source is the script of original.
func applyTrial(original sdktrace.Workload, source *sourcetext.Script, request repair.Request) sdktrace.Workload {
	changed := original
	changed.Files = source.ApplyInsertions(request.Insertions)
	changed.TestsOnlyApplication = request.TestsOnlyApplication
	if request.HasOneExecution {
		changed.ExecutionLimit = 1
	}
	return changed
}

type trialUnit struct {
	// Trace is zero in a unit of selectionKind that starts with its trial, and in the descendants of that.
	Trace   digest.Hash
	Payload []byte
	// TestsOnlyApplication is that of the trial's repair.Request.
	TestsOnlyApplication bool
}

func (t trialUnit) wrapUnit(unit job.Unit) job.Unit {
	return trialUnitKind.WrapUnit(unit, trialUnit{t.Trace, unit.Payload, t.TestsOnlyApplication}, t.Trace)
}

// recordTrial is recording.RecordDeferredTrace for the job's workload with the changes of request.
func (u *fixUnit) recordTrial(request repair.Request) (job.Result, recording.StoredTrace, error) {
	workload := applyTrial(u.original.Workload, u.source, request)
	result, stored, err := recording.RecordDeferredTrace(u.ctx, u.spec, u.environment, workload, u.original.Servers)
	u.statistics.CPUSeconds += result.Summary.Statistics.CPUSeconds
	result.Summary.Statistics = report.Statistics{}
	return result, stored, err
}

// startTrial rejects a trial with the Error of its result.
func (u *fixUnit) startTrial(request repair.Request, _ job.Unit) (job.Result, error) {
	result, stored, err := u.recordTrial(request)
	if isTargetError(err) {
		result.SetError(err)
		// A target without an in-process recorder rejects the unchanged script too.
		if _, _, err = u.recordTrial(repair.Request{HasOneExecution: true}); isTargetError(err) {
			result.Summary.AddCoverage(report.CoverageEntry{Kind: untestedFixes})
			return result, nil
		}
	}
	if err != nil || result.Error != "" {
		return result, err
	}
	tracePath, err := u.environment.GetBlobPath(u.ctx, stored.Hash)
	if err != nil {
		return result, err
	}
	// A sync has no side effect in the script, so it can only select another of the schedules.
	if slices.ContainsFunc(request.Insertions, sourcetext.Insertion.IsBarrier) {
		if isUnchanged, err := u.compareEffects(tracePath); err != nil {
			return result, err
		} else if !isUnchanged {
			return job.Result{Error: "the insertions change what the script writes"}, nil
		}
	}
	result.Children = listExecutionUnits(stored.Hash, stored.ExecutionCount)
	if !request.HasOneExecution {
		races := selectionArguments{Trace: stored.Hash, JudgesOnlyRaces: true}.listPlanUnits(stored)
		result.Children = append(result.Children, races...)
	}
	return result.WrapUnits(trialUnit{Trace: stored.Hash, TestsOnlyApplication: request.TestsOnlyApplication}.wrapUnit), nil
}

// compareEffects is repair.HaveSameEffects for the first execution at changedPath.
func (u *fixUnit) compareEffects(changedPath string) (isUnchanged bool, err error) {
	originalPath, err := u.environment.GetBlobPath(u.ctx, u.spec.Trace)
	if err != nil {
		return false, err
	}
	original, err := trace.ReadExecutionWithData(originalPath, 0)
	if err != nil {
		return false, err
	}
	changed, err := trace.ReadExecutionWithData(changedPath, 0)
	return err == nil && repair.HaveSameEffects(original, changed), err
}

func executeTrialUnit(
	ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment, trial trialUnit,
) (job.Result, error) {
	if spec.Options.Engine == ExplicitEngine {
		spec.Options.RunBudget = 0 // The report of an explicit job does not depend on this option.
	}
	// The default engine evaluates all states, which the explicit engine does only for a small trace.
	spec.Trace, spec.Options.Engine, spec.Options.SkipCounting = cmp.Or(trial.Trace, spec.Trace), "", true
	spec.Options.SkipBuiltinScenarios = trial.TestsOnlyApplication
	result, err := dispatchUnit(ctx, spec, unit.Unwrap(trial.Payload, trial.Trace), environment)
	return result.WrapUnits(trial.wrapUnit), err
}

// evaluateTrial converts a finished unit of trialJoinKind. The trial is nil if the target cannot record any script.
func (u *fixUnit) evaluateTrial(join job.Unit) (*repair.Trial, error) {
	summary := join.Nested.Summary
	request, err := trialJoinKind.DecodeArguments(join)
	if err != nil || summary.Coverage.HasKind(untestedFixes) {
		return nil, err
	}
	failure := join.Nested.GetFailure()
	if failure.Code == step.Disagreement { // It discredits the engine or the target, and so the verdicts of the unchanged script.
		return nil, step.NewDisagreement("test of a fix: %s", failure.Message)
	}
	trial := &repair.Trial{
		Request:    request,
		IsRejected: failure.Message != "",
		IsPartial: slices.ContainsFunc(summary.Unexplorable, report.Unexplorable.MayHideFindings) ||
			summary.Coverage.HasKind(report.UnsearchedSchedules),
	}
	if summary.Recording == nil {
		return trial, nil
	}
	u.statistics.FixTrialCount++
	if !trial.IsRejected && summary.Coverage.HasKind(report.UnmarkedLabels) {
		if trial.LacksMarks, err = u.lacksMarks(summary.Recording.Trace); err != nil {
			return nil, err
		}
	}
	trial.Defects, err = u.diagnoseFindings(summary.Findings, summary.Recording.Trace, request.Insertions)
	return trial, err
}

// lacksMarks reports whether no execution of the trace with the given hash has a mark.
func (u *fixUnit) lacksMarks(hash digest.Hash) (bool, error) {
	path, err := u.environment.GetBlobPath(u.ctx, hash)
	if err != nil {
		return false, err
	}
	header, err := trace.ReadHeader(path)
	for index := 0; err == nil && index < header.ExecutionCount; index++ {
		var recorded *trace.Trace
		if recorded, err = u.readExecution(hash, index); err == nil && len(ListMarkedLabels(recorded)) > 0 {
			return false, nil
		}
	}
	return err == nil, err
}

// joinTrial passes the result of evaluateTrial to the join of its round.
func (u *fixUnit) joinTrial(_ repair.Request, unit job.Unit) (job.Result, error) {
	trial, err := u.evaluateTrial(unit)
	if err != nil {
		return job.Result{}, err
	}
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
