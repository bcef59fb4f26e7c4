package cli

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// addCheckerFlag adds the --checker of the commands that judge stored traces.
func addCheckerFlag(command *cobra.Command, checkerPath *string) {
	command.Flags().StringVar(checkerPath, "checker", "", "judge the traces of programs with the executable or .star `FILE` instead of their own checker")
}

// newCheckerReplacer returns the input.Preparer.ReplaceChecker for the value of --checker. Its traces are in directory.
func newCheckerReplacer(checkerPath, directory string) func(context.Context, string) (string, error) {
	if checkerPath == "" {
		return nil
	}
	return func(ctx context.Context, tracePath string) (string, error) {
		added, err := readChecker(ctx, checkerPath)
		if err != nil {
			return "", err
		}
		executions, err := readProgramExecutions(tracePath)
		if err != nil {
			return "", err
		}
		added.attachTo(executions)
		file, err := os.CreateTemp(directory, "checker-*"+input.TraceExtension)
		if err != nil {
			return "", err
		}
		return file.Name(), errors.Join(file.Close(), trace.WriteFile(file.Name(), executions...))
	}
}

// readProgramExecutions returns the executions that trace or import would store for the program of the trace at tracePath.
func readProgramExecutions(tracePath string) ([]*trace.Trace, error) {
	executions, err := trace.ReadExecutions(tracePath)
	if err != nil {
		return nil, err
	}
	first := executions[0]
	if first.IsHistory || first.Target == "" {
		return executions, nil
	}
	if !trace.HasHistory(first) {
		return nil, errors.New(`--checker needs a trace of "crashcut trace" or "crashcut import"`)
	}
	histories, err := trace.ExtractHistories(executions)
	executions = buildHistoryTraces(histories, first.Servers[0])
	for _, t := range executions {
		t.Checker = first.Checker
		t.Workload = first.Workload
	}
	return executions, err
}

func buildHistoryTraces(histories []*sdktrace.History, disk trace.Server) (executions []*trace.Trace) {
	for index, history := range histories {
		executions = append(executions, trace.BuildHistoryTrace(history, disk))
		executions[index].Execution.Index = index
	}
	return executions
}
