package protocol

import (
	"math/big"

	"lakemoor.example/crashcut/internal/result/report"
)

// ScreenRequest asks a target to record a small workload and to evaluate its executions, all in its own process.
// OutputPath is the prefix of the trace files. Requests to one process share the representatives of the life cycle.
type ScreenRequest struct {
	RecordRequest
	Contract  string
	RunBudget int64
	// PassedScenarios is that of LifecycleRequest.
	PassedScenarios PassedScenarios `cbor:",omitempty"`
}

// ScreenResult has one element of Executions per recorded execution.
type ScreenResult struct {
	Executions            []ScreenedExecution
	Coverage              []report.CoverageEntry
	RunCount, ReplayCount int64
	// PassedScenarios adds to those of the request.
	PassedScenarios PassedScenarios `cbor:",omitempty"`
}

// ScreenedExecution is the result for one execution.
type ScreenedExecution struct {
	// TracePath is set if the execution needs a job of its own, because it has a failure or a limit.
	// Lifecycle is then the result that this job must use, unless it is nil.
	TracePath string
	Lifecycle *LifecycleResult
	// IsPassed is set exactly if TracePath is not, unless FaultRequest.WritesAllTraces is. All StateCount states then pass.
	IsPassed   bool
	StateCount *big.Int
}

// ScreenWorkload replaces the opened trace. An error of the script is a *TargetError.
func (c *Client) ScreenWorkload(request ScreenRequest) (ScreenResult, error) {
	return callMethod[ScreenResult](c, "ScreenWorkload", request)
}
