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
	configPath, authorityPath, crashcutPath, buildDirectory, faultCommand string
	developerCount, copyCount                                             int
	submitFlags, referencePaths                                           []string
	isTimelinePrinted                                                     bool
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
		Long: `Each DIR holds traces or scripts, and the manifest.json of their night if their verdicts are to be checked.
Each developer runs "crashcut submit" with one of the builds of bench/cluster/builds.sh. No run reuses the
results of an earlier one, but the caches are cold only in the first run on a cluster.`,
		SilenceUsage: true,
	}
	flags := root.PersistentFlags()
	flags.StringVar(&shared.configPath, "config", os.Getenv("CRASHCUT_CONFIG"), "the operator's client.json `FILE`")
	flags.StringVar(&shared.authorityPath, "authority", "", "authority.json `FILE`, which issues the developers' credentials")
	flags.StringVar(&shared.crashcutPath, "crashcut", "crashcut", "the client `PROGRAM`")
	flags.StringVar(&shared.buildDirectory, "builds", "", "`DIR` with the developers' builds")
	flags.StringSliceVar(&shared.referencePaths, "reference", nil, "`FILE` from 'check --json', whose states and findings each job must have")
	flags.IntVar(&shared.developerCount, "developers", 40, "number of concurrent submitters, each with its own credential and connections")
	flags.IntVar(&shared.copyCount, "copies", 1, "submit each trace this many times, with different builds")
	flags.StringSliceVar(&shared.submitFlags, "submit-flag", nil, "a further `FLAG` of each submission, such as --engine=explicit")
	flags.StringVar(&shared.faultCommand, "fault-command", "",
		"shell `COMMAND` that kills the worker named $1 at the address $2; runs for 1% of the workers per minute")
	flags.BoolVar(&shared.isTimelinePrinted, "timeline", false, "print the number of leases and the coordinators' load for each second")
	cobra.CheckErr(root.MarkPersistentFlagRequired("authority"))
	cobra.CheckErr(root.MarkPersistentFlagRequired("builds"))

	addCommand := func(use, summary string, run func(context.Context, *benchmark, []inputFile) error) *cobra.Command {
		command := &cobra.Command{
			Use:   use,
			Short: summary,
			Args:  cobra.MinimumNArgs(1),
			RunE: func(command *cobra.Command, paths []string) error {
				traces, err := listInputs(paths)
				if err != nil {
					return err
				}
				b, err := openBenchmark(shared, command.OutOrStdout())
				if err != nil {
					return err
				}
				defer os.RemoveAll(b.scratchDirectory)
				return run(command.Context(), b, traces)
			},
		}
		root.AddCommand(command)
		return command
	}
	addCommand("nights DIR...", "Time all traces at once, from the first upload to the last report", measureNights)

	var interval time.Duration
	latency := addCommand("latency DIR...", "Time other developers' jobs of about 150 calls while the nights run",
		func(ctx context.Context, b *benchmark, traces []inputFile) error {
			return measureLatency(ctx, b, traces, interval)
		})
	latency.Flags().DurationVar(&interval, "interval", 100*time.Millisecond, "time between two small jobs")
	return root
}
