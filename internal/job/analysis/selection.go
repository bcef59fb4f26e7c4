package analysis

import (
	"context"
	"errors"
	"path/filepath"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
)

// selectionKind continues a deferred recording beside the units of its first execution. It explores the relaxed graph, with
// children and a join of the same kind if that is costly, and then records and starts the further executions.
const selectionKind job.Kind[selectionArguments] = "selection"

type selectionArguments struct {
	// Trace has the first execution.
	Trace digest.Hash
	// TestsOnlyApplication is that of trace.Workload.
	TestsOnlyApplication bool
}

// listDeferredUnits returns the first units of a trace whose only execution is deferred.
func listDeferredUnits(arguments selectionArguments) []job.Unit {
	return append([]job.Unit{selectionKind.NewUnit(arguments, arguments.Trace)}, listExecutionUnits(arguments.Trace, 1)...)
}

func executeSelectionUnit(
	ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment, arguments selectionArguments,
) (result job.Result, err error) {
	var request protocol.SelectionRequest
	spec.Trace = arguments.Trace
	client, tracePath, err := protocol.AcquireRecorder(ctx, environment, spec)
	if err != nil {
		return result, err
	}
	defer func() {
		client.Close()
		result.Summary.Statistics.CPUSeconds += client.GetCPUSeconds()
	}()
	request.TracePath, request.OutputPath = tracePath, filepath.Join(client.GetDirectory(), "selected.trace")
	request.TestsOnlyApplication = arguments.TestsOnlyApplication
	selected, err := client.SelectExecutions(request)
	switch targetError, isFinal := errors.AsType[*protocol.TargetError](err); {
	case isFinal:
		if result.Error = targetError.Message; !spec.Options.SkipCounting {
			result.Summary.Recording = &report.Recording{Revision: 1} // The script is invalid, as if it had been recorded in one unit.
		}
		return result, nil
	case err != nil:
		return result, err
	}
	result.Summary.AddCoverage(finding.ListScheduleCoverage(selected.FirstExecution)...)
	if selected.ExecutionCount == 1 {
		return result, nil
	}
	result.Summary.Recording = &report.Recording{Revision: 1}
	stored, err := recording.StoreTrace(ctx, spec, environment, request.OutputPath, &result)
	if stored.ExecutionCount > 0 {
		result.Children = listExecutionUnits(stored.Hash, stored.ExecutionCount)[1:]
	}
	return result, err
}
