package analysis

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/repair"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
)

// maximumWrittenBytes keeps a recording in one process, which holds six copies of the data, within a worker's default memory limit.
const maximumWrittenBytes = 272 << 20

// untestedFixes is the coverage entry of a workload beyond maximumWrittenBytes.
const untestedFixes report.CoverageKind = "untested_fixes"

// fixSearch is what the units that test the fixes of one job pass on.
type fixSearch struct {
	// Untested holds the advice that each pending finding was reported with, by ID.
	Untested map[string]report.Advice
	// Trials starts with that of the unchanged script.
	Trials []repair.Trial
	// NeedsStorageExecutions is whether a finding occurs only in a further execution or a scenario, and the contract graphs
	// lack it. The trials then judge those for the file system's layer too.
	NeedsStorageExecutions bool
}

// fixUnit is one execution of a unit that advances a fixSearch.
type fixUnit struct {
	ctx         context.Context
	spec        job.Spec
	environment job.Environment
	// original is the first execution of the job, and source its script.
	original *trace.Trace
	source   *sourcetext.Script
	// earlyTrials are those of startEarlyTrials, while the findings of the unchanged script are diagnosed.
	earlyTrials []repair.Trial
	statistics  report.Statistics
}

// markPendingFixes makes the job start a unit of job.FixKind, if a fix of one of findings can be tested.
func markPendingFixes(spec job.Spec, findings report.Findings) {
	for index, found := range findings {
		findings[index].IsFixPending = !spec.Options.SkipFixTests && !spec.Target.IsZero() && !spec.HasChecker &&
			found.Workload == nil && repair.IsRepairable(found)
	}
}

// startEarlyTrials returns the first round of trials for the unconfirmed findings of the first execution. These are nearly
// always all findings of the job, so the unit of job.FixKind then finds the trials that it needs among its inputs.
func (u *classUnit) startEarlyTrials(findings report.Findings) (trials []job.Subtree) {
	markPendingFixes(u.spec, findings)
	search := newFixSearch(findings, u.graph.Trace)
	if len(search.Untested) == 0 || u.spec.Execution > 0 || u.spec.Options.SkipCounting || u.spec.Options.Suite != "" {
		return nil
	}
	recorded, source := u.graph.Trace, sourcetext.ParseWorkload(u.graph.Trace.Workload)
	if !sourcetext.IsRecordingOfRun(recorded) || countWrittenBytes(recorded) > maximumWrittenBytes {
		return nil
	}
	for _, found := range findings {
		search.Trials[0].Defects = append(search.Trials[0].Defects, repair.DiagnoseFinding(found, recorded, source, nil))
	}
	_, trials = search.planRound()
	for _, trial := range trials {
		trial.Join.IsFixInput = true
	}
	return trials
}

// newFixSearch returns a search whose first trial lacks its defects.
func newFixSearch(findings report.Findings, original *trace.Trace) fixSearch {
	search := fixSearch{Untested: map[string]report.Advice{}, Trials: make([]repair.Trial, 1)}
	confirmed := finding.DecodeContractSummary(original.Execution).Contributions
	for _, found := range findings {
		isConfirmed := func(other report.Contribution) bool { return report.IsSameSite(other.FindingID, found.ID) }
		if found.IsFixPending {
			search.Untested[found.ID] = report.Advice{Fix: found.Fix}
			isIndirect := found.Crash.Execution > 0 || found.Crash.Restart != nil && found.Crash.Restart.Scenario != ""
			search.NeedsStorageExecutions = search.NeedsStorageExecutions || isIndirect && !slices.ContainsFunc(confirmed, isConfirmed)
		}
	}
	return search
}

// planRound returns the trials that s needs next, or the final advice if it needs none.
func (s fixSearch) planRound() (final map[string]report.Advice, trials []job.Subtree) {
	advice, requests := repair.FindAdvice(slices.Sorted(maps.Keys(s.Untested)), s.Trials)
	if requests == nil {
		final = maps.Clone(s.Untested)
		maps.Copy(final, advice)
	}
	for _, request := range requests {
		request.TestsOnlyApplication = !s.NeedsStorageExecutions
		trials = append(trials, newTrialSubtree(request))
	}
	return final, trials
}

