package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/explicit/checker"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/input/strace"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

const checkerHelp = `The checker is stored in the trace, and is called as FILE IMAGE_DIRECTORY STDOUT_FILE, with a
subdirectory per server and what the program had printed before the crash. It runs recovery, and
exit status 0 passes.`

// checkerFlags are the flags of the commands that write a trace with a checker.
type checkerFlags struct{ checkerPath, outputPath string }

func (f *checkerFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.checkerPath, "checker", "", "the executable `FILE` that judges an image")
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

// writeTrace stores the trace that produce returns, with the checker. It validates the flags first.
func (f *checkerFlags) writeTrace(command *cobra.Command, produce func() (*trace.Trace, error)) error {
	if err := validateTracePath(f.outputPath); err != nil {
		return err
	}
	program, err := checker.ReadProgram(f.checkerPath)
	if err != nil {
		return err
	}
	t, err := produce()
	if err != nil {
		return err
	}
	t.Checker, t.Target = program, ""
	if err := trace.WriteFile(f.outputPath, t); err != nil {
		return err
	}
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
	return nil
}

func newTraceCommand() *cobra.Command {
	var flags checkerFlags
	var options strace.Options
	var serverArguments []string
	disk := trace.Server{Model: trace.DefaultModel}
	command := &cobra.Command{
		Use:   "trace --server NAME=DIR... --checker FILE --output FILE -- COMMAND...",
		Short: "Trace an unmodified program with strace",
		Long: "Run COMMAND under strace, and write a trace of what it and its children do to each DIR, which\n" +
			"stands for one server's disk.\n\n" + checkerHelp,
		Example: "  crashcut trace --server disk=data --checker check.sh --output edit.trace -- sed -i s/old/new/ data/file",
		Args:    requireArguments(1, -1),
		RunE: func(command *cobra.Command, arguments []string) error {
			for _, argument := range serverArguments {
				server := strace.Server{Server: disk}
				if server.Name, server.Directory, _ = strings.Cut(argument, "="); server.Directory == "" {
					return fmt.Errorf("--server is %q; expected NAME=DIR", argument)
				}
				options.Servers = append(options.Servers, server)
			}
			options.Command = arguments
			options.Stdin, options.Stdout, options.Stderr = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
			return flags.writeTrace(command, func() (*trace.Trace, error) { return strace.Record(command.Context(), options) })
		},
	}
	flags.addFlags(command)
	command.Flags().SetInterspersed(false)
	command.Flags().StringArrayVar(&serverArguments, "server", nil, "trace the directory of a server, as `NAME=DIR` (repeatable)")
	cobra.CheckErr(command.MarkFlagRequired("server"))
	command.Flags().StringArrayVar(&options.Exclusions, "exclude", nil, "leave out the files whose name, or path from DIR, matches `PATTERN` (repeatable)")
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
			return flags.writeTrace(command, func() (*trace.Trace, error) {
				graph, err := persistence.ReadGraph(arguments[0])
				if err != nil {
					return nil, err
				}
				return graph.Trace, nil
			})
		},
	}
	flags.addFlags(command)
	return command
}
