package analysis

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/job/repair"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// selectionKind runs beside the recording or the exploration of a deferred trace. It searches the other schedules, and then
// records and starts the executions that the job lacks. A costly search proceeds in rounds of children and a join of the same kind.
const selectionKind job.Kind[selectionArguments] = "selection"

type selectionArguments struct {
	// Trace has the script and the servers. Zero stands for the trace of the job.
	Trace digest.Hash
	// Insertions change the script.
	Insertions repair.Change
	// Part is that of protocol.SelectionRequest.
	Part protocol.SelectionPart
	// TestsOnlyApplication is that of trace.Workload.
	TestsOnlyApplication bool
	// These are those of protocol.SelectionRequest.
	HasStorageExecutions, JudgesRaces, RetainsRaces bool
}

// selectionOutput is the blob that a unit of selectionKind passes to its children and to the join. Data is the
// protocol.SelectionResult.Outcomes of Part, or its Progress if Part is zero.
type selectionOutput struct {
	Part protocol.SelectionPart
	Data []byte
}

// listRaceUnits returns the unit that judges the deferred races of first, if it has any. traceHash is that of its trace.
func listRaceUnits(traceHash digest.Hash, first sdktrace.Execution) []job.Unit {
	if !first.HasDeferredRaces() {
		return nil
	}
	return []job.Unit{selectionKind.NewUnit(selectionArguments{Trace: traceHash, JudgesRaces: true}, traceHash)}
}

// acceptsStorageExecutions reports whether a record command selects them as the job would. It does not know the job's options.
func acceptsStorageExecutions(spec job.Spec) bool {
	return !recording.NeedsAllExecutions(spec) && spec.Options.RunBudget == 0
}

// startDeferredTrace adds the units that explore stored, whose first execution is deferred, to result.
func startDeferredTrace(result *job.Result, stored recording.StoredTrace, hasStorageExecutions bool) {
	if !hasStorageExecutions {
		stored.ExecutionCount = 1
	} else {
		stored.First.Coverage = slices.DeleteFunc(slices.Clone(stored.First.Coverage), func(entry sdktrace.ScheduleCoverage) bool {
			return entry.Kind == sdktrace.DeferredExecutions
		})
		result.Summary.AddCoverage(finding.ListScheduleCoverage(stored.First)...)
		result.Children = append(result.Children, listRaceUnits(stored.Hash, stored.First)...)
	}
	result.Children = append(result.Children, listStoredExecutionUnits(stored.Hash, stored)...)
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
	request.Workload.TestsOnlyApplication = arguments.TestsOnlyApplication
	if !arguments.JudgesRaces && !arguments.RetainsRaces { // Otherwise the executions of the record command, which has had no options, must recur.
		recording.ApplyOptions(spec, &request.Workload)
	}
	if kind := arguments.getDeferredKind(spec); len(request.Progress) == 0 && kind != "" {
		if request.Progress, err = source.Execution.GetDeferredWork(kind); err != nil {
			return describeInputError(err)
		}
	}
	if len(arguments.Insertions) > 0 {
		request.Workload.Files = sourcetext.ParseWorkload(source.Workload).ApplyInsertions(arguments.Insertions)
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
	case selected.HasFailingRace:
		arguments = selectionArguments{Trace: arguments.Trace, HasStorageExecutions: selected.HasStorageExecutions, RetainsRaces: true}
		return job.Result{Children: []job.Unit{selectionKind.NewUnit(arguments, arguments.Trace)}}, nil
	case len(selected.Progress)+len(selected.Outcomes) > 0:
		return arguments.scheduleParts(ctx, environment, selected)
	}
	result.Summary.AddCoverage(finding.ListScheduleCoverage(selected.FirstExecution)...)
	result.Summary.DeferredError = selected.FirstError // Its recording on server processes normally reports it.
	result.Summary.Merge(finding.DecodeContractSummary(selected.FirstExecution))
	if selected.StartIndex == selected.EndIndex {
		return result, nil
	}
	result.Summary.Recording = &report.Recording{Revision: 2}
	if arguments.RetainsRaces {
		result.Summary.Recording.Revision++
	}
	stored, err := recording.StoreTrace(ctx, spec, environment, request.OutputPath, &result)
	if stored.ExecutionCount > 0 {
		result.Children = listExecutionUnits(stored.Hash, stored.ExecutionCount)[min(max(1, selected.StartIndex), stored.ExecutionCount):]
	}
	return result, err
}

// getDeferredKind returns the work in a.Trace from which the first unit continues, or "" if it starts anew.
func (a selectionArguments) getDeferredKind(spec job.Spec) string {
	switch {
	case a.JudgesRaces:
		return sdktrace.DeferredRaces
	case a.RetainsRaces || a.Trace.IsZero() || !acceptsStorageExecutions(spec):
		return ""
	}
	return sdktrace.DeferredExecutions
}

// readRequest returns a request with the progress and the outcomes in blobs.
func (a selectionArguments) readRequest(
	ctx context.Context, environment job.Environment, blobs []digest.Hash,
) (protocol.SelectionRequest, error) {
	request := protocol.SelectionRequest{
		Part: a.Part, HasStorageExecutions: a.HasStorageExecutions, JudgesRaces: a.JudgesRaces, RetainsRaces: a.RetainsRaces,
	}
	outputs := make([]selectionOutput, len(blobs))
	for index, hash := range blobs {
		if err := job.DecodeBlob(ctx, environment, hash, &outputs[index]); err != nil {
			return request, err
		}
	}
	slices.SortFunc(outputs, func(first, second selectionOutput) int { return first.Part.End - second.Part.End })
	for _, output := range outputs {
		if output.Part.End == 0 {
			request.Progress = output.Data
		} else {
			request.Outcomes = append(request.Outcomes, output.Data)
		}
	}
	return request, nil
}

// scheduleParts returns the result that outputs an unfinished selection, with a child for each of its parts.
func (a selectionArguments) scheduleParts(
	ctx context.Context, environment job.Environment, selected protocol.SelectionResult,
) (job.Result, error) {
	output := selectionOutput{a.Part, slices.Concat(selected.Progress, selected.Outcomes)}
	hash, err := environment.PutBlob(ctx, codec.MustMarshal(output))
	result := job.Result{Outputs: []digest.Hash{hash}}
	if len(selected.Parts) > 0 {
		result.Join = new(selectionKind.NewUnit(a, a.Trace))
	}
	for _, a.Part = range selected.Parts {
		result.Children = append(result.Children, selectionKind.NewUnit(a, a.Trace, hash))
	}
	return result, err
}
