// Package cli implements the commands of crashcut, one file per command.
package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/base/version"
)

// Execute runs the command that arguments name and returns its exit status. Cancelling ctx
// interrupts the command.
func Execute(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.ExecuteContext(ctx)
	if err != nil {
		printError(stderr, err)
	}
	return int(getExitStatus(err))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "crashcut",
		Short: "Find the crashes of a parallel file system that leave files broken",
		Long: `crashcut records a workload on every server of a parallel file system, judges every state that
a crash can leave, and reports the missing orderings behind each failure.

Exit status, the first that applies:
  2  bad usage or input
  4  the service refused a job
  5  the service could not be reached, or a job ended in error
  1  some state failed, for a finding that is not an accepted risk
  3  some states are unexplorable, or a job is incomplete or cancelled
  0  all other states passed`,
		Example:       "  crashcut check restart.star",
		Version:       version.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	root.AddCommand(
		newRecordCommand(),
		newCheckCommand(),
		newCountCommand(),
		newSubmitCommand(),
		newStatusCommand(),
		newWaitCommand(),
		newReportCommand(),
		newCancelCommand(), newRemoveCommand(),
		newResumeCommand(),
		newContinueCommand(),
		newStatesCommand(),
		newReplayCommand(),
		newVerifyCommand(),
		newAcceptCommand(),
		newWebCommand(),
		newTraceCommand(),
		newImportCommand(),
		newClusterCommand(),
		newCoordinatorCommand(),
		newWorkerCommand(), newExecutorCommand(),
		newStorageCommand(),
		newNodesCommand(),
	)
	return root
}
