package cli

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/job/local"
)

func newCheckCommand() *cobra.Command {
	var (
		inputs         inputFlags
		options        optionFlags
		reporting      reportFlags
		confinement    sandboxFlags
		cacheDirectory string
		unitTimeout    time.Duration
	)
	command := &cobra.Command{
		Use:   "check INPUT...",
		Short: "Judge every crash state on this machine",
		Long: "Judge every crash state of each INPUT on this machine, with all cores.\n" +
			"An INPUT is a .star workload, which is recorded first, a .trace file, or a directory of them.",
		Example: "  crashcut check restart.star --witness-directory witnesses\n  crashcut check traces/ --timeout 5m --fail-fast --junit report.xml",
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := cmp.Or(inputs.validateFlags(), options.validateFlags()); err != nil {
				return err
			}
			output, err := newReporter(command, reporting)
			if err != nil {
				return err
			}
			defer output.endRun()
			host, err := openMachine(local.Config{CacheDirectory: cacheDirectory, UnitTimeout: unitTimeout}, confinement)
			if err != nil {
				return err
			}
			defer host.Close()
			sources, failures := inputs.listSources(command, arguments)
			output.rejectArguments(failures)
			output.startSources(sources, true)
			host.exploreSources(output, newPreparer(command, inputs, options, host.GetScratchDirectory(), output), sources, inputs.parallelism)
			// After an interrupt, the findings so far are still reported.
			return output.writeReports(context.WithoutCancel(command.Context()), host.getOrigin(inputs.targetPath))
		},
	}
	addConfigFlag(command)
	inputs.addFlags(command)
	inputs.addSuiteFlag(command)
	options.addFlags(command)
	confinement.addFlags(command)
	reporting.addFlags(command)
	reporting.addWaitingFlags(command)
	command.Flags().DurationVar(&unitTimeout, "unit-timeout", local.DefaultUnitTimeout, "retry a work unit that runs longer than `DURATION` (0: never)")
	// The cache makes a repeated or resumed check skip its finished units. It is off because it grows
	// without bound and makes timings warm; turn it on together with --timeout, or for repeated
	// batches. See journal/local-runs.md.
	command.Flags().StringVar(&cacheDirectory, "cache-directory", "", "keep finished work in `DIR`, so that repeating the command resumes it")
	return command
}

func newPreparer(command *cobra.Command, inputs inputFlags, options optionFlags, directory string, output *reporter) input.Preparer {
	return input.Preparer{
		Targets: newTargetFinder(command, inputs.targetPath, directory, output),
		Disks:   inputs.disks, Options: options.Options, Directory: directory,
		ReplaceChecker: newCheckerReplacer(inputs.checkerPath, directory),
	}
}
