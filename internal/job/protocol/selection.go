package protocol

import "lakemoor.example/crashcut/sdk/trace"

// DeferralVariable is set in the environment of a record command that a job starts. With MayDefer, the target leaves a costly
// selection to SelectExecutions, and a large first execution to another command with MustDefer.
const (
	DeferralVariable = "CRASHCUT_DEFERRAL"
	MayDefer         = "may"
	MustDefer        = "must"
)

// SelectionRequest asks for the further executions of a script. The target records the first again, in its own process.
type SelectionRequest struct {
	// OutputPath receives all executions, unless none is new.
	RecordRequest
	// HasStorageExecutions means that the job explores those of a record command with DeferralVariable.
	HasStorageExecutions bool
	// JudgesRaces asks for trace.DeferredRaces instead of the schedules.
	JudgesRaces bool
	// RetainsRaces repeats the selection after SelectionResult.HasFailingRace. Only the executions of those races are new.
	RetainsRaces bool
	// Progress is that of the previous SelectionResult. At the start it is empty, or a result of trace.Execution.GetDeferredWork.
	Progress []byte
	// Part, unless zero, is one of the Parts of that result, and asks only for its Outcomes.
	Part SelectionPart
	// Outcomes has those of all these parts, in their order.
	Outcomes [][]byte
}

// SelectionPart is a range of the pending work in SelectionResult.Progress.
type SelectionPart struct{ Start, End int }

// SelectionResult is the result of a part, the progress of an unfinished selection, or a complete recording.
// Only the target decodes Outcomes and Progress.
type SelectionResult struct {
	Outcomes []byte
	Progress []byte
	Parts    []SelectionPart
	// The new executions have the indexes from StartIndex to before EndIndex. FirstExecution has the coverage that the job lacks.
	StartIndex, EndIndex int
	FirstExecution       trace.Execution
	// HasFailingRace asks for a request with RetainsRaces and HasStorageExecutions.
	HasFailingRace, HasStorageExecutions bool
	// FirstError is the error of the first execution.
	FirstError string
}

// SelectExecutions needs no opened trace.
func (c *Client) SelectExecutions(request SelectionRequest) (SelectionResult, error) {
	return callMethod[SelectionResult](c, "SelectExecutions", request)
}
