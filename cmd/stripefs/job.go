package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
)

// jobUsage is the syntax of the arguments of loadJob.
const jobUsage = "{SCRIPT | [--ranks N] [SCRIPT] -- PROGRAM [ARGUMENT...]}"

func addRanksFlag(command *cobra.Command) *int {
	return command.Flags().Int("ranks", 0, "number of processes of PROGRAM (default: the script's ranks, or 1)")
}

// loadJob returns the job that a command's arguments describe, with the source of its script if it
// has one. A program replaces the script's run function.
func loadJob(ctx context.Context, command *cobra.Command, arguments []string, rankCount int) (record.Job, trace.Workload, error) {
	job, source := record.Job{RankCount: 1}, trace.Workload{}
	scripts, program := arguments, []string(nil)
	if dash := command.ArgsLenAtDash(); dash >= 0 {
		scripts, program = arguments[:dash], arguments[dash:]
	}
	switch {
	case len(scripts) > 1 || len(arguments) == 0:
		return job, source, fmt.Errorf("expected %s", jobUsage)
	case command.Flags().Changed("ranks") && len(program) == 0:
		return job, source, errors.New("--ranks applies only to a PROGRAM; a script sets the global `ranks`")
	case len(scripts) == 1:
		script, err := workload.ReadScript(ctx, scripts[0])
		if err != nil {
			return job, source, err
		}
		job, source = script.NewJob(ctx), script.Source
	}
	if len(program) > 0 {
		job.Run = func(rank record.Rank) error { return record.RunProgram(ctx, rank, program, os.Stderr) }
		job.RunNextJob = workload.ObserveFiles
	}
	if command.Flags().Changed("ranks") {
		job.RankCount = rankCount
	}
	return job, source, nil
}
