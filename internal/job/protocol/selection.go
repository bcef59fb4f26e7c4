package protocol

import (
	"context"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/sdk/trace"
)

// DeferralVariable is RecordRequest.MayDefer in the environment of a target's record command.
const DeferralVariable = "CRASHCUT_MAY_DEFER"

// SelectionRequest continues a recording whose first execution is deferred.
type SelectionRequest struct {
	// TracePath has that execution. OutputPath receives all executions, unless it stays the only one.
	TracePath, OutputPath string
	// TestsOnlyApplication is that of trace.Workload.
	TestsOnlyApplication bool
}

// SelectionResult has the coverage of the schedules in FirstExecution.
type SelectionResult struct {
	ExecutionCount int
	FirstExecution trace.Execution
}

// AcquireRecorder is AcquireTarget for a process that can read spec.Trace at the returned path.
func AcquireRecorder(ctx context.Context, environment job.Environment, spec job.Spec) (_ *Client, tracePath string, err error) {
	if tracePath, err = environment.GetBlobPath(ctx, spec.Trace); err != nil {
		return nil, "", err
	}
	client, err := acquireProcess(ctx, environment, spec, process.Request{InputPath: tracePath})
	if err != nil {
		return nil, "", err
	}
	return client, client.process.InputPath, nil
}

// SelectExecutions needs no opened trace.
func (c *Client) SelectExecutions(request SelectionRequest) (SelectionResult, error) {
	return callMethod[SelectionResult](c, "SelectExecutions", request)
}
