package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
	if limits == nil || requireSupport() != nil { // check reports a machine without sandboxes.
		return err
	}
	runProbe := func(limits *sandbox.Limits, execution int) (string, []byte, error) {
		launcher := sandbox.Launcher{Limits: limits, ScratchDirectory: directory, ReadablePaths: []string{tracePath}}
		command := launcher.NewCommand(ctx, recorded.System.ProgramPath, strings.Split(string(arguments), "\x00")[1:]...)
		return invocation.RunProbe(command, trace.GetExecutionPath(tracePath, execution))
	}
	var expected string
	var probeErr error
	if err := sandbox.RunReadOnly(directory, func() { expected, _, probeErr = runProbe(nil, 0) }); errors.Is(err, errors.ErrUnsupported) {
		return nil
	} else if err = cmp.Or(err, probeErr); err != nil {
		return errors.Join(err, os.Remove(tracePath))
	}
	if actual, output, err := runProbe(limits, 0); err != nil {
		return errors.Join(err, os.Remove(tracePath))
	} else if actual != expected {
		const format = "the program's restart depends on a file outside its sandbox; pass --sandbox-read PATH to record and to check\n%.1000s"
		return errors.Join(fmt.Errorf(format, output), os.Remove(tracePath))
	}
	if len(flags.readablePaths) == 0 {
		return nil
	}
	return addLocalFiles(tracePath, flags.readablePaths, func(execution int) (digest string, err error) {
		if digest = expected; execution > 0 {
			digest, _, err = runProbe(limits, execution)
		}
		return digest, err
	})
}

// addLocalFiles stores invocation.LocalFilesFile for paths, and invocation.ProbeFile, in each execution of the trace at tracePath.
func addLocalFiles(tracePath string, paths []string, computeDigest func(execution int) (string, error)) error {
	hasDirectory := slices.ContainsFunc(paths, func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && info.IsDir()
	})
	header, err := trace.ReadHeader(tracePath)
	if err != nil {
		return err
	}
	absolutePaths := make([]string, len(paths))
	for index, path := range paths {
		if absolutePaths[index], err = filepath.Abs(path); err != nil {
			return err
		}
	}
	description, err := invocation.DescribeLocalFiles(absolutePaths)
	if err != nil {
		return err
	}
	executions := make([]*trace.Trace, header.ExecutionCount)
	for index := range executions {
		if executions[index], err = trace.ReadExecutionWithData(tracePath, index); err != nil {
			return err
		}
		executions[index].Workload.Files[invocation.LocalFilesFile] = description
		if hasDirectory {
			digest, err := computeDigest(index)
			if err != nil {
				return errors.Join(err, os.Remove(tracePath))
			}
			executions[index].Workload.Files[invocation.ProbeFile] = []byte(digest)
		}
	}
	return trace.WriteFile(tracePath, executions...)
}
