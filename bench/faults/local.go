package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/test/fault"
	"lakemoor.example/crashcut/test/fault/load"
	"lakemoor.example/crashcut/test/release"
)

const (
	historyName = "history.json.gz"
	// explicitInterval selects every n-th form of the patterns for the explicit engine.
	explicitInterval = 3
)

// nightOptions select the workloads of a night.
type nightOptions struct {
	night.Options
	coreCount          int
	hasStagedWorkloads bool
	workloadPattern    string
	// releaseDirectory, unless empty, has the programs to use instead of those of this module.
	releaseDirectory string
	// releaseCommit is the commit of those programs.
	releaseCommit string
}

func (o *nightOptions) addFlags(flags *pflag.FlagSet) {
	o.Scale = 1
	flags.Uint64Var(&o.Seed, "seed", 1, "seed of the night, and of the order and the victims of the faults")
	flags.IntVar(&o.Count, "count", 300, "number of workloads for the class engine")
	flags.IntVar(&o.coreCount, "cores", min(runtime.GOMAXPROCS(0), 8), "number of cores to use, and of workers")
	flags.BoolVar(&o.hasStagedWorkloads, "staged", false, "replace the hard workloads by ones with many kinds of units and a large trace")
	flags.StringVar(&o.workloadPattern, "workloads", "", "use only the workloads whose ENGINE-NAME matches `REGEXP`")
	flags.StringVar(&o.releaseCommit, "release", release.Commits[len(release.Commits)-1], "`COMMIT` of the earlier release")
	flags.StringVar(&o.releaseDirectory, "programs", "",
		"use the crashcut and stripefs in `DIR`, such as an earlier release's, instead of building them")
}

func (o *nightOptions) prepareNight(ctx context.Context, directory string) (*load.Night, error) {
	classWorkloads, nightError := night.Generate(o.Options)
	hardWorkloads, hardError := fault.GenerateHardWorkloads(32, 40, 48)
	if o.hasStagedWorkloads {
		hardWorkloads, hardError = fault.GenerateStagedWorkloads()
	}
	forms, formError := fault.SelectExplicitForms("")
	if err := errors.Join(nightError, hardError, formError); err != nil {
		return nil, err
	}
	if o.releaseDirectory != "" {
		isNewer := func(workload night.Workload) bool { return !release.HasPattern(ctx, o.releaseCommit, workload.Pattern) }
		classWorkloads, forms = slices.DeleteFunc(classWorkloads, isNewer), slices.DeleteFunc(forms, isNewer)
	}
	var explicitWorkloads []night.Workload
	for chunk := range slices.Chunk(forms, explicitInterval) {
		explicitWorkloads = append(explicitWorkloads, chunk[o.Seed%uint64(len(chunk))])
	}
	if o.hasStagedWorkloads {
		explicitWorkloads = explicitWorkloads[:1]
	}
	pattern, err := regexp.Compile(o.workloadPattern)
	if err != nil {
		return nil, fmt.Errorf("--workloads: %w", err)
	}
	selectWorkloads := func(engine string, workloads []night.Workload) []night.Workload {
		return slices.DeleteFunc(workloads, func(workload night.Workload) bool { return !pattern.MatchString(engine + "-" + workload.Name) })
	}
	classWorkloads = selectWorkloads(analysis.ClassEngine, slices.Concat(classWorkloads, hardWorkloads))
	if explicitWorkloads = selectWorkloads(analysis.ExplicitEngine, explicitWorkloads); min(len(classWorkloads), len(explicitWorkloads)) == 0 {
		return nil, fmt.Errorf("--workloads %q must match a workload of each engine", o.workloadPattern)
	}
	if programDirectory := filepath.Join(directory, "bin"); o.releaseDirectory == "" {
		err = fault.BuildPrograms(ctx, programDirectory)
	} else {
		err = os.CopyFS(programDirectory, os.DirFS(o.releaseDirectory))
	}
	if err != nil {
		return nil, err
	}
	return fault.PrepareNight(ctx, directory, classWorkloads, explicitWorkloads, o.coreCount)
}

