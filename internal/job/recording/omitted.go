package recording

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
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

// readIncompleteTrace returns the first execution at tracePath if that trace lacks executions which spec needs, and otherwise nil.
func readIncompleteTrace(spec job.Spec, tracePath string) *trace.Trace {
	if !NeedsAllExecutions(spec) {
		return nil
	}
	first, err := trace.ReadFileWithoutData(tracePath)
	isOmission := func(entry sdktrace.ScheduleCoverage) bool { return entry.Kind == sdktrace.RedundantExecutions }
	if err != nil || !slices.ContainsFunc(first.Execution.Coverage, isOmission) && !first.Execution.IsDeferred() {
		return nil // The first unit of the execution reports err.
	}
	return first
}

// DescribeMissingExecutions returns the report.Summary.DeferredError of a job whose target has not recorded its trace, and so
// cannot run RecordOmittedExecutions. It is empty if the job does not need that.
func DescribeMissingExecutions(spec job.Spec, tracePath string) string {
	if readIncompleteTrace(spec, tracePath) == nil {
		return ""
	}
	return fmt.Sprintf("the trace omits executions that --contract %s must judge, and another build has recorded it; "+
		"check its script instead, or record it with --executions", spec.Options.Contract)
}

// RecordOmittedExecutions replaces the trace of spec, which its target has recorded, with one that omits no execution.
// The result is empty if the job does not need that.
func RecordOmittedExecutions(
	ctx context.Context, spec job.Spec, environment job.Environment, tracePath string,
) (result job.Result, stored StoredTrace, err error) {
	first := readIncompleteTrace(spec, tracePath)
	if first == nil {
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
	request := protocol.RecordRequest{Workload: first.Workload, Servers: first.Servers}
	request.OutputPath, request.Workload.RetainsAllExecutions = filepath.Join(client.GetDirectory(), traceName), true
	if err := client.RecordWorkload(request); err != nil {
		return result, stored, err
	}
	result.Summary.Recording = &report.Recording{Revision: 1}
	stored, err = StoreTrace(ctx, spec, environment, request.OutputPath, &result)
	result.Summary.Recording.FirstDigest = digest.Hash{} // No unit has judged the earlier trace.
	return result, stored, err
}
