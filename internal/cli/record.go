package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/recorder/faults"
)

func newRecordCommand() *cobra.Command {
	var inputs inputFlags
	var outputDirectory string
	var program programFlags
	command := &cobra.Command{
		Use:   "record INPUT... --output-directory DIR",
		Short: "Run workloads on live stripefs processes and write their traces",
		Long: "Run workloads on live stripefs processes, and write NAME.trace for each NAME.star.\n" +
			"An INPUT is a .star file or a directory of them.\n\n" +
			"With '--ranks N --output FILE [SCRIPT.star] -- PROGRAM...', record N processes of a Go program\n" +
			"that uses the stripefs client. The script, if given, supplies setup and check.",
		Example: "  crashcut record workloads/ --output-directory traces --model ext4-journal\n  crashcut record --ranks 4 --output model.trace -- ./model --steps 3",
		Args:    requireArguments(1, -1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := inputs.validateFlags(); err != nil {
				return err
			}
			if command.Flags().Changed("output") || command.Flags().Changed("ranks") || program.faults != "" {
				return recordProgram(command, inputs, program, arguments)
			}
			return recordWorkloads(command, inputs, arguments, outputDirectory)
		},
	}
	inputs.addFlags(command)
	program.sandbox.addFlags(command)
	command.Flags().StringArrayVar(&program.environment, "env", nil,
		"give a PROGRAM with a restart the variable `NAME[=VALUE]`, which the trace stores; repeatable")
	command.Flags().StringVar(&outputDirectory, "output-directory", ".", "write the traces to `DIR`")
	command.Flags().StringVarP(&program.outputPath, "output", "o", "", "write the trace of PROGRAM to `FILE`, which must end in .trace")
	command.Flags().IntVar(&program.rankCount, "ranks", 0, "run `N` processes of PROGRAM (default: the script's ranks, or 1)")
	command.Flags().StringVar(&program.faults, "faults", "", faultsUsage+"; for a PROGRAM, as check and submit do for a script")
	command.MarkFlagsMutuallyExclusive("output", "output-directory")
	command.MarkFlagsMutuallyExclusive("output", "seeds")
	return command
}

type programFlags struct {
	outputPath  string
	rankCount   int
	faults      string
	sandbox     sandboxFlags
	environment []string
}

// formatDeclaration returns the entry of invocation.DeclarationVariable for the recorder's environment.
func (f programFlags) formatDeclaration() (string, error) {
	declaration := invocation.Declaration{IsSandboxDisabled: f.sandbox.isDisabled}
	if info, err := os.Stdin.Stat(); err == nil {
		declaration.HasStandardInput = info.Mode()&os.ModeNamedPipe != 0 || info.Mode().IsRegular() && info.Size() > 0
	}
	for _, path := range f.sandbox.readablePaths {
		absolutePath, err := filepath.Abs(path)
		if _, statErr := os.Stat(path); cmp.Or(err, statErr) != nil {
			return "", fmt.Errorf("--sandbox-read: %w", cmp.Or(err, statErr))
		}
		declaration.ReadablePaths = append(declaration.ReadablePaths, absolutePath)
	}
	for _, variable := range f.environment {
		name, value, hasValue := strings.Cut(variable, "=")
		if !hasValue {
			value, hasValue = os.LookupEnv(name)
		}
		if name == "" || !hasValue {
			return "", fmt.Errorf("--env is %q; expected NAME=VALUE, or the name of a variable that is set", variable)
		}
		declaration.Environment = append(declaration.Environment, name+"="+value)
	}
	encoded, err := json.Marshal(declaration)
	return invocation.DeclarationVariable + "=" + string(encoded), err
}

