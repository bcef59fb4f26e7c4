package recording

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"lakemoor.example/crashcut/internal/base/crashdump"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/recordbatch"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

const (
	traceName = "recorded.trace"
	// planName is the protocol.RecordRequest.PlanPath beside a trace.
	planName = "races.plan"
	// maximumOutputLength bounds the end of a recorder's output that a job keeps.
	maximumOutputLength = 16 << 10
)

// runRecorder leaves the trace in the scratch directory, unless its result has an Error.
func runRecorder(ctx context.Context, spec job.Spec, environment job.Environment, sizeLimit int) (result job.Result, err error) {
	source, err := ReadScript(ctx, environment, spec.Trace)
	if err != nil {
		return result, err
	}
	directory := environment.GetScratchDirectory()
	if err := WriteFiles(filepath.Join(directory, ScriptDirectory), source.Files); err != nil {
		return result, err
	}
	targetPath, err := environment.GetBlobPath(ctx, spec.Target)
	if err != nil {
		return result, err
	}
	var output suffixBuffer
	arguments := source.Disks.ListArguments(source.Seed, filepath.Join(directory, traceName))
	command := environment.NewCommand(ctx, targetPath, append(arguments, filepath.Join(ScriptDirectory, source.Main))...)
	command.Stdout, command.Stderr = &output, &output
	command.Env = append(command.Environ(), fmt.Sprintf("%s=%s %s", recordbatch.TargetVariable, spec.Target, targetPath),
		protocol.RetryVariable+"=1", protocol.PlanPathVariable+"="+filepath.Join(directory, planName),
		fmt.Sprintf("%s=%d", protocol.SizeLimitVariable, sizeLimit))
	stopMonitor := job.MonitorScratchSpace(directory)
	err = sandbox.RunCommand(command)
	if spaceErr := stopMonitor(); spaceErr != nil || command.ProcessState == nil {
		return result, cmp.Or(spaceErr, err)
	}
	recorded := &report.Recording{Output: crashdump.Summarize(output.String())}
	result.Summary.Recording = recorded
	result.Summary.Statistics.CPUSeconds = (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds()
	switch {
	case protocol.IsMachineError(err):
		return job.Result{}, fmt.Errorf("the target did not record the script: %w: %s", err, recorded.Output)
	case !command.ProcessState.Success():
		result.Error, recorded.Output = cmp.Or(TrimProgramName(recorded.Output), "the target did not record it: "+err.Error()), ""
	}
	if command.ProcessState.ExitCode() == protocol.ExitDisagreement {
		result.ErrorCode = step.Disagreement
		result.Summary.Recording = nil // The build is at fault, so the script is not invalid.
	}
	return result, nil
}

// StoredTrace describes a recorded trace. It is zero if the recording has ended with an error.
type StoredTrace struct {
	Hash           digest.Hash
	ExecutionCount int
	First          sdktrace.Execution
	// ExecutionCost is the cost of the first execution, or 0 if it is unknown.
	ExecutionCost int64
	// Races is zero, or the result of job.StorePlanState for the races of a deferred trace.
	Races digest.Hash
}

// RecordScript records the script of spec, and stores its trace. A mistake in the script is a result with an Error.
// sizeLimit is the value of protocol.SizeLimitVariable.
func RecordScript(
	ctx context.Context, spec job.Spec, environment job.Environment, sizeLimit int,
) (result job.Result, stored StoredTrace, err error) {
	if result, err = runRecorder(ctx, spec, environment, sizeLimit); err == nil && result.Error == "" {
		stored, err = StoreTrace(ctx, spec, environment, filepath.Join(environment.GetScratchDirectory(), traceName), &result)
	}
	return result, stored, err
}

// StoreTrace completes result.Summary.Recording with the trace that the target has written to path, or sets result.Error.
func StoreTrace(ctx context.Context, spec job.Spec, environment job.Environment, path string, result *job.Result) (StoredTrace, error) {
	var header trace.Header
	var first *trace.Trace
	content, err := job.ReadOutputFile(path)
	if err == nil {
		header, err = trace.ReadHeader(path)
	}
	if err == nil {
		first, err = trace.ReadFileWithoutData(path)
	}
	if protocol.IsMachineError(err) {
		return StoredTrace{}, err
	}
	if err != nil || header.Target != spec.Target.String() {
		result.Error = "the target wrote no trace with its own hash; it is not a target, or it was replaced"
		return StoredTrace{}, nil //nolint:nilerr // No retry corrects the target.
	}
	recorded, cost := result.Summary.Recording, measureCost(first)
	recorded.Cost, recorded.FirstDigest = cost*int64(header.ExecutionCount), hashEvents(first)
	recorded.Trace, err = environment.PutBlob(ctx, content)
	stored := StoredTrace{Hash: recorded.Trace, ExecutionCount: header.ExecutionCount, First: first.Execution, ExecutionCost: cost}
	if err == nil && first.Execution.IsDeferred() {
		stored.Races, err = storeRaces(ctx, environment, filepath.Join(filepath.Dir(path), planName))
	}
	return stored, err
}

func storeRaces(ctx context.Context, environment job.Environment, planPath string) (digest.Hash, error) {
	state, err := job.ReadOutputFile(planPath)
	if errors.Is(err, fs.ErrNotExist) {
		return digest.Hash{}, nil
	} else if err != nil {
		return digest.Hash{}, err
	}
	return job.StorePlanState(ctx, environment, state)
}

// RecordDeferredTrace is RecordScript for a workload that the target records in its own process. An error of the script is
// a *protocol.TargetError.
func RecordDeferredTrace(
	ctx context.Context, spec job.Spec, environment job.Environment, workload sdktrace.Workload, servers []sdktrace.Server,
) (result job.Result, stored StoredTrace, err error) {
	client, err := protocol.AcquireTarget(ctx, environment, spec)
	if err != nil {
		return result, stored, err
	}
	defer func() {
		client.Close()
		result.Summary.Statistics.CPUSeconds += client.GetCPUSeconds()
	}()
	request := protocol.RecordRequest{
		Workload: workload, Servers: servers,
		OutputPath: filepath.Join(client.GetDirectory(), traceName), PlanPath: filepath.Join(client.GetDirectory(), planName),
	}
	if err := client.RecordWorkload(request); err != nil {
		return result, stored, err
	}
	result.Summary.Recording = &report.Recording{}
	stored, err = StoreTrace(ctx, spec, environment, request.OutputPath, &result)
	return result, stored, err
}

// hashEvents returns a hash of what the numbers in a crash of recorded refer to.
func hashEvents(recorded *trace.Trace) digest.Hash {
	var encoded []byte
	for index := range recorded.Events {
		event := &recorded.Events[index]
		for _, value := range [...]int64{int64(event.Op), int64(event.Process), int64(event.Call), event.Offset, int64(len(event.Data))} {
			encoded = binary.AppendVarint(encoded, value)
		}
	}
	return digest.HashBytes(encoded)
}

// TrimProgramName removes the prefix of an error message of stripefs.
func TrimProgramName(message string) string { return strings.TrimPrefix(message, "stripefs: ") }

// suffixBuffer keeps at least the last maximumOutputLength bytes written to it.
type suffixBuffer struct {
	data   []byte
	length int
	// hasDump is whether data ends with the summary of a crash dump, whose rest is discarded.
	hasDump bool
}

func (b *suffixBuffer) Write(data []byte) (int, error) {
	if b.hasDump {
		return len(data), nil
	}
	b.data, b.length = append(b.data[max(len(b.data)-maximumOutputLength, 0):], data...), b.length+len(data)
	// The start of a dump would otherwise leave the buffer.
	if b.length/maximumOutputLength > (b.length-len(data))/maximumOutputLength {
		if summary := crashdump.Summarize(string(b.data)); summary != string(b.data) {
			b.data, b.length, b.hasDump = []byte(summary), b.length-len(b.data)+len(summary), true
		}
	}
	return len(data), nil
}

func (b *suffixBuffer) String() string {
	text := strings.ToValidUTF8(string(bytes.TrimSpace(b.data[max(len(b.data)-maximumOutputLength, 0):])), "\uFFFD")
	if omittedLength := b.length - maximumOutputLength; omittedLength > 0 {
		return fmt.Sprintf("(%d bytes of output omitted; 'crashcut record' prints all)\n%s", omittedLength, text)
	}
	return text
}
