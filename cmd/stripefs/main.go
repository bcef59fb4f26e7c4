// Command stripefs is one build of the file system, its recovery, the checkpoint library and the
// workload runner. crashcut calls such a build a target.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/sdk/target"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
)

// exitFailure is the exit status of an error, and crashcut's status for bad usage or input.
const exitFailure = 2

func main() {
	if err := newRootCommand().Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "stripefs:", err)
		os.Exit(target.GetExitStatus(err, exitFailure))
	}
}

func newDefinition() target.Definition {
	definition := target.Definition{
		GetGuarantees: stripefs.DeclareGuarantees,
		DiskFormat:    stripefs.DiskFormat, Contracts: oracle.ListContracts(),
		BuildProgram: oracle.BuildIndexedProgram, BuildClientPhases: oracle.BuildClientPhases,
		FileAccess: &target.FileAccess{
			RecordHistory: workload.RecordHistory, OpenFileSystem: oracle.OpenFileSystem, Placement: stripefs.GetPlacement(),
		},
	}
	definition.RecordWorkload = workload.Options{NewSelector: definition.NewSelector}.RecordSource
	return definition
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "stripefs",
		Short:         "A small parallel file system with 2 metadata servers and 10 storage servers",
		Version:       target.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(newRecordCommand(), newServeCommand(), newRunCommand(), newRecoverCommand(), newTracedServerCommand(), &cobra.Command{
		Use:    target.Subcommand,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(*cobra.Command, []string) error { return newDefinition().Serve() },
	})
	return root
}

// newInterruptContext returns a context that SIGINT or SIGTERM cancels. A second signal has its default effect.
func newInterruptContext(command *cobra.Command) (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx, stop
}
