package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/trace"
)

// verifyConfinedRestart removes the trace at tracePath if its program has a restart that behaves differently in the sandbox.
func verifyConfinedRestart(ctx context.Context, flags sandboxFlags, tracePath string) error {
	recorded, err := trace.ReadFileWithoutData(tracePath)
	if err != nil {
		return err
	}
	arguments, hasRestart := recorded.Workload.Files[invocation.ArgumentsFile]
	if tracePath, err = filepath.Abs(tracePath); err != nil || !hasRestart {
		return err
	}
	directory, err := os.MkdirTemp("", "crashcut-probe-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	limits, requireSupport, err := flags.newConfinement(directory)
	if err != nil {
		return err
	}
	runProbe := func(limits *sandbox.Limits, execution int) (string, []byte) {
		launcher := sandbox.Launcher{Limits: limits, ScratchDirectory: directory, ReadablePaths: []string{tracePath}}
		command := launcher.NewCommand(ctx, recorded.System.ProgramPath, strings.Split(string(arguments), "\x00")[1:]...)
		return invocation.RunProbe(command, trace.GetExecutionPath(tracePath, execution))
	}
	computeDigest := func(execution int) (digest string, err error) {
		err = sandbox.RunReadOnly(directory, func() { digest, _ = runProbe(nil, execution) })
		return digest, err
	}
	expected, err := computeDigest(0)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	} else if err != nil {
		return err
	}
	if limits != nil && requireSupport() == nil { // check reports a machine without sandboxes.
		withoutPaths := *limits
		withoutPaths.ReadablePaths = nil
		if actual, _ := runProbe(&withoutPaths, 0); actual == expected {
			return nil
		}
		if actual, output := runProbe(limits, 0); actual != expected {
			const format = "the program's restart depends on a file outside its sandbox; pass --sandbox-read PATH to record and to check\n%.1000s"
			return errors.Join(fmt.Errorf(format, output), os.Remove(tracePath))
		}
	}
	return addProbeDigests(tracePath, computeDigest)
}

// addProbeDigests stores invocation.ProbeFile in each execution of the trace at tracePath.
func addProbeDigests(tracePath string, computeDigest func(execution int) (string, error)) error {
	header, err := trace.ReadHeader(tracePath)
	if err != nil {
		return err
	}
	executions := make([]*trace.Trace, header.ExecutionCount)
	for index := range executions {
		if executions[index], err = trace.ReadExecutionWithData(tracePath, index); err != nil {
			return err
		}
		digest, err := computeDigest(index)
		if err != nil {
			return err
		}
		executions[index].Workload.Files[invocation.ProbeFile] = []byte(digest)
	}
	return trace.WriteFile(tracePath, executions...)
}
