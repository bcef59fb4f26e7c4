package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/stripefs"
)

func newRunCommand() *cobra.Command {
	var addresses []string
	command := &cobra.Command{
		Use:   "run --servers ADDRESS,... " + jobUsage,
		Short: "Run a workload, untraced, against running servers",
	}
	command.Flags().StringSliceVar(&addresses, "servers", nil, "addresses of metadata0, metadata1 and storage0 to storage9, in that order")
	rankCount, keyPath := addRanksFlag(command), addKeyFileFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(addresses) != stripefs.ServerCount {
			return fmt.Errorf("--servers has %d addresses, expected %d", len(addresses), stripefs.ServerCount)
		}
		ctx, stop := newInterruptContext(command)
		defer stop()
		job, _, err := loadJob(ctx, command, arguments, *rankCount)
		if err != nil {
			return err
		}
		key, err := loadKey(*keyPath, false)
		if err != nil {
			return err
		}
		return record.RunUntraced(ctx, key, addresses, job)
	}
	return command
}
