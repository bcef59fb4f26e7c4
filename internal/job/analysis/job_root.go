package analysis

import (
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// rootSizeLimit is the size of a first execution that server processes reach in about a quarter of a second. A larger one starts
// again in a unit of firstRecordingKind.
const rootSizeLimit = 10_000

// firstRecordingKind records the deferred trace of a large script beside a unit of selectionKind. The argument is the script.
const firstRecordingKind job.Kind[digest.Hash] = "record-first"

func recordFirstExecution(
	ctx context.Context, spec job.Spec, _ job.Unit, environment job.Environment, script digest.Hash,
) (job.Result, error) {
	spec.Trace = script
	result, stored, err := recording.RecordScript(ctx, spec, environment, 0)
	startTrace(&result, stored, true)
	return result, err
}

// recordScript is the root unit of a script.
func recordScript(ctx context.Context, spec job.Spec, environment job.Environment) (job.Result, error) {
	result, stored, err := recording.RecordScript(ctx, spec, environment, rootSizeLimit)
	mayRecordAgain := recording.NeedsAllExecutions(spec) || recording.RaisesSelectionBudget(spec, stored.First)
	switch {
	case stored.First.IsUnrecorded():
		result.Summary.Recording = nil
		result.Children = []job.Unit{firstRecordingKind.NewUnit(spec.Trace, spec.Trace), selectionArguments{Trace: stored.Hash}.newUnit(0)}
	case stored.ExecutionCount > 0 && mayRecordAgain && !stored.First.IsDeferred():
		result.Children = []job.Unit{{}}
	default:
		startTrace(&result, stored, false)
	}
	return result, err
}

// dispatchJobUnit is dispatchUnit for a unit that no other wraps. The root unit first records the executions that the job lacks.
func dispatchJobUnit(ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment) (job.Result, error) {
	if len(unit.Payload) > 0 || spec.Options.Suite != "" {
		return dispatchUnit(ctx, spec, unit, environment)
	}
	if spec.IsScript {
		return recordScript(ctx, spec, environment)
	}
	tracePath, err := environment.GetBlobPath(ctx, spec.Trace)
	if err != nil {
		return job.Result{}, err
	}
	if recording.NeedsHistoryRecording(spec, tracePath) {
		return startHistories(ctx, spec, environment, tracePath)
	}
	// dispatchUnit reports an invalid trace, and only the build that has recorded a trace can add executions to it.
	if header, err := trace.ReadHeader(tracePath); err == nil && header.Target == spec.Target.String() {
		result, stored, err := recording.RecordOmittedExecutions(ctx, spec, environment, tracePath)
		if result.Summary.Recording != nil || err != nil {
			startTrace(&result, stored, false)
			return result, err
		}
	}
	result, err := dispatchUnit(ctx, spec, unit, environment)
	result.Summary.Merge(report.Summary{DeferredError: recording.DescribeMissingExecutions(spec, tracePath)})
	if lacksScheduleSearch(spec, tracePath) {
		result.Summary.AddCoverage(report.CoverageEntry{Kind: report.ScheduleBound, Text: sdktrace.TestedSchedules})
	}
	return result, err
}

// lacksScheduleSearch reports whether spec.Target has not searched the schedules and placements of the trace at tracePath,
// which does not state a bound itself. The search of another build rests on that build's recovery, oracle and engine.
// For a traced program, the tracer of this engine must have made the search.
func lacksScheduleSearch(spec job.Spec, tracePath string) bool {
	first, err := trace.ReadFileWithoutData(tracePath)
	statesBound := func(entry sdktrace.ScheduleCoverage) bool {
		return entry.Kind == sdktrace.ScheduleBound && entry.Text == sdktrace.TestedSchedules
	}
	if err == nil && len(first.Checker) > 0 {
		return lacksTracerSearch(first.Execution)
	}
	return err == nil && first.Target != "" && first.Target != spec.Target.String() && !slices.ContainsFunc(first.Execution.Coverage, statesBound)
}

// startTrace sets the children of the unit that has stored the job's trace. isSearching means that another unit has started
// the search of schedules.
func startTrace(result *job.Result, stored recording.StoredTrace, isSearching bool) {
	switch {
	case stored.First.IsDeferred():
		result.Children = selectionArguments{Trace: stored.Hash, JudgesOnlyRaces: isSearching}.listPlanUnits(stored)
		result.Children = append(result.Children, listStoredExecutionUnits(stored.Hash, stored)...)
	case stored.ExecutionCount == 1:
		result.Children = []job.Unit{{}}
	default:
		result.Children = listStoredExecutionUnits(digest.Hash{}, stored)
	}
}