func newPrepareCommand() *cobra.Command {
	var options nightOptions
	command := &cobra.Command{
		Use:   "prepare DIR",
		Short: "Build the programs, record a night and check it undisturbed",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, err := options.prepareNight(command.Context(), arguments[0])
			return err
		},
	}
	options.addFlags(command.Flags())
	return command
}

func newLocalCommand() *cobra.Command {
	var options nightOptions
	var scenario fault.Scenario
	var nightDirectory string
	var upgrades bool
	command := &cobra.Command{
		Use:   "local",
		Short: "Run a night on a cluster on this machine, inject every fault, and check the history",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if min(scenario.DeveloperCount, options.coreCount-1) < 1 {
				return errors.New("--developers must be at least 1, and --cores at least 2")
			} else if scenario.CoordinatorCount != 3 && scenario.CoordinatorCount != 5 {
				return fmt.Errorf("--coordinators is %d, expected 3 or 5", scenario.CoordinatorCount)
			}
			if scenario.Directory, err = os.MkdirTemp("", "crashcut-faults-"); err != nil {
				return err
			}
			scenario.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			fmt.Fprintln(command.OutOrStdout(), "The logs and the history are written to", scenario.Directory)
			if upgrades && nightDirectory == "" && options.releaseDirectory == "" {
				options.releaseDirectory = filepath.Join(scenario.Directory, "release")
				if err := release.BuildPrograms(command.Context(), options.releaseCommit, options.releaseDirectory); err != nil {
					return err
				}
			}
			if nightDirectory == "" {
				scenario.Night, err = options.prepareNight(command.Context(), filepath.Join(scenario.Directory, "night"))
			} else {
				scenario.Night, err = load.ReadNight(nightDirectory)
			}
			if err != nil {
				return err
			}
			scenario.Seed, scenario.WorkerCount, scenario.ConcurrentJobCount = options.Seed, options.coreCount, len(scenario.Night.References)
			if upgrades {
				// Scripts need this program's client library, which is tested only with the latest release.
				scenario.Night.OmitsScripts = options.releaseCommit != release.Commits[len(release.Commits)-1]
				scenario.NextProgram = filepath.Join(scenario.Directory, "next", "crashcut")
				err = fault.BuildPrograms(command.Context(), filepath.Dir(scenario.NextProgram))
			}
			if err == nil && upgrades {
				err = scenario.Night.ComputeNextReferences(command.Context(), scenario.NextProgram, options.coreCount)
			}
			if err != nil {
				return err
			}
			if scenario.HasStagedWorkloads = options.hasStagedWorkloads; len(scenario.FaultNames) == 0 {
				scenario.FaultNames = scenario.ListFaults()
			}
			h, err := fault.Run(command.Context(), scenario)
			return errors.Join(err, h.WriteFile(filepath.Join(scenario.Directory, historyName)), reportHistory(command.OutOrStdout(), h))
		},
	}
	flags := command.Flags()
	options.addFlags(flags)
	flags.StringVar(&nightDirectory, "night", "", "use the `DIR` that 'faults prepare' wrote, instead of a new night")
	flags.StringSliceVar(&scenario.FaultNames, "faults", nil, "the faults to inject, by default all; a name may be repeated")
	flags.IntVar(&scenario.CoordinatorCount, "coordinators", 3, "number of coordinators: 3 or 5")
	flags.IntVar(&scenario.StorageNodeCount, "storage-nodes", 0, "number of storage nodes besides the coordinators")
	flags.DurationVar(&scenario.Retention, "retention", 0, "let finished jobs expire after `DURATION`")
	flags.BoolVar(&upgrades, "upgrade", false, "upgrade the nodes and the developers from --release to this module's programs")
	flags.IntVar(&scenario.DeveloperCount, "developers", 40, "number of developers")
	flags.DurationVar(&scenario.FullDiskPeriod, "full-disk-period", time.Minute, "how long the disks of all coordinators stay full")
	return command
}
