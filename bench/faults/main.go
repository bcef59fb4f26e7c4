// Command faults records the clients of a cluster while its machines fail, and checks the record against
// the promises in docs/testing.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/test/fault/history"
)

func main() {
	root := &cobra.Command{Use: "faults", Short: "Check the service's promises while machines fail", SilenceUsage: true}
	root.AddCommand(newLocalCommand(), newPrepareCommand(), newRecordCommand(), newCheckCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newCheckCommand() *cobra.Command {
	var faultLog string
	command := &cobra.Command{
		Use:   "check HISTORY [WORKER_LOG...]",
		Short: "Check a recorded history, with the logs of the workers that ran with --verbose",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			h, err := history.ReadFile(arguments[0])
			for _, path := range arguments[1:] {
				err = errors.Join(err, h.AddWorkerLog(path))
			}
			if faultLog != "" {
				err = errors.Join(err, h.AddFaultLog(faultLog))
			}
			if err != nil {
				return err
			}
			return reportHistory(command.OutOrStdout(), h)
		},
	}
	command.Flags().StringVar(&faultLog, "fault-log", "", "`FILE` with one JSON object per injected fault, for the figures")
	return command
}

// reportHistory prints the figures and the violations, and returns an error unless all promises were kept.
func reportHistory(output io.Writer, h history.History) error {
	history.PrintSummary(output, h)
	violations := history.Check(h)
	for _, violation := range violations {
		fmt.Fprintln(output, "VIOLATION", violation)
	}
	switch {
	case len(violations) > 0:
		return errors.New("a promise was broken")
	case !h.IsFinished:
		return errors.New("the run did not finish")
	}
	fmt.Fprintln(output, "no violations")
	return nil
}
