package analysis

import (
	"context"
	"math/big"
	"os"
	"path/filepath"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// storedFaultKind evaluates the baseline in the trace of a Go program. If that passes, it starts the later executions, each of
// which has a fault.
const storedFaultKind job.Kind[storedFaults] = "stored-faults"

type storedFaults struct{ BaselineIndex, ExecutionCount int }

// listStoredUnits returns the first units of the trace at tracePath, which has executionCount executions.
func listStoredUnits(tracePath string, executionCount int) ([]job.Unit, error) {
	first, err := trace.ReadFileWithoutData(tracePath)
	if err != nil {
		return nil, err
	}
	for _, entry := range first.Execution.Coverage {
		if entry.Kind == sdktrace.FaultFreeExecutions && 1 < entry.Count && entry.Count <= executionCount {
			return append(listExecutionUnits(digest.Hash{}, entry.Count-1), storedFaultKind.NewUnit(storedFaults{entry.Count - 1, executionCount})), nil
		}
	}
	return listExecutionUnits(digest.Hash{}, executionCount), nil
}

func executeStoredFaults(ctx context.Context, spec job.Spec, _ job.Unit, environment job.Environment, stored storedFaults) (job.Result, error) {
	units := listExecutionUnits(digest.Hash{}, stored.ExecutionCount)[stored.BaselineIndex:]
	scratch := scratchEnvironment{environment, filepath.Join(environment.GetScratchDirectory(), "baseline")}
	defer os.RemoveAll(scratch.directory)
	baseline, failure, err := job.RunUnits(func(unit job.Unit) (job.Result, error) {
		if len(unit.Payload) == 0 {
			unit = units[0]
		}
		return dispatchUnit(ctx, spec, unit, scratch)
	})
	if len(baseline.Findings)+len(baseline.Unexplorable) > 0 {
		// The baseline has the production servers, so no other execution need have its findings. Their blobs were temporary.
		return job.Result{Summary: summarizeUnexplorable(failedBaselineReason, big.NewInt(1)), Children: units[:1]}, err
	}
	summary := report.Summary{States: baseline.States, Statistics: baseline.Statistics}
	return job.Result{Summary: summary, Children: units[1:], Error: failure.Message, ErrorCode: failure.Code}, err
}
