// Command cluster measures a running crashcut cluster. docs/performance.md has its results.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// options are the flags of all benchmarks.
type options struct {
	configPath, authorityPath, targetPath, faultCommand, engine string
	developerCount, buildCount, copyCount                       int
	stateBudget, tallyBudget                                    int64
	isTimelinePrinted                                           bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	var shared options
	root := &cobra.Command{
		Use:   "cluster",
		Short: "Measure a running crashcut cluster",
		Long: `Each DIR holds .trace files that --target recorded, and the manifest.json of their night if their
verdicts are to be checked. Every run submits new builds, made by appending random bytes to --target,
so no cache or earlier result helps it.`,
		SilenceUsage: true,
	}
	flags := root.PersistentFlags()
	flags.StringVar(&shared.configPath, "config", os.Getenv("CRASHCUT_CONFIG"), "the operator's client.json `FILE`")
	flags.StringVar(&shared.authorityPath, "authority", "", "authority.json `FILE`, which issues the developers' credentials")
	flags.StringVar(&shared.targetPath, "target", "", "the stripefs build `FILE`")
	flags.IntVar(&shared.developerCount, "developers", 40, "number of concurrent submitters, each with its own credential and connections")
	flags.IntVar(&shared.buildCount, "builds", 40, "number of distinct builds")
	flags.IntVar(&shared.copyCount, "copies", 1, "submit each trace this many times, with different builds")
	flags.StringVar(&shared.engine, "engine", "", "the jobs' engine (default: that of crashcut)")
	flags.Int64Var(&shared.stateBudget, "state-budget", 0, "the jobs' state budget (default: that of crashcut)")
	flags.Int64Var(&shared.tallyBudget, "tally-budget", 0, "the jobs' tally budget (default: that of crashcut)")
	flags.StringVar(&shared.faultCommand, "fault-command", "",
		"shell `COMMAND` that kills the worker named $1 at the address $2; runs for 1% of the workers per minute")
	flags.BoolVar(&shared.isTimelinePrinted, "timeline", false, "print the number of leases and the coordinators' load for each second")
	cobra.CheckErr(root.MarkPersistentFlagRequired("authority"))
	cobra.CheckErr(root.MarkPersistentFlagRequired("target"))

	addCommand := func(use, summary string, run func(context.Context, *benchmark, []traceFile) error) *cobra.Command {
		command := &cobra.Command{
			Use:   use,
			Short: summary,
			Args:  cobra.MinimumNArgs(1),
			RunE: func(command *cobra.Command, paths []string) error {
				traces, err := readTraces(paths)
				if err != nil {
					return err
				}
				b, err := openBenchmark(shared, command.OutOrStdout())
				if err != nil {
					return err
				}
				return run(command.Context(), b, traces)
			},
		}
		root.AddCommand(command)
		return command
	}
	addCommand("nights DIR...", "Time all traces at once, from the first upload to the last report", measureNights)
	addCommand("skew FILE...", "Compare the time of each trace alone with its work divided by the cores", measureSkew)
	addCommand("duplicates DIR...", "Count the explicit engine's duplicate replays with the shared table on and off", measureDuplicates)

	var workerCounts []int
	efficiency := addCommand("efficiency DIR...", "Time the same batch on several numbers of workers",
		func(ctx context.Context, b *benchmark, traces []traceFile) error {
			return measureEfficiency(ctx, b, traces, workerCounts)
		})
	efficiency.Flags().IntSliceVar(&workerCounts, "workers", []int{32, 500}, "cluster sizes; the other workers are drained")

	var interval time.Duration
	latency := addCommand("latency DIR...", "Time other developers' jobs of about 150 calls while the nights run",
		func(ctx context.Context, b *benchmark, traces []traceFile) error {
			return measureLatency(ctx, b, traces, interval)
		})
	latency.Flags().DurationVar(&interval, "interval", 100*time.Millisecond, "time between two small jobs")
	return root
}
