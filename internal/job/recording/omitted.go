package recording

import (
	"context"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// selectionContract is the only contract for which a recorder can tell that an execution is redundant.
const selectionContract = "commit"

// NeedsAllExecutions reports whether a job must also judge the executions that a recorder omits.
func NeedsAllExecutions(spec job.Spec) bool {
	return spec.Options.Contract != "" && spec.Options.Contract != selectionContract
}

// ApplyOptions gives workload the options of spec that select executions.
func ApplyOptions(spec job.Spec, workload *sdktrace.Workload) {
	workload.Contract, workload.RunBudget = spec.Options.Contract, spec.Options.RunBudget
	workload.RetainsAllExecutions = NeedsAllExecutions(spec)
}

// RaisesSelectionBudget reports whether a budget has limited the recording whose first execution is given, and spec has a higher one.
func RaisesSelectionBudget(spec job.Spec, first sdktrace.Execution) bool {
	return spec.Options.RunBudget > explore.DefaultRunBudget && first.HasSelectionLimit()
}

// hasPendingSelection reports whether a job has stored the trace of first before its selection had ended.
func hasPendingSelection(first sdktrace.Execution) bool {
	return first.IsDeferred() || first.HasDeferredRaces()
}

// lacksExecutions reports whether the options of spec need executions that the trace of first lacks.
func lacksExecutions(spec job.Spec, first sdktrace.Execution) bool {
	isOmission := func(entry sdktrace.ScheduleCoverage) bool {
		return entry.Kind == sdktrace.RedundantExecutions || entry.Kind == sdktrace.ScheduleClasses && entry.Count > 1
	}
	hasOmission := slices.ContainsFunc(first.Coverage, isOmission) || hasPendingSelection(first)
	return hasOmission && NeedsAllExecutions(spec) || RaisesSelectionBudget(spec, first)
}

// DescribeMissingExecutions returns the report.Summary.DeferredError of a job whose target has not recorded its trace, and so
// cannot run RecordOmittedExecutions. It is empty if the job does not need that.
func DescribeMissingExecutions(spec job.Spec, tracePath string) string {
	if !NeedsAllExecutions(spec) {
		return ""
	}
	spec.Options.RunBudget = 0 // The trace reports a limit of its recording by itself.
	if first, err := trace.ReadFileWithoutData(tracePath); err != nil || !lacksExecutions(spec, first.Execution) {
		return ""
	}
	return fmt.Sprintf("the trace omits executions that --contract %s must judge, and another build has recorded it; "+
		"check its script instead, or record it with --executions", spec.Options.Contract)
}

// RecordOmittedExecutions replaces the trace of spec, which its target has recorded, with a deferred one. The job then selects the
// other executions for its own contract and run budget. The result is empty if the job does not need that.
func RecordOmittedExecutions(ctx context.Context, spec job.Spec, environment job.Environment, tracePath string) (job.Result, StoredTrace, error) {
	first, err := trace.ReadFileWithoutData(tracePath)
	if err != nil || !hasPendingSelection(first.Execution) && !lacksExecutions(spec, first.Execution) {
		return job.Result{}, StoredTrace{}, nil //nolint:nilerr // The first unit of the execution reports err.
	}
	ApplyOptions(spec, &first.Workload)
	result, stored, err := RecordDeferredTrace(ctx, spec, environment, first.Workload, first.Servers)
	if recorded := result.Summary.Recording; recorded != nil {
		recorded.Revision = 1
		recorded.FirstDigest = digest.Hash{} // No unit has judged the earlier trace.
	}
	return result, stored, err
}
