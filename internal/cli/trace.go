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
type checkerFlags struct{ checkerPath, outputPath, declarations string }

func (f *checkerFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.checkerPath, "checker", "", "the executable or .star `FILE` that judges an image")
	command.Flags().StringVarP(&f.outputPath, "output", "o", "", "write the trace to `FILE`, which must end in .trace")
	addDeclarationFlags(command, &f.declarations)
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

// storedChecker is the content of a checker, with the files of a script or the surroundings of a program.
type storedChecker struct {
	program []byte
	source  trace.Workload
}

func readChecker(ctx context.Context, checkerPath string) (storedChecker, error) {
	if filepath.Ext(checkerPath) != ".star" {
		program, err := checker.ReadProgram(checkerPath)
		if err != nil {
			return storedChecker{}, err
		}
		surroundings, err := checker.DescribeSurroundings(checkerPath, program)
		return storedChecker{program, trace.Workload{Files: map[string][]byte{checker.SurroundingsFile: surroundings}}}, err
	}
	loaded, err := script.Read(ctx, checkerPath)
	if err != nil {
		return storedChecker{}, err
	}
	if loaded.GetFunction(script.CheckName) == nil {
		return storedChecker{}, fmt.Errorf("%s: check is not defined, expected def check(io)", checkerPath)
	}
	for _, name := range []string{"setup", "run", "restart"} {
		if loaded.GetFunction(name) != nil {
			return storedChecker{}, fmt.Errorf("%s: %s would never be called, because a checker has only check", checkerPath, name)
		}
	}
	return storedChecker{loaded.Source.Files[loaded.Source.Main], loaded.Source}, nil
}

// attachTo makes c the checker of executions, which no target has recorded.
func (c storedChecker) attachTo(executions []*trace.Trace) {
	if executions[0].IsHistory && c.source.Main != "" {
		c.program = nil // The target runs the script itself.
	}
	for _, t := range executions {
		t.Checker = c.program
		t.Workload = c.source
	}
}

// writeTrace stores the trace that produce returns, with the checker. It validates the flags first.
func (f *checkerFlags) writeTrace(command *cobra.Command, produce func() ([]*trace.Trace, error)) error {
	if err := validateTracePath(f.outputPath); err != nil {
		return err
	}
	added, err := readChecker(command.Context(), f.checkerPath)
	if err != nil {
		return err
	}
	if f.declarations != "" && added.source.Main == "" {
		added.source.Files[readset.DeclarationsFile] = []byte(f.declarations)
	}
	executions, err := produce()
	if err != nil {
		return err
	}
	added.attachTo(executions)
	executions[0].Execution.Coverage = append(executions[0].Execution.Coverage, tracerEngineEntry)
	if err := trace.WriteFile(f.outputPath, executions...); err != nil {
		return err
	}
	f.printSummary(command, executions[0])
	return nil
}

// traceHistories returns the history traces of a program. Their default build is that at targetPath, unless that is empty.
func traceHistories(command *cobra.Command, options tracer.Options, targetPath string) ([]*trace.Trace, error) {
	defaultTarget := ""
	if targetPath != "" {
		target, err := (&input.Finder{Path: targetPath, Messages: command.ErrOrStderr()}).GetLocalTarget()
		if err != nil {
			return nil, err
		}
		defaultTarget = target.Hash.String()
	}
	histories, err := tracer.RecordHistories(command.Context(), options)
	executions := buildHistoryTraces(histories, options.Servers[0].Server)
	for _, t := range executions {
		t.Target = defaultTarget
	}
	return executions, err
}

func (f *checkerFlags) printSummary(command *cobra.Command, t *trace.Trace) {
	callCount := 0
	for _, event := range t.Events {
		if event.Op.IsDiskCall() || event.Op == trace.CallBegin && t.Calls[event.Call].Name != "mark" {
			callCount++
		}
	}
	if callCount == 0 {
		fmt.Fprintln(command.ErrOrStderr(), "crashcut: warning: nothing changed a server's directory, so the only state is the initial one")
	}
	noun := "disk calls"
	if t.IsHistory {
		noun = "calls"
	}
	fmt.Fprintf(command.ErrOrStderr(), "wrote %s with %d %s; next: crashcut check %s\n", f.outputPath, callCount, noun, f.outputPath)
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
			"stands for one server's disk. With --stripefs, each job repeats their calls on the 12 servers of\n" +
			"its build of stripefs, one rank per process, and the checker finds the recovered files in NAME.\n\n" +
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
			return flags.writeTrace(command, func() ([]*trace.Trace, error) {
				if len(stripefsArguments) > 0 {
					return traceHistories(command, options, targetPath)
				}
				return tracer.Record(command.Context(), options)
			})
		},
	}
	flags.addFlags(command)
	command.Flags().SetInterspersed(false)
	command.Flags().StringArrayVar(&serverArguments, "server", nil, "trace the directory of a server, as `NAME=DIR` (repeatable)")
	command.Flags().StringArrayVar(&stripefsArguments, "stripefs", nil, "trace a directory as if it were on stripefs, as `NAME=DIR`")
	command.Flags().StringVar(&targetPath, "target", "", "make the stripefs build `FILE` the default of the trace's jobs (default: that of each job)")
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
