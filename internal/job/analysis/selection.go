package analysis

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/job/repair"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
)

// selectionKind runs beside the recording or the exploration of a first execution. It explores the relaxed graph, with
// children and a join of the same kind if that is costly, and then records and starts the further executions.
const selectionKind job.Kind[selectionArguments] = "selection"

type selectionArguments struct {
	// Trace has the script and the servers. Zero stands for the trace of the job.
	Trace digest.Hash
	// Insertions change the script.
	Insertions repair.Change
	// PartPath is empty unless the unit explores a part. It has the index of that in the unit's blob, after those of its ancestors.
	PartPath []int
	// TestsOnlyApplication is that of trace.Workload.
	TestsOnlyApplication bool
}

// relaxedOutput is the blob that a unit of selectionKind passes to the join.
type relaxedOutput struct {
	PartPath    []int
	Exploration explore.ExportedResult
}

// listDeferredUnits returns the first units of a trace whose only execution is deferred.
func listDeferredUnits(arguments selectionArguments) []job.Unit {
	return append([]job.Unit{selectionKind.NewUnit(arguments, arguments.Trace)}, listExecutionUnits(arguments.Trace, 1)...)
}

func executeSelectionUnit(
	ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment, arguments selectionArguments,
) (result job.Result, err error) {
	request, err := arguments.readRequest(ctx, environment, unit.Unwrap(nil, arguments.Trace).Blobs)
	if err != nil {
		return result, err
	}
	tracePath, err := environment.GetBlobPath(ctx, cmp.Or(arguments.Trace, spec.Trace))
	if err != nil {
		return result, err
	}
	source, err := trace.ReadFileWithoutData(tracePath)
	if err != nil {
		return describeInputError(err)
	}
	client, err := protocol.AcquireTarget(ctx, environment, spec)
	if err != nil {
		return result, err
	}
	defer func() {
		client.Close()
		result.Summary.Statistics.CPUSeconds += client.GetCPUSeconds()
	}()
	request.Workload, request.Servers, request.OutputPath = source.Workload, source.Servers, filepath.Join(client.GetDirectory(), "all.trace")
	request.Workload.TestsOnlyApplication, request.Workload.RunBudget = arguments.TestsOnlyApplication, spec.Options.RunBudget
	if len(arguments.Insertions) > 0 {
		request.Workload.Files = script.ParseWorkload(source.Workload).ApplyInsertions(arguments.Insertions)
	}
	selected, err := client.SelectExecutions(request)
	switch targetError, isFinal := errors.AsType[*protocol.TargetError](err); {
	case isFinal:
		if result.Error = targetError.Message; !spec.Options.SkipCounting {
			result.Summary.Recording = &report.Recording{} // The script is invalid, as if it had been recorded in one unit.
		}
		return result, nil
	case err != nil:
		return result, err
	case selected.ExecutionCount == 0:
		return arguments.scheduleParts(ctx, environment, selected.Exploration)
	}
	result.Summary.AddCoverage(finding.ListScheduleCoverage(selected.FirstExecution)...)
	result.Summary.DeferredError = selected.FirstError // Its recording on server processes normally reports it.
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

// readRequest returns a request with the part or the explorations in blobs.
func (a selectionArguments) readRequest(
	ctx context.Context, environment job.Environment, blobs []digest.Hash,
) (protocol.SelectionRequest, error) {
	request, outputs := protocol.SelectionRequest{}, make([]relaxedOutput, len(blobs))
	for index, hash := range blobs {
		data, err := job.ReadBlob(ctx, environment, hash)
		if err == nil {
			err = codec.Unmarshal(data, &outputs[index])
		}
		if err != nil {
			return request, err
		}
	}
	if len(a.PartPath) > 0 {
		request.Part = &outputs[0].Exploration.Parts[a.PartPath[len(a.PartPath)-1]]
		return request, nil
	}
	slices.SortFunc(outputs, func(first, second relaxedOutput) int { return slices.Compare(first.PartPath, second.PartPath) })
	for _, output := range outputs {
		output.Exploration.Parts = nil
		request.Explorations = append(request.Explorations, output.Exploration)
	}
	return request, nil
}

// scheduleParts returns the result that outputs exploration, and has a child for each of its parts.
func (a selectionArguments) scheduleParts(
	ctx context.Context, environment job.Environment, exploration explore.ExportedResult,
) (job.Result, error) {
	hash, err := environment.PutBlob(ctx, codec.MustMarshal(relaxedOutput{a.PartPath, exploration}))
	result := job.Result{Outputs: []digest.Hash{hash}}
	if len(a.PartPath) == 0 {
		result.Join = new(selectionKind.NewUnit(a, a.Trace))
	}
	for index := range exploration.Parts {
		child := a
		child.PartPath = append(slices.Clip(a.PartPath), index)
		result.Children = append(result.Children, selectionKind.NewUnit(child, a.Trace, hash))
	}
	return result, err
}
