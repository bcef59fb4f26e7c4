package cli

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/recorder/faults"
)

// maximumSeedCount bounds --seeds.
const maximumSeedCount = 10000

// choiceValue is a flag that takes one of a fixed set of words.
type choiceValue struct {
	value   *string
	choices []string
}

func (c choiceValue) String() string { return *c.value }

func (c choiceValue) Type() string { return "string" }

func (c choiceValue) Set(text string) error {
	if !slices.Contains(c.choices, text) {
		return fmt.Errorf("expected one of %s", strings.Join(c.choices, ", "))
	}
	*c.value = text
	return nil
}

// addChoiceFlag adds a flag whose choices are validated, listed in the help and completed by shells.
func addChoiceFlag(command *cobra.Command, value *string, name string, choices []string, usage string) {
	command.Flags().Var(choiceValue{value, choices}, name, fmt.Sprintf(usage, strings.Join(choices, ", ")))
	if err := command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)); err != nil {
		panic(err) // The flag was added twice.
	}
}

// completeExtensions completes arguments to the files with one of the extensions.
func completeExtensions(extensions ...string) cobra.CompletionFunc {
	return cobra.FixedCompletions(extensions, cobra.ShellCompDirectiveFilterFileExt)
}

// requireArguments is a validator whose error shows the usage. maximum is -1 for no limit.
func requireArguments(minimum, maximum int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) < minimum || maximum >= 0 && len(arguments) > maximum {
			return fmt.Errorf("wrong number of arguments (%d); usage: %s", len(arguments), command.UseLine())
		}
		return nil
	}
}

// inputFlags are the flags of the commands that take INPUT arguments.
type inputFlags struct {
	suiteName   string
	targetPath  string
	checkerPath string
	disks       recording.Disks
	seed        uint64
	seedCount   int
	parallelism int
}

func (f *inputFlags) addFlags(command *cobra.Command) {
	flags, models := command.Flags(), persistence.GetModelNames()
	addTargetFlag(command, &f.targetPath)
	addCheckerFlag(command, &f.checkerPath)
	addChoiceFlag(command, &f.disks.Model, "model", models, "persistence `MODEL` of all servers: %s (default "+trace.DefaultModel+")")
	addChoiceFlag(command, &f.disks.MetadataModel, "metadata-model", models, "`MODEL` of the metadata servers (default: --model)%.0s")
	addChoiceFlag(command, &f.disks.StorageModel, "storage-model", models, "`MODEL` of the storage servers (default: --model)%.0s")
	flags.IntVar(&f.disks.SectorSize, "sector-size", trace.PageSize, "`BYTES` that a disk writes atomically: 512, 1024, 2048 or 4096")
	flags.Uint64Var(&f.seed, "seed", 0, "`NUMBER` that selects the schedule of a workload")
	flags.IntVar(&f.disks.ExecutionLimit, "executions", 0,
		"record `N` schedules and placements in each job, if that many differ, and those that its check or its races need (default: a few, chosen from the first)")
	flags.IntVar(&f.seedCount, "seeds", 1, "record `N` schedules of each workload, from --seed on, as NAME.seedK")
	flags.IntVarP(&f.parallelism, "parallelism", "j", runtime.GOMAXPROCS(0), "use up to `N` cores of this machine")
	command.ValidArgsFunction = completeExtensions("star", "trace")
}

func (f *inputFlags) validateFlags() error {
	switch size := f.disks.SectorSize; {
	case size < trace.MinSectorSize || size > trace.PageSize || size&(size-1) != 0:
		return fmt.Errorf("--sector-size is %d; expected 512, 1024, 2048 or 4096", size)
	case f.seedCount < 1 || f.seedCount > maximumSeedCount:
		return fmt.Errorf("--seeds is %d; expected 1 to %d", f.seedCount, maximumSeedCount)
	case f.disks.ExecutionLimit < 0 || f.disks.ExecutionLimit > trace.MaxExecutionCount:
		return fmt.Errorf("--executions is %d; expected 1 to %d", f.disks.ExecutionLimit, trace.MaxExecutionCount)
	case f.parallelism < 1:
		return fmt.Errorf("--parallelism is %d; expected at least 1", f.parallelism)
	}
	return nil
}

