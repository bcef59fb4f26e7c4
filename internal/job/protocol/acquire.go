package protocol

import (
	"context"
	"fmt"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

// Role separates the processes of one job, so that the memory which one use leaves in a target cannot confirm its result.
type Role uint8

// The roles.
const (
	// Explorer computes verdicts, and Auditor tests them.
	Explorer Role = iota
	Auditor
	// Witness is an Auditor that no earlier unit has used.
	Witness
)

// AcquireTarget starts the target of spec in a new process, with no trace. The caller must call Close.
func AcquireTarget(ctx context.Context, environment job.Environment, spec job.Spec) (*Client, error) {
	return acquireProcess(ctx, environment, spec, process.Request{})
}

// AcquireRecorder is AcquireTarget for a process that can read the file at inputPath, under the path that it returns.
func AcquireRecorder(ctx context.Context, environment job.Environment, spec job.Spec, inputPath string) (*Client, string, error) {
	client, err := acquireProcess(ctx, environment, spec, process.Request{InputPath: inputPath})
	if err != nil {
		return nil, "", err
	}
	return client, client.process.InputPath, nil
}

// AcquireTrace returns the target of spec with the trace of spec opened. graph is that of the trace. The process may have
// served earlier units of the same job, but no other. The caller must call Close.
func AcquireTrace(ctx context.Context, environment job.Environment, spec job.Spec, graph *persistence.Graph, role Role) (*Client, error) {
	tracePath, err := environment.GetBlobPath(ctx, spec.Trace)
	if err != nil {
		return nil, err
	}
	filePath, executionSuffix := trace.SplitPath(tracePath)
	shared := spec
	if executionSuffix != "" {
		shared.Trace, shared.Execution = digest.Hash{}, 0
	}
	request := process.Request{InputPath: filePath, ReuseKey: fmt.Sprint(shared, filePath), Role: int(role), Section: spec.Trace.String()}
	if role == Witness {
		request.Role, request.RequiresNewProcess = int(Auditor), true
	}
	client, err := acquireProcess(ctx, environment, spec, request)
	if err != nil {
		return nil, err
	}
	return client.openOrClose(client.process.InputPath+executionSuffix, spec, graph)
}

func acquireProcess(ctx context.Context, environment job.Environment, spec job.Spec, request process.Request) (_ *Client, err error) {
	if request.Path, err = GetTargetPath(ctx, environment, spec); err != nil {
		return nil, err
	}
	request.Argument = Subcommand
	return connectClient(environment.AcquireProcess(ctx, request))
}

// IsReused reports whether the process has served an earlier Client.
func (c *Client) IsReused() bool { return c.process.IsReused }

// GetDirectory returns the directory in which a target from AcquireTarget or AcquireTrace can write, until Close.
func (c *Client) GetDirectory() string { return c.process.Directory }
