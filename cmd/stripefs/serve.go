package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
)

func newServeCommand() *cobra.Command {
	var address, model string
	var peerAddresses []string
	var keyPath *string
	command := &cobra.Command{
		Use:   "serve NAME DIRECTORY",
		Short: "Run one server, untraced, and print its address",
		Long: `Run the server NAME (metadata0, metadata1, storage0 ... storage9) on DIRECTORY, which is formatted
if it is empty or missing. After a kill or a power loss, start it again at the same address, and running
jobs continue. It accepts only clients with its key file, which it creates if that is missing.`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			server, err := stripefs.FindServer(arguments[0])
			if err != nil {
				return err
			}
			key, err := loadKey(*keyPath, true)
			if err != nil {
				return err
			}
			directory := arguments[1]
			local, err := lockOrCreateDirectory(directory)
			if err != nil {
				return err
			}
			defer local.Close()
			ctx, stop := newInterruptContext(command)
			defer stop()
			host := wire.NewTCPHost(ctx, func(ctx context.Context) (wire.Network, error) {
				return dialPeers(ctx, key, peerAddresses)
			})
			handler, markCleanStop, err := stripefs.StartProcess(server, local, host, model, rand.Text())
			if err != nil {
				return fmt.Errorf("%s: %w", directory, err)
			}
			listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
			if err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), listener.Addr())
			if err := host.Serve(key.NewListener(listener), handler); err != nil {
				return err
			}
			return markCleanStop()
		},
	}
	command.Flags().StringVar(&address, "listen", "127.0.0.1:0", "TCP address; port 0 picks a free one")
	command.Flags().StringVar(&model, "model", stripefs.DefaultModel, "persistence model of the local file system")
	command.Flags().StringSliceVar(&peerAddresses, "servers", nil, "addresses of all servers in order, if they call each other")
	keyPath = addKeyFileFlag(command)
	return command
}

func dialPeers(ctx context.Context, key *wire.Key, addresses []string) (wire.Network, error) {
	if len(addresses) != stripefs.ServerCount {
		return nil, fmt.Errorf("the server calls another one, but --servers has %d addresses, expected %d", len(addresses), stripefs.ServerCount)
	}
	network, err := key.Dial(ctx, addresses)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = network.Close() })
	return stripefs.NewMemberNetwork(network), nil
}

// lockOrCreateDirectory makes no stat of an existing directory, as os.MkdirAll would. Inside a checker, each path
// whose times are read costs one more run per crash state.
func lockOrCreateDirectory(directory string) (*disk.OS, error) {
	if local, err := disk.LockDirectory(directory); !errors.Is(err, fs.ErrNotExist) {
		return local, err
	}
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, err
	}
	return disk.LockDirectory(directory)
}
