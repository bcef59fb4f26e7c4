package protocol

import (
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/sdk/trace"
)

// DeferralVariable is set in the environment of a record command that a job starts. With MayDefer, the target leaves a costly
// selection to SelectExecutions, and a large first execution to another command with MustDefer.
const (
	DeferralVariable = "CRASHCUT_DEFERRAL"
	MayDefer         = "may"
	MustDefer        = "must"
)

// SelectionRequest asks for the further executions of a script. The target records the first again, in its own process.
type SelectionRequest struct {
	// OutputPath receives all executions, unless the first stays the only one.
	RecordRequest
	// Part, unless nil, asks only for that part of the exploration of the relaxed graph.
	Part *explore.Part
	// Explorations is empty, or has the result of that exploration and of all its parts.
	Explorations []explore.ExportedResult
}

// SelectionResult has an Exploration, unless the recording is complete.
type SelectionResult struct {
	Exploration explore.ExportedResult
	// ExecutionCount is 0 unless the recording is complete. FirstExecution then has the coverage that a deferred one lacks.
	ExecutionCount int
	FirstExecution trace.Execution
	// FirstError is the error of the first execution.
	FirstError string
}

// SelectExecutions needs no opened trace.
func (c *Client) SelectExecutions(request SelectionRequest) (SelectionResult, error) {
	return callMethod[SelectionResult](c, "SelectExecutions", request)
}
