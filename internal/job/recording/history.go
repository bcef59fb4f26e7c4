package recording

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// NeedsHistoryRecording reports whether the trace at tracePath has the calls of a traced program, but no recording of them on
// spec.Target. The recording of another build says nothing about the requests that this one would make.
func NeedsHistoryRecording(spec job.Spec, tracePath string) bool {
	first, err := trace.ReadFileWithoutData(tracePath) // The job's first unit reports an invalid trace.
	return err == nil && !spec.Target.IsZero() && trace.HasHistory(first) && (first.IsHistory || first.Target != spec.Target.String())
}

// RecordHistories records the calls of spec.Trace on spec.Target, and stores the resulting trace. A call that the target refuses is
// a result with an Error.
func RecordHistories(ctx context.Context, spec job.Spec, environment job.Environment) (result job.Result, stored StoredTrace, err error) {
	result, err = runHistoryRecorder(ctx, spec, environment, protocol.HistoryRange{}, func(outputPath string, result *job.Result) (err error) {
		result.Summary.Recording = &report.Recording{}
		stored, err = StoreTrace(ctx, spec, environment, outputPath, result)
		return err
	})
	return result, stored, err
}

// runHistoryRecorder has the target record part, and passes its output to storeOutput.
func runHistoryRecorder(
	ctx context.Context, spec job.Spec, environment job.Environment, part protocol.HistoryRange,
	storeOutput func(outputPath string, result *job.Result) error,
) (result job.Result, err error) {
	tracePath, err := environment.GetBlobPath(ctx, spec.Trace)
	if err != nil {
		return result, err
	}
	client, inputPath, err := protocol.AcquireRecorder(ctx, environment, spec, tracePath)
	if err != nil {
		return result, err
	}
	defer func() {
		client.Close()
		result.Summary.Statistics.CPUSeconds += client.GetCPUSeconds()
	}()
	request := protocol.HistoryRequest{TracePath: inputPath, OutputPath: filepath.Join(client.GetDirectory(), traceName), Part: part}
	err = client.RecordHistories(request)
	if _, isFinal := errors.AsType[*protocol.TargetError](err); isFinal {
		result.SetError(fmt.Errorf("the target cannot repeat the calls of the traced program: %w", err))
		result.KeepsOtherUnits = part.End > 0 // The job's error is then the least of its parts, in any order.
		return result, nil
	} else if err != nil {
		return result, err
	}
	err = storeOutput(request.OutputPath, &result)
	return result, err
}
