package cli

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"strconv"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/cluster/credentials"
)

// nodeOptions are the flags that the commands for one node have in common.
type nodeOptions struct {
	credentialPath, dataDirectory string
	address, listenAddress        string
	isVerbose                     bool
}

// addFlags adds the flags to command.
func (o *nodeOptions) addFlags(command *cobra.Command, isWorker bool) {
	flags := command.Flags()
	flags.StringVar(&o.credentialPath, "credentials", "", "`FILE` from 'crashcut cluster init'")
	flags.StringVar(&o.dataDirectory, "data-directory", "", "`DIR` for this node's data")
	flags.StringVar(&o.address, "address", "", "`HOST:PORT` at which other nodes reach this one")
	flags.StringVar(&o.listenAddress, "listen", "", "`HOST:PORT` to listen on (default: --address)")
	flags.BoolVar(&o.isVerbose, "verbose", false, "write debug messages to the log")
	if requireFlags(command, "credentials"); isWorker {
		flags.Lookup("data-directory").Usage += " (default: a new one in $TMPDIR, which is removed at the end)"
		flags.Lookup("address").Usage += " (default: a free port of the interface that reaches the coordinators)"
	} else {
		requireFlags(command, "data-directory", "address")
	}
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// openListener opens the node's listener, and returns --address with a port of 0 replaced by the listener's.
func (o *nodeOptions) openListener() (listener net.Listener, address string, err error) {
	host, port, err := net.SplitHostPort(o.address)
	if err != nil {
		return nil, "", fmt.Errorf("--address: %w", err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return nil, "", fmt.Errorf("--address %s names no host that other nodes can reach; pass a wildcard address to --listen", o.address)
	}
	if listener, err = net.Listen("tcp", cmp.Or(o.listenAddress, o.address)); err != nil {
		return nil, "", err
	}
	if port == "0" {
		port = strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
	}
	return listener, net.JoinHostPort(host, port), nil
}

func (o *nodeOptions) newLogger(command *cobra.Command) *slog.Logger {
	options := &slog.HandlerOptions{Level: slog.LevelInfo}
	if o.isVerbose {
		options.Level = slog.LevelDebug
	}
	return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options))
}

func readNodeCredential(path string, expectedRole credentials.Role) (*credentials.Credential, error) {
	credential, err := credentials.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if role := credential.GetIdentity().Role; role != expectedRole {
		return nil, fmt.Errorf("%s: the credential has the role %s, expected %s", path, role, expectedRole)
	}
	return credential, nil
}

// wrapServiceError gives the failure of a running node or cluster its exit status.
func wrapServiceError(err error) error {
	if err == nil {
		return nil
	}
	return withExitStatus(exitError, err)
}