// listSources returns the valid inputs and an error for each of the others.
func (f *inputFlags) listSources(command *cobra.Command, arguments []string) ([]input.Source, []error) {
	sources, failures := input.ListSources(arguments, f.seed, f.seedCount)
	printSkippedFiles(command, arguments)
	if slices.ContainsFunc(sources, func(source input.Source) bool { return !source.IsWorkload() }) {
		for _, name := range []string{"model", "metadata-model", "storage-model", "sector-size", "seed", "seeds", "executions"} {
			if command.Flags().Changed(name) {
				fmt.Fprintf(command.ErrOrStderr(), "crashcut: warning: --%s has no effect on .trace inputs, which keep what they were recorded with\n", name)
			}
		}
	}
	if f.suiteName != "" {
		sources = append(sources, input.NewSuiteSource(f.suiteName))
	}
	return sources, failures
}

// addSuiteFlag adds --suite, with which the command needs no INPUT.
func (f *inputFlags) addSuiteFlag(command *cobra.Command) {
	addChoiceFlag(command, &f.suiteName, "suite", []string{suite.Quick, suite.Full}, "evaluate the target on a `SUITE` of generated workloads: %s")
	for _, name := range []string{"sector-size", "seed", "seeds", "executions"} {
		command.MarkFlagsMutuallyExclusive("suite", name)
	}
	command.Args = func(command *cobra.Command, arguments []string) error {
		if f.suiteName != "" {
			return nil
		}
		return requireArguments(1, -1)(command, arguments)
	}
}

func printSkippedFiles(command *cobra.Command, arguments []string) {
	for _, message := range input.DescribeSkippedFiles(arguments) {
		printError(command.ErrOrStderr(), errors.New("warning: "+message))
	}
}

const faultsUsage = "add an execution per fault of a `LIST` of server-restart, io-error and rank-kill, or none"

// optionFlags are the flags for job.Options.
type optionFlags struct{ job.Options }

func (f *optionFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	addChoiceFlag(command, &f.Engine, "engine", []string{analysis.ClassEngine, analysis.ExplicitEngine}, "`ENGINE`: %s (default: classes)")
	flags.StringVar(&f.Contract, "contract", "", "a `CONTRACT` of the target; stripefs has commit (its default), close, strict and causal")
	_ = command.RegisterFlagCompletionFunc("contract", completeContracts) // It fails only for a missing flag.
	flags.StringVar(&f.Faults, "faults", "", faultsUsage+" (default: all in a suite, otherwise none)")
	f.addBudgetFlags(command)
	addDeclarationFlags(command, &f.Declarations)
	flags.BoolVar(&f.SkipFixTests, "skip-fix-tests", false, "print untested fixes instead of evaluating the changed workloads")
	flags.BoolVar(&f.DisableSharedTable, "disable-shared-table", false, "do not share image verdicts between work units; only for measurements")
}

func (f *optionFlags) addBudgetFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.Int64Var(&f.RunBudget, "run-budget", 0, "limit each task of the class engine to `N` runs (0: the default)")
	flags.Int64Var(&f.TallyBudget, "tally-budget", 0, "limit the counting of failed states to `N` units of about 1 ms (0: the default)")
	flags.Int64Var(&f.StateBudget, "state-budget", 0, "limit the explicit engine to `N` states (0: the default)")
}

func (f *optionFlags) validateFlags() error {
	if min(f.RunBudget, f.TallyBudget, f.StateBudget) < 0 {
		return errors.New("--run-budget, --tally-budget and --state-budget must not be negative")
	}
	kinds, err := faults.ParseKinds(f.Faults)
	if f.Faults = cmp.Or(strings.Join(kinds, ","), f.Faults); err != nil {
		return fmt.Errorf("--faults: %w", err)
	}
	return nil
}
