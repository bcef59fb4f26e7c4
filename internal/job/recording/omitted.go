package recording

import (
	"context"
	"path/filepath"
	"slices"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// selectionContract is the only contract for which a recorder can tell that an execution is redundant.
const selectionContract = "commit"

// RecordOmittedExecutions replaces the trace of spec, which has the given header and path, with one that omits no execution.
// executionCount is 0 if the contract of spec does not need that, or if the target has not recorded the trace.
func RecordOmittedExecutions(
	ctx context.Context, spec job.Spec, environment job.Environment, header trace.Header, tracePath string,
) (result job.Result, executionCount int, err error) {
	if contract := spec.Options.Contract; contract == "" || contract == selectionContract || header.Target != spec.Target.String() {
		return result, 0, nil
	}
	first, err := trace.ReadFileWithoutData(tracePath)
	isOmission := func(entry sdktrace.ScheduleCoverage) bool { return entry.Kind == sdktrace.RedundantExecutions }
	if err != nil || !slices.ContainsFunc(first.Execution.Coverage, isOmission) {
		return result, 0, nil //nolint:nilerr // The first unit of the execution reports the error.
	}
	client, err := protocol.AcquireTarget(ctx, environment, spec)
	if err != nil {
		return result, 0, err
	}
	defer func() {
		client.Close()
		result.Summary.Statistics.CPUSeconds += client.GetCPUSeconds()
	}()
	request := protocol.RecordRequest{Workload: first.Workload, Servers: first.Servers}
	request.OutputPath, request.Workload.RetainsAllExecutions = filepath.Join(client.GetDirectory(), traceName), true
	if err := client.RecordWorkload(request); err != nil {
		return result, 0, err
	}
	result.Summary.Recording = &report.Recording{Revision: 1}
	return storeTrace(ctx, spec, environment, request.OutputPath, result)
}
