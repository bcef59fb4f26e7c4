package protocol

import "math/big"

// FaultRequest asks a target to record and to screen a range of the faults of a workload.
type FaultRequest struct {
	ScreenRequest
	Kinds []string
	// SampleSize, unless 0, replaces the list of faults by a sample.
	SampleSize int
	IsInSuite  bool
	// WritesAllTraces gives each execution an element of FaultResult.Executions with a TracePath, even if it passes.
	WritesAllTraces bool `cbor:",omitempty"`
	// Start and End delimit the range. End 0 stands for all faults, and the baseline.
	Start, End int
}

// FaultResult has an element of Executions for each execution that passes or needs a job of its own.
type FaultResult struct {
	ScreenResult
	// Start and End delimit the faults that are left after about a second of logical work.
	Start, End int
	// HasFailedBaseline means that the only execution is the one without a fault.
	HasFailedBaseline bool
	// Repetitions counts the states of the executions whose findings an element of Executions has too.
	Repetitions []Repetition
}

// Repetition is a number of states that have the finding with the given IDs, or that pass if those are empty.
type Repetition struct {
	ID, CauseID string
	StateCount  *big.Int
}

// ScreenFaults replaces the opened trace. An error of the script is a *TargetError.
func (c *Client) ScreenFaults(request FaultRequest) (FaultResult, error) {
	return callMethod[FaultResult](c, "ScreenFaults", request)
}
