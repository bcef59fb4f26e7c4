package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/base/heap"
	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/checker"
	"lakemoor.example/crashcut/internal/checker/readset"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/input/tracer"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

const checkerHelp = `The checker is stored in the trace, and is called as FILE IMAGE_DIRECTORY STDOUT_FILE, with a
subdirectory per server and what the program had printed before the crash. It runs recovery, and
exit status 0 passes. A FILE that ends in .star is a script whose check reads /NAME/... instead.`

// tracerEngineEntry distinguishes a trace from those of other releases, whose tracers may miss calls or orders.
var tracerEngineEntry = sdktrace.ScheduleCoverage{Kind: sdktrace.TracerEngine, Text: version.Engine}

// checkerFlags are the flags of the commands that write a trace with a checker.
type checkerFlags struct{ checkerPath, outputPath string }

func (f *checkerFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.checkerPath, "checker", "", "the executable or .star `FILE` that judges an image")
	command.Flags().StringVarP(&f.outputPath, "output", "o", "", "write the trace to `FILE`, which must end in .trace")
	cobra.CheckErr(command.MarkFlagRequired("checker"))
	cobra.CheckErr(command.MarkFlagRequired("output"))
}

// validateTracePath rejects a value of --output that the other commands would not take for a trace.
func validateTracePath(outputPath string) error {
	if !strings.HasSuffix(outputPath, input.TraceExtension) {
		return fmt.Errorf("--output is %q; expected a name that ends in %s", outputPath, input.TraceExtension)
	}
	return nil
}

// readChecker validates the flags, and returns the content of the checker, with the files of a script or the surroundings of a program.
func (f *checkerFlags) readChecker(ctx context.Context) ([]byte, trace.Workload, error) {
	if err := validateTracePath(f.outputPath); err != nil {
		return nil, trace.Workload{}, err
	}
	if filepath.Ext(f.checkerPath) != ".star" {
		program, err := checker.ReadProgram(f.checkerPath)
		if err != nil {
			return nil, trace.Workload{}, err
		}
		surroundings, err := checker.DescribeSurroundings(f.checkerPath, program)
		return program, trace.Workload{Files: map[string][]byte{checker.SurroundingsFile: surroundings}}, err
	}
	loaded, err := script.Read(ctx, f.checkerPath)
	if err != nil {
		return nil, trace.Workload{}, err
	}
	if loaded.GetFunction(script.CheckName) == nil {
		return nil, trace.Workload{}, fmt.Errorf("%s: check is not defined, expected def check(io)", f.checkerPath)
	}
	for _, name := range []string{"setup", "run", "restart"} {
		if loaded.GetFunction(name) != nil {
			return nil, trace.Workload{}, fmt.Errorf("%s: %s would never be called, because a checker has only check", f.checkerPath, name)
		}
	}
	return loaded.Source.Files[loaded.Source.Main], loaded.Source, nil
}

// addCheckerVariables completes the surroundings in source, a result of readChecker, unless that is a script.
func addCheckerVariables(ctx context.Context, program []byte, source trace.Workload, baseline *trace.Trace) error {
	if source.Main != "" {
		return nil
	}
	withChecker := *baseline
	withChecker.Checker, withChecker.Workload = program, source
	graph, states, err := readset.SampleDamagedStates(withChecker)
	if err == nil {
		source.Files[checker.SurroundingsFile], err = checker.DescribeVariables(ctx, graph, states, os.Environ())
	}
	return err
}

// writeTrace stores the trace that produce returns, with the checker. It validates the flags first.
func (f *checkerFlags) writeTrace(command *cobra.Command, produce func() ([]*trace.Trace, error)) error {
	program, source, err := f.readChecker(command.Context())
	if err != nil {
		return err
	}
	executions, err := produce()
	if err != nil {
		return err
	}
	if err := addCheckerVariables(command.Context(), program, source, executions[0]); err != nil {
		return err
	}
	for _, t := range executions {
		t.Checker, t.Workload, t.Target = program, source, ""
	}
	executions[0].Execution.Coverage = append(executions[0].Execution.Coverage, tracerEngineEntry)
	if err := trace.WriteFile(f.outputPath, executions...); err != nil {
		return err
	}
	f.printSummary(command, executions[0])
	return nil
}