func recordProgram(command *cobra.Command, inputs inputFlags, program programFlags, arguments []string) error {
	dashIndex := command.ArgsLenAtDash()
	if dashIndex < 0 || dashIndex == len(arguments) || program.outputPath == "" {
		return errors.New("a program is recorded with: crashcut record --ranks N --output FILE [SCRIPT.star] -- PROGRAM...; workloads take --output-directory")
	}
	if err := validateTracePath(program.outputPath); err != nil {
		return err
	}
	target, err := (&input.Finder{Path: inputs.targetPath, Messages: command.ErrOrStderr()}).GetLocalTarget()
	if err != nil {
		return err
	}
	declaration, err := program.formatDeclaration()
	if err != nil {
		return err
	}
	targetArguments := slices.Insert(slices.Clone(arguments), dashIndex, "--")
	if command.Flags().Changed("ranks") {
		targetArguments = append([]string{"--ranks", strconv.Itoa(program.rankCount)}, targetArguments...)
	}
	if _, err := faults.ParseKinds(program.faults); err != nil {
		return fmt.Errorf("--faults: %w", err)
	} else if program.faults != "" {
		targetArguments = append([]string{"--faults", program.faults}, targetArguments...)
	}
	recorder := target.NewRecordCommand(command.Context(), inputs.disks, inputs.seed, program.outputPath, targetArguments...)
	recorder.Stdout, recorder.Stderr = command.OutOrStdout(), command.ErrOrStderr()
	recorder.Env = append(recorder.Environ(), declaration)
	if err := recorder.Run(); err != nil {
		return fmt.Errorf("%s was not recorded: %w", arguments[dashIndex], err)
	}
	return target.RequireTrace(program.outputPath)
}

func recordWorkloads(command *cobra.Command, inputs inputFlags, arguments []string, outputDirectory string) error {
	output, err := newReporter(command, reportFlags{})
	if err != nil {
		return err
	}
	defer output.endRun()
	sources, failures := input.ListSources(arguments, inputs.seed, inputs.seedCount)
	printSkippedFiles(command, arguments)
	output.addErrors(failures...)
	workloads, failures := selectWorkloads(sources)
	if output.addErrors(failures...); len(workloads) == 0 {
		return withExitStatus(exitBadInput, nil)
	}
	target, err := (&input.Finder{Path: inputs.targetPath, Messages: output}).GetLocalTarget()
	if err = cmp.Or(err, os.MkdirAll(outputDirectory, 0o755)); err != nil {
		return err
	}
	recorders := &input.RecorderPool{Target: target, Disks: inputs.disks, Messages: output}
	defer recorders.Close()
	paths := make([]string, len(workloads))
	input.ProcessSources(workloads, inputs.parallelism, func(index int, source input.Source) {
		path := filepath.Join(outputDirectory, source.Name+input.TraceExtension)
		if err := recorders.Record(command.Context(), source, path); err == nil {
			paths[index] = path
		} else if command.Context().Err() == nil {
			output.addErrors(err)
		}
	})
	for _, path := range paths {
		if path != "" {
			_, err := fmt.Fprintln(command.OutOrStdout(), path)
			output.addErrors(err)
		}
	}
	if command.Context().Err() != nil {
		output.addErrors(withExitStatus(exitIncomplete, fmt.Errorf("not all workloads were recorded: %w", command.Context().Err())))
	}
	return withExitStatus(output.status, nil)
}

// selectWorkloads returns the workloads with distinct names. Traces beside them, such as the output
// of an earlier recording, are skipped.
func selectWorkloads(sources []input.Source) (workloads []input.Source, failures []error) {
	pathsByName := map[string]string{}
	for _, source := range sources {
		earlierPath, exists := pathsByName[source.Name]
		switch {
		case !source.IsWorkload() || filepath.Clean(earlierPath) == filepath.Clean(source.Path):
		case exists:
			failures = append(failures, fmt.Errorf("%s: %s%s is already the output for %s", source.Path, source.Name, input.TraceExtension, earlierPath))
		default:
			pathsByName[source.Name] = source.Path
			workloads = append(workloads, source)
		}
	}
	if len(workloads) == 0 && len(sources) > 0 {
		failures = append(failures, fmt.Errorf("%s: already a trace; expected a %s file", sources[0].Path, input.WorkloadExtension))
	}
	return workloads, failures
}
