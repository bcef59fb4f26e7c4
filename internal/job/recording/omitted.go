package recording

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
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

// readIncompleteTrace returns the first execution at tracePath if that trace lacks executions which spec needs, and otherwise nil.
func readIncompleteTrace(spec job.Spec, tracePath string) *trace.Trace {
	if !NeedsAllExecutions(spec) && spec.Options.RunBudget <= explore.DefaultRunBudget {
		return nil
	}
	first, err := trace.ReadFileWithoutData(tracePath)
	isOmission := func(entry sdktrace.ScheduleCoverage) bool {
		return entry.Kind == sdktrace.RedundantExecutions || entry.Kind == sdktrace.ScheduleClasses && entry.Count > 1
	}
	if err != nil {
		return nil // The first unit of the execution reports err.
	}
	hasOmission := slices.ContainsFunc(first.Execution.Coverage, isOmission) || first.Execution.IsDeferred() ||
		first.Execution.HasDeferredRaces()
	if (!hasOmission || !NeedsAllExecutions(spec)) && !RaisesSelectionBudget(spec, first.Execution) {
		return nil
	}
	return first
}

// DescribeMissingExecutions returns the report.Summary.DeferredError of a job whose target has not recorded its trace, and so
// cannot run RecordOmittedExecutions. It is empty if the job does not need that.
func DescribeMissingExecutions(spec job.Spec, tracePath string) string {
	spec.Options.RunBudget = 0 // The trace reports a limit of its recording by itself.
	if readIncompleteTrace(spec, tracePath) == nil {
		return ""
	}
	return fmt.Sprintf("the trace omits executions that --contract %s must judge, and another build has recorded it; "+
		"check its script instead, or record it with --executions", spec.Options.Contract)
}

// RecordOmittedExecutions replaces the trace of spec, which its target has recorded, with a deferred first execution.
// The job then selects the others for its own contract and run budget. The result is empty if the job does not need that.
func RecordOmittedExecutions(
	ctx context.Context, spec job.Spec, environment job.Environment, tracePath string,
) (result job.Result, stored StoredTrace, err error) {
	first := readIncompleteTrace(spec, tracePath)
	if first == nil || first.Execution.IsDeferred() {
		return result, stored, nil
	}
	client, err := protocol.AcquireTarget(ctx, environment, spec)
	if err != nil {
		return result, stored, err
	}
	defer func() {
		client.Close()
		result.Summary.Statistics.CPUSeconds += client.GetCPUSeconds()
	}()
	request := protocol.RecordRequest{Workload: first.Workload, Servers: first.Servers, MustDefer: true}
	request.OutputPath = filepath.Join(client.GetDirectory(), traceName)
	ApplyOptions(spec, &request.Workload)
	if err := client.RecordWorkload(request); err != nil {
		return result, stored, err
	}
	result.Summary.Recording = &report.Recording{Revision: 1}
	stored, err = StoreTrace(ctx, spec, environment, request.OutputPath, &result)
	result.Summary.Recording.FirstDigest = digest.Hash{} // No unit has judged the earlier trace.
	return result, stored, err
}