// writeTargetTrace traces a program, and has the target at targetPath repeat its calls and store the trace.
func (f *checkerFlags) writeTargetTrace(command *cobra.Command, options tracer.Options, targetPath string) (err error) {
	ctx, request := command.Context(), protocol.HistoryRequest{Disk: options.Servers[0].Server, OutputPath: f.outputPath}
	if request.Checker, request.Script, err = f.readChecker(ctx); err != nil {
		return err
	}
	if request.Script.Main != "" {
		request.Checker = nil
	}
	target, err := (&input.Finder{Path: targetPath, Messages: command.ErrOrStderr()}).GetLocalTarget()
	if err != nil {
		return err
	}
	var baseline *trace.Trace
	if request.Histories, baseline, err = tracer.RecordHistory(ctx, options); err != nil {
		return err
	}
	if err := addCheckerVariables(ctx, request.Checker, request.Script, baseline); err != nil {
		return err
	}
	request.Histories[0].Coverage = append(request.Histories[0].Coverage, tracerEngineEntry)
	client, err := protocol.StartTarget(ctx, target, target.Path)
	if err != nil {
		return err
	}
	defer client.Close()
	if err := client.RecordHistory(request); err != nil {
		return fmt.Errorf("repeat the program's calls on %s: %w", target.Path, err)
	}
	t, err := trace.ReadFileWithoutData(f.outputPath)
	if err == nil {
		f.printSummary(command, t)
	}
	return err
}

func (f *checkerFlags) printSummary(command *cobra.Command, t *trace.Trace) {
	diskCallCount := 0
	for _, event := range t.Events {
		if event.Op.IsDiskCall() {
			diskCallCount++
		}
	}
	if diskCallCount == 0 {
		fmt.Fprintln(command.ErrOrStderr(), "crashcut: warning: nothing changed a server's directory, so the only state is the initial one")
	}
	fmt.Fprintf(command.ErrOrStderr(), "wrote %s with %d disk calls; next: crashcut check %s\n", f.outputPath, diskCallCount, f.outputPath)
}

