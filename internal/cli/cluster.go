package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/supervisor"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/result/render"
)

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{Use: "cluster", Short: "Start, set up and administer a cluster"}
	command.AddCommand(
		newClusterUpCommand(),
		newClusterInitCommand(),
		newClusterIssueCommand(),
		newClusterRenewCommand(),
		newClusterRotateCommand(),
		newRevokeCommand(),
		newClusterBackupCommand(),
		newClusterRestoreCommand(),
	)
	return command
}

func newClusterUpCommand() *cobra.Command {
	var config supervisor.Config
	var options workerOptions
	workerFlags := options.newFlagSet(1)
	command := &cobra.Command{
		Use:   "up --data-directory DIR [-- COORDINATOR_FLAG...]",
		Short: "Run a whole cluster on this machine",
		Long: `Start the coordinators and workers as child processes, and write DIR/client.json when they are ready.
The command stays in the foreground and restarts children that die. Running it again with the same DIR
resumes the cluster and its jobs. Logs are in DIR/logs and process IDs in DIR/pids.`,
		Example: "  crashcut cluster up --coordinators 3 --workers 8 --data-directory /var/tmp/crashcut",
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q", arguments[0])
			}
			if config.WorkerCount < 0 {
				return fmt.Errorf("--workers is %d, expected 0 or more", config.WorkerCount)
			}
			if err := errors.Join(validateCoordinatorCount(config.CoordinatorCount), options.validateFlags()); err != nil {
				return err
			}
			if config.WorkerCount > 0 && !options.isSandboxDisabled {
				if err := sandbox.CheckSupport(command.Context(), sandbox.NewLocalLimits(options.readablePaths), os.TempDir()); err != nil {
					return wrapServiceError(err)
				}
			}
			if config.Executable, err = os.Executable(); err != nil {
				return err
			}
			config.CoordinatorArguments, config.WorkerArguments = arguments, formatFlags(workerFlags)
			config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			config.ObserveReady = func(path string) {
				fmt.Fprintf(command.OutOrStdout(), "The cluster is ready (coordinators: %d, workers: %d). Pass --config %s or set %s.\n",
					config.CoordinatorCount, config.WorkerCount, render.QuoteArgument(path), configVariable)
			}
			return wrapServiceError(supervisor.Run(command.Context(), config))
		},
	}
	flags := command.Flags()
	flags.IntVar(&config.CoordinatorCount, "coordinators", 3, "number of coordinators")
	flags.IntVar(&config.WorkerCount, "workers", runtime.GOMAXPROCS(0), "number of worker processes")
	flags.StringVar(&config.DataDirectory, "data-directory", "", "`DIR` for the cluster's credentials, ledger, blobs and logs")
	flags.StringVar(&config.Host, "host", "127.0.0.1", "`HOST` on which the coordinators of a new cluster listen")
	flags.AddFlagSet(workerFlags)
	requireFlags(command, "data-directory")
	return command
}

// formatFlags returns the arguments that give another process's flags the same values.
func formatFlags(flags *pflag.FlagSet) (arguments []string) {
	flags.VisitAll(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if slice, isSlice := flag.Value.(pflag.SliceValue); isSlice {
			values = slice.GetSlice()
		}
		for _, value := range values {
			arguments = append(arguments, "--"+flag.Name+"="+value)
		}
	})
	return arguments
}

func validateCoordinatorCount(count int) error {
	if !slices.Contains([]int{1, 3, 5}, count) {
		return fmt.Errorf("--coordinators gives %d coordinators, expected 3 or 5, or 1 for a cluster without fault tolerance", count)
	}
	return nil
}

func newClusterInitCommand() *cobra.Command {
	var addresses addressOptions
	var outputDirectory string
	command := &cobra.Command{
		Use:   "init --coordinators HOST:PORT,... --output-directory DIR",
		Short: "Create the credentials of a cluster of several machines",
		Long: `Create a cluster ID with its certificate authority, and write five files to DIR:

  coordinator.json  for each coordinator and storage node
  worker.json       for each worker
  client.json       for the operator
  authority.json    issues further credentials; no node needs it
  founding-token    for the first start of one coordinator, which removes it`,
		Example: "  crashcut cluster init --coordinators a:7400,b:7400,c:7400 --output-directory credentials",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			authorityPath := filepath.Join(outputDirectory, credentials.AuthorityFileName)
			if err := requireAbsent(authorityPath, filepath.Join(outputDirectory, credentials.CoordinatorFileName),
				filepath.Join(outputDirectory, credentials.WorkerFileName),
				filepath.Join(outputDirectory, credentials.ClientFileName)); err != nil {
				return err
			}
			authority, err := addresses.newAuthority()
			if err != nil {
				return err
			}
			if err := authority.InitializeDirectory(outputDirectory); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote the credentials of the cluster %s to %s. Keep %s off the nodes.\n",
				authority.GetClusterID(), outputDirectory, authorityPath)
			return nil
		},
	}
	addresses.addFlags(command)
	command.Flags().StringVar(&outputDirectory, "output-directory", "", "`DIR` that receives the files")
	requireFlags(command, "output-directory")
	return command
}

// addressOptions are the flags that name the nodes of a new cluster.
type addressOptions struct{ coordinators, storageNodes []string }

func (o *addressOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&o.coordinators, "coordinators", nil, "`HOST:PORT` of each coordinator, separated by commas")
	flags.StringSliceVar(&o.storageNodes, "storage-nodes", nil,
		"`HOST:PORT` of each additional storage node, separated by commas")
	requireFlags(command, "coordinators")
}

func (o *addressOptions) newAuthority() (*credentials.Authority, error) {
	addresses := slices.Concat(o.coordinators, o.storageNodes)
	if err := errors.Join(validateCoordinatorCount(len(o.coordinators)), validateAddresses(addresses)); err != nil {
		return nil, err
	}
	authority, err := credentials.NewAuthority(o.coordinators)
	if err == nil {
		authority.StorageNodes = o.storageNodes
	}
	return authority, err
}

func validateAddresses(addresses []string) error {
	for index, address := range addresses {
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			return err
		}
		if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
			return fmt.Errorf("address %q needs a host and a port from 1 to 65535", address)
		}
		if slices.Contains(addresses[:index], address) {
			return fmt.Errorf("address %s is listed twice", address)
		}
	}
	return nil
}

func requireAbsent(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already exists", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
