package cli

import (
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
	runProbe := func(limits *sandbox.Limits) (string, []byte) {
		launcher := sandbox.Launcher{Limits: limits, ScratchDirectory: directory, ReadablePaths: []string{tracePath}}
		return invocation.RunProbe(launcher.NewCommand(ctx, recorded.System.ProgramPath, strings.Split(string(arguments), "\x00")[1:]...), tracePath)
	}
	var expected string
	if err := sandbox.RunReadOnly(directory, func() { expected, _ = runProbe(nil) }); errors.Is(err, errors.ErrUnsupported) {
		return nil
	} else if err != nil {
		return err
	}
	if actual, output := runProbe(limits); actual != expected {
		const format = "the program's restart depends on a file outside its sandbox; pass --sandbox-read PATH to record and to check\n%.1000s"
		return errors.Join(fmt.Errorf(format, output), os.Remove(tracePath))
	}
	if len(flags.readablePaths) == 0 {
		return nil
	}
	openedPaths, err := invocation.ListOpenedFiles(flags.readablePaths, func() { runProbe(limits) })
	if err != nil {
		return err
	}
	// The readable directories may also hold the program, its trace and other processes' temporary files.
	openedPaths = slices.DeleteFunc(openedPaths, func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || slices.ContainsFunc([]string{tracePath, recorded.System.ProgramPath, sandbox.OwnProgramPath}, func(ownPath string) bool {
			own, err := os.Stat(ownPath)
			return err == nil && os.SameFile(info, own)
		})
	})
	return addLocalFiles(tracePath, slices.Concat(flags.readablePaths, openedPaths))
}

// addLocalFiles stores invocation.LocalFilesFile for paths in each execution of the trace at tracePath.
func addLocalFiles(tracePath string, paths []string) error {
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
	}
	return trace.WriteFile(tracePath, executions...)
}
