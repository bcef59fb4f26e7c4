package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/stripefs"
)

func newRecoverCommand() *cobra.Command {
	var acceptsEarlierCopy bool
	command := &cobra.Command{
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
			if err := stripefs.RecoverCluster(disks, acceptsEarlierCopy); err != nil {
				return fmt.Errorf("recover %s: %w", arguments[0], err)
			}
			return nil
		},
	}
	command.Flags().BoolVar(&acceptsEarlierCopy, "accept-earlier-copy", false,
		"accept directories that are earlier copies, and lose what has been stored since")
	return command
}
