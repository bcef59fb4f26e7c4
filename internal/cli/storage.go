package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/node"
	"lakemoor.example/crashcut/internal/cluster/storage"
)

func newStorageCommand() *cobra.Command {
	var options nodeOptions
	command := &cobra.Command{
		Use:   "storage --credentials FILE --data-directory DIR --address HOST:PORT",
		Short: "Run one additional storage node of a cluster",
		Long: `Run a node that stores a share of the traces and targets. The coordinators store blobs too, so a
cluster needs storage nodes only if the coordinators' disks or network links are too small.`,
		Example: "  crashcut storage --credentials coordinator.json --data-directory /var/lib/crashcut --address storage1:7402",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			credential, err := readNodeCredential(options.credentialPath, credentials.Coordinator)
			if err != nil {
				return err
			}
			if !slices.Contains(credential.StorageNodes, options.address) {
				return fmt.Errorf("%s: \"storage_nodes\" does not list --address %s", options.credentialPath, options.address)
			}
			lock, err := node.LockDirectory(options.dataDirectory)
			if err != nil {
				return err
			}
			defer lock.Close()
			listener, address, err := options.openListener()
			if err != nil {
				return err
			}
			return wrapServiceError(storage.Run(command.Context(), storage.Config{Credential: credential, Address: address,
				Listener: listener, DataDirectory: options.dataDirectory, Logger: options.newLogger(command)}))
		},
	}
	options.addFlags(command, false)
	return command
}
