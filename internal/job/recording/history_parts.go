package recording

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
)

// The work of recording a history in two placements is callWork per call and byteWork per written byte; see journal/stored-calls.md.
const callWork, byteWork = 50_000, 2

// historyPartWork exceeds step.UnitWork, because each part downloads all data of the trace.
const historyPartWork = 2 * step.UnitWork

// historyPart is the blob that RecordHistoryPart passes to JoinHistoryParts.
type historyPart struct {
	First   int
	Content []byte
}

// DivideHistories returns the parts in which a job records the trace at tracePath, or nil if one unit should record all.
func DivideHistories(tracePath string) (parts []protocol.HistoryRange, err error) {
	first, err := trace.ReadFileWithoutData(tracePath)
	if err != nil || !first.IsHistory {
		return nil, err
	}
	header, err := trace.ReadHeader(tracePath)
	work := step.Work(1)
	for index := range first.Calls {
		work += callWork + byteWork*step.Work(len(first.Calls[index].Data))
	}
	partLength := int(max(historyPartWork/work, 1))
	for start := 0; header.ExecutionCount > partLength*3/2 && start < header.ExecutionCount; start += partLength {
		parts = append(parts, protocol.HistoryRange{First: start, End: min(start+partLength, header.ExecutionCount)})
	}
	return parts, err
}

// RecordHistoryPart records one result of DivideHistories for spec.Trace, and outputs it.
func RecordHistoryPart(ctx context.Context, spec job.Spec, environment job.Environment, part protocol.HistoryRange) (job.Result, error) {
	return runHistoryRecorder(ctx, spec, environment, part, func(outputPath string, result *job.Result) error {
		content, err := job.ReadOutputFile(outputPath)
		if err != nil {
			return err
		}
		hash, err := environment.PutBlob(ctx, codec.MustMarshal(historyPart{part.First, content}))
		result.Outputs = []digest.Hash{hash}
		return err
	})
}

// JoinHistoryParts is RecordHistories for the outputs of all parts. It stores the same trace.
func JoinHistoryParts(
	ctx context.Context, spec job.Spec, environment job.Environment, outputs []digest.Hash,
) (result job.Result, stored StoredTrace, err error) {
	sourcePath, err := environment.GetBlobPath(ctx, spec.Trace)
	if err != nil {
		return result, stored, err
	}
	sourceLiterals, err := trace.ReadLiterals(sourcePath)
	if err != nil {
		return result, stored, err
	}
	parts := make([]historyPart, len(outputs))
	for index, hash := range outputs {
		if err := job.DecodeBlob(ctx, environment, hash, &parts[index]); err != nil {
			return result, stored, err
		}
	}
	slices.SortFunc(parts, func(a, b historyPart) int { return a.First - b.First })
	var executions []*trace.Trace
	for _, part := range parts {
		decoded, err := trace.DecodePart(part.Content, sourceLiterals)
		if err != nil {
			return job.Result{Error: fmt.Sprint("the target wrote an invalid part of a trace: ", err)}, stored, nil
		}
		executions = append(executions, decoded...)
	}
	for index, recorded := range executions {
		recorded.Target = spec.Target.String()
		recorded.Execution.Index = index
	}
	outputPath := filepath.Join(environment.GetScratchDirectory(), traceName)
	if err := trace.WriteFile(outputPath, executions...); err != nil {
		return result, stored, err
	}
	result.Summary.Recording = &report.Recording{}
	stored, err = StoreTrace(ctx, spec, environment, outputPath, &result)
	return result, stored, err
}
