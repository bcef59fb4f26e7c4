// Command traced generates a night of real programs, traces them, judges the traces, and compares the verdicts with the expected ones.
// README.md describes its use.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"
)

type commandFlags struct {
	nightOptions
	parallelism          int
	isNative, onlyTraces bool
}

func main() {
	if newCommand().Execute() != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	var flags commandFlags
	command := &cobra.Command{
		Use:          "traced DIRECTORY [-- check|submit FLAG...]",
		Short:        "Generate, trace and judge a night of real programs",
		Args:         cobra.MinimumNArgs(1),
		SilenceUsage: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := filepath.Abs(arguments[0])
			if err != nil {
				return err
			}
			judgeArguments := arguments[1:]
			if len(judgeArguments) == 0 {
				judgeArguments = []string{"check"}
			}
			return runNight(command.Context(), command.OutOrStdout(), nightDirectory(directory), flags, judgeArguments)
		},
	}
	command.Flags().Uint64Var(&flags.seed, "seed", 1, "seed of the night")
	command.Flags().IntVar(&flags.jobCount, "count", 300, "number of programs")
	command.Flags().StringSliceVar(&flags.kinds, "kind", nil, "generate only these kinds: "+strings.Join(listKinds(), ", "))
	command.Flags().IntVar(&flags.minimumBytes, "minimum-bytes", 100_000, "lower bound of a program's data")
	command.Flags().IntVar(&flags.maximumBytes, "maximum-bytes", 100_000_000, "upper bound of a program's data")
	command.Flags().IntVar(&flags.parallelism, "jobs", max(1, runtime.GOMAXPROCS(0)/4), "programs to trace at a time")
	command.Flags().BoolVar(&flags.onlyTraces, "only-trace", false, "end after tracing")
	command.Flags().BoolVar(&flags.isNative, "native", false, "only run each program without crashcut, and its checker on the final files")
	return command
}

func runNight(ctx context.Context, output io.Writer, directory nightDirectory, flags commandFlags, judgeArguments []string) error {
	jobs, err := flags.listJobs()
	if err != nil {
		return err
	}
	if err := directory.create(flags.nightOptions); err != nil {
		return err
	}
	traceCosts, traceErr := runJobs(jobs, max(1, flags.parallelism), func(job generatedJob) (commandCost, error) {
		if flags.isNative {
			return directory.runJob(ctx, job, "native")
		}
		return directory.traceJob(ctx, job)
	})
	if flags.isNative || flags.onlyTraces || len(traceCosts) == 0 {
		return traceErr
	}
	reports, cost, err := directory.judgeTraces(ctx, judgeArguments)
	if err != nil {
		return errors.Join(traceErr, err)
	}
	unexpected, err := printTable(output, jobs, traceCosts, reports)
	fmt.Fprintf(output, "crashcut %s: %.1f s, %.0f core-seconds in that command\n", judgeArguments[0], cost.WallSeconds, cost.CPUSeconds)
	if len(unexpected) > 0 {
		err = errors.Join(err, fmt.Errorf("%d jobs lack their expected verdict:\n%s", len(unexpected), strings.Join(unexpected, "\n")))
	}
	return errors.Join(traceErr, err)
}
