package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/stripefs"
)

func newRecoverCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "recover DIRECTORY",
		Short: "Repair the disks of a stopped cluster, which are DIRECTORY/metadata0 and so on",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			disks := make([]disk.Disk, stripefs.ServerCount)
			for server := range disks {
				local, err := disk.LockDirectory(filepath.Join(arguments[0], stripefs.GetServerName(server)))
				if err != nil {
					return err
				}
				defer local.Close()
				disks[server] = local
			}
			for _, runStep := range []func([]disk.Disk) error{stripefs.Recover, stripefs.AcceptDisks} {
				if err := stripefs.RunWithReserves(func() error { return runStep(disks) }, disks...); err != nil {
					return fmt.Errorf("recover %s: %w", arguments[0], err)
				}
			}
			return nil
		},
	}
}