func newTraceCommand() *cobra.Command {
	var flags checkerFlags
	options := tracer.Options{Limits: tracer.DefaultLimits}
	var serverArguments, stripefsArguments []string
	var targetPath string
	disk := trace.Server{Model: trace.DefaultModel}
	command := &cobra.Command{
		Use:   "trace (--server NAME=DIR... | --stripefs NAME=DIR) --checker FILE --output FILE -- COMMAND...",
		Short: "Trace an unmodified program",
		Long: "Run COMMAND, and write a trace of what it and its children do to each DIR, which\n" +
			"stands for one server's disk. With --stripefs, their calls are repeated on the 12 servers of\n" +
			"stripefs, one rank per process, and the checker finds the recovered files in NAME.\n\n" +
			"A concurrent COMMAND then runs again in a sandbox, on private copies and with calls held back,\n" +
			"to test which of its threads and processes wait for each other.\n\n" + checkerHelp,
		Example: "  crashcut trace --server disk=data --checker check.sh --output edit.trace -- sed -i s/old/new/ data/file",
		Args:    requireArguments(1, -1),
		RunE: func(command *cobra.Command, arguments []string) error {
			flagName := "--server"
			if len(stripefsArguments) > 1 {
				return errors.New("--stripefs is repeated; expected one directory that holds all files")
			} else if len(stripefsArguments) == 1 {
				flagName, serverArguments = "--stripefs", stripefsArguments
			}
			for _, argument := range serverArguments {
				server := tracer.Server{Server: disk}
				if server.Name, server.Directory, _ = strings.Cut(argument, "="); server.Directory == "" {
					return fmt.Errorf("%s is %q; expected NAME=DIR", flagName, argument)
				}
				options.Servers = append(options.Servers, server)
			}
			heap.LimitGarbage(heap.RecorderGarbageSize)
			options.Command = arguments
			options.Stdin, options.Stdout, options.Stderr = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
			if len(stripefsArguments) > 0 {
				return flags.writeTargetTrace(command, options, targetPath)
			}
			return flags.writeTrace(command, func() ([]*trace.Trace, error) {
				return tracer.Record(command.Context(), options)
			})
		},
	}
	flags.addFlags(command)
	command.Flags().SetInterspersed(false)
	command.Flags().StringArrayVar(&serverArguments, "server", nil, "trace the directory of a server, as `NAME=DIR` (repeatable)")
	command.Flags().StringArrayVar(&stripefsArguments, "stripefs", nil, "trace a directory as if it were on stripefs, as `NAME=DIR`")
	command.Flags().StringVar(&targetPath, "target", "", "the stripefs build `FILE` for --stripefs (default: beside crashcut, or on PATH)")
	command.MarkFlagsOneRequired("server", "stripefs")
	command.MarkFlagsMutuallyExclusive("server", "stripefs")
	command.MarkFlagsMutuallyExclusive("server", "target")
	command.Flags().BoolVar(&options.RecordsStacks, "stacks", false, "name the library function and the source line of each call")
	command.Flags().StringArrayVar(&options.Exclusions, "exclude", nil, "leave out the files whose name, or path from DIR, matches `PATTERN` (repeatable)")
	command.Flags().IntVar(&options.MaxRerunCount, "reruns", options.MaxRerunCount,
		"repeat a concurrent command at most `N` times")
	command.Flags().DurationVar(&options.HoldTime, "hold-time", options.HoldTime,
		"hold a call for at least `DURATION` while another task may continue")
	command.Flags().DurationVar(&options.Timeout, "rerun-timeout", options.Timeout, "end the reruns after `DURATION`")
	addChoiceFlag(command, &disk.Model, "model", persistence.GetModelNames(), "persistence `MODEL` of all servers: %s")
	command.Flags().IntVar(&disk.SectorSize, "sector-size", trace.PageSize, "`BYTES` that a disk writes atomically: 512, 1024, 2048 or 4096")
	return command
}

func newImportCommand() *cobra.Command {
	var flags checkerFlags
	command := &cobra.Command{
		Use:               "import FILE.jsonl --checker FILE --output FILE",
		Short:             "Make a trace from another tracer's events",
		Long:              "Make a trace from events in the JSON Lines interchange format. Marks are the printed lines.\n\n" + checkerHelp,
		Example:           "  crashcut import events.jsonl --checker check.sh --output events.trace",
		Args:              requireArguments(1, 1),
		ValidArgsFunction: completeExtensions("jsonl"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.writeTrace(command, func() ([]*trace.Trace, error) {
				graph, err := persistence.ReadGraph(arguments[0])
				if err != nil {
					return nil, err
				}
				return []*trace.Trace{graph.Trace}, validateImportedTrace(graph)
			})
		},
	}
	flags.addFlags(command)
	return command
}

// validateImportedTrace returns an error for the attributes and the symbolic links that no real image can hold.
func validateImportedTrace(g *persistence.Graph) error {
	for _, events := range [][]trace.Event{g.Trace.Setup, g.Trace.Events} {
		for index := range events {
			event := &events[index]
			if name, isUser := strings.CutPrefix(event.Name, "user."); event.Op == trace.Setxattr && (!isUser || name == "") {
				return fmt.Errorf("setxattr on %s has the name %q, expected user.NAME", event.Path, event.Name)
			}
		}
	}
	directory, err := os.MkdirTemp("", "crashcut-import-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	for index, state := range []persistence.Set{g.NewSet(), g.NewPersistSet()} {
		err := image.NewBuilder(g).Build(state).WriteDirectory(filepath.Join(directory, fmt.Sprint(index)))
		if errors.Is(err, image.ErrLinkLeavesImage) { // Other errors are those of this machine.
			return errors.Unwrap(err)
		}
	}
	return nil
}