// newFixHandler returns the handler that runs the units of kind with a method of fixUnit.
func newFixHandler[T any](kind job.Kind[T], execute func(*fixUnit, T, job.Unit) (job.Result, error)) job.Handler {
	return kind.NewHandler(
		func(ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment, arguments T) (result job.Result, err error) {
			u := &fixUnit{ctx: ctx, spec: spec, environment: environment}
			if u.original, err = u.readExecution(spec.Trace, 0); err != nil {
				return result, err
			}
			u.source = sourcetext.ParseWorkload(u.original.Workload)
			result, err = execute(u, arguments, unit)
			result.Summary.Statistics = u.statistics
			return convertDisagreement(result, err)
		})
}

func (u *fixUnit) readExecution(hash digest.Hash, execution int) (*trace.Trace, error) {
	if hash == u.spec.Trace && execution == 0 && u.original != nil {
		return u.original, nil
	}
	path, err := u.environment.GetBlobPath(u.ctx, hash)
	if err != nil {
		return nil, err
	}
	return trace.ReadExecution(path, execution)
}

func (u *fixUnit) startSearch(findings report.Findings, unit job.Unit) (result job.Result, err error) {
	search := newFixSearch(findings, u.original)
	if !sourcetext.IsRecordingOfRun(u.original) {
		return job.Result{Advice: search.Untested}, nil
	}
	if countWrittenBytes(u.original) > maximumWrittenBytes {
		result.Advice = search.Untested
		text := fmt.Sprintf("no fix was tested, because the workload writes more than %d MiB", maximumWrittenBytes>>20)
		result.Summary.AddCoverage(report.CoverageEntry{Kind: untestedFixes, Text: text})
		return result, nil
	}
	for _, input := range unit.FixInputs {
		trial, err := u.evaluateTrial(input)
		if err != nil || trial == nil {
			return job.Result{Advice: search.Untested}, err
		}
		if trial.TestsOnlyApplication != search.NeedsStorageExecutions {
			search.Trials = append(search.Trials, *trial)
		}
	}
	u.earlyTrials = search.Trials[1:]
	if search.Trials[0].Defects, err = u.diagnoseFindings(findings, u.spec.Trace, nil); err != nil {
		return result, err
	}
	return u.startRound(search)
}

func countWrittenBytes(recorded *trace.Trace) (byteCount int) {
	for _, events := range [][]trace.Event{recorded.Setup, recorded.Events} {
		for index := range events {
			byteCount += len(events[index].Data)
		}
	}
	return byteCount
}

// diagnoseFindings returns the defects of the trace with the given hash, which was recorded with insertions.
func (u *fixUnit) diagnoseFindings(findings report.Findings, hash digest.Hash, insertions repair.Change) ([]repair.Defect, error) {
	var defects []repair.Defect
	for _, found := range findings {
		if found.Workload != nil { // Its events are those of another trace, such as that of a fault.
			defects = append(defects, repair.Defect{ID: found.ID, Title: found.Title})
			continue
		}
		if repair.LacksSyncInRestart(found) {
			defect, err := u.diagnoseRestart(found, hash, insertions)
			if err != nil {
				return nil, err
			}
			defects = append(defects, defect)
			continue
		}
		recorded, err := u.readExecution(hash, found.Crash.Execution)
		if err != nil {
			return nil, err
		}
		defects = append(defects, repair.DiagnoseFinding(found, recorded, u.source, insertions))
	}
	return defects, nil
}

// startRound starts the trials that the search needs next, or returns the final advice if it needs none.
func (u *fixUnit) startRound(search fixSearch) (job.Result, error) {
	advice, trials := search.planRound()
	if trials == nil {
		return job.Result{Advice: advice}, nil
	}
	searchHash, err := u.environment.PutBlob(u.ctx, codec.MustMarshal(search))
	return job.Result{Subtrees: trials, Join: new(roundJoinKind.NewUnit(searchHash, searchHash))}, err
}

// joinRound adds the trials among the blobs of unit to the search in the blob searchHash. It needs no trace.
func joinRound(ctx context.Context, _ job.Spec, unit job.Unit, environment job.Environment, searchHash digest.Hash) (job.Result, error) {
	u := &fixUnit{ctx: ctx, environment: environment}
	var search fixSearch
	if err := job.DecodeBlob(ctx, environment, searchHash, &search); err != nil {
		return job.Result{}, err
	}
	for _, hash := range unit.Unwrap(nil, searchHash).Blobs {
		var trial *repair.Trial
		if err := job.DecodeBlob(ctx, environment, hash, &trial); err != nil || trial == nil {
			return job.Result{Advice: search.Untested}, err
		}
		search.Trials = append(search.Trials, *trial)
	}
	return u.startRound(search)
}

func isTargetError(err error) bool {
	_, isTarget := errors.AsType[*protocol.TargetError](err)
	return isTarget
}
