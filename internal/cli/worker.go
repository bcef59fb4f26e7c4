package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/node"
	"lakemoor.example/crashcut/internal/cluster/worker"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

// workerOptions are the flags of the worker command that "cluster up" has too.
type workerOptions struct {
	slotCount                                         int
	memoryMebibytes, scratchMebibytes, cacheMebibytes int64
	unitTimeout                                       time.Duration
	scratchParent                                     string
	readablePaths                                     []string
	isSandboxDisabled                                 bool
}

func (o *workerOptions) newFlagSet(defaultSlotCount int) *pflag.FlagSet {
	flags := pflag.NewFlagSet("worker", pflag.ContinueOnError)
	flags.IntVar(&o.slotCount, "slots", defaultSlotCount, "number of units that a worker executes at once")
	flags.Int64Var(&o.memoryMebibytes, "memory-limit", 2048, "`MiB` of memory for the submitted code of one unit, and again for its trace")
	flags.Int64Var(&o.scratchMebibytes, "scratch-limit", 4096, "`MiB` of scratch files for one unit")
	flags.Int64Var(&o.cacheMebibytes, "cache-size", worker.DefaultCacheBytes>>20, "`MiB` of traces and targets that a worker keeps on disk")
	flags.DurationVar(&o.unitTimeout, "unit-timeout", worker.DefaultUnitTimeout, "time after which a unit is stopped and retried")
	flags.StringVar(&o.scratchParent, "scratch-directory", "", "`DIR` in which images are built (default /dev/shm, if it is suitable)")
	flags.StringArrayVar(&o.readablePaths, "sandbox-read", nil, "absolute `PATH` that submitted code may read besides /usr, /bin and /lib; repeatable")
	// This switch saves a few milliseconds per unit. It is off because it gives every developer the
	// worker's credential. It is for a trusted team on a kernel without user namespaces; see journal/sandbox.md.
	flags.BoolVar(&o.isSandboxDisabled, "disable-sandbox", false, "run submitted code with the worker's own privileges and without limits")
	return flags
}

func (o *workerOptions) validateFlags() error {
	if o.slotCount < 1 || o.memoryMebibytes < 1 || o.scratchMebibytes < 1 || o.cacheMebibytes < 1 || o.unitTimeout <= 0 {
		return errors.New("--slots, --memory-limit, --scratch-limit, --cache-size and --unit-timeout must be positive")
	}
	for _, path := range o.readablePaths {
		if !filepath.IsAbs(path) {
			return fmt.Errorf("--sandbox-read %s is not an absolute path", path)
		}
	}
	return nil
}

func newWorkerCommand() *cobra.Command {
	var options workerOptions
	var nodeFlags nodeOptions
	var config worker.Config
	var reserveMebibytes uint32
	command := &cobra.Command{
		Use:   "worker --credentials FILE",
		Short: "Run one worker of a cluster",
		Long: `Run one worker. It leases units from the coordinators that the credential names, and exchanges blobs
and shared table entries with other workers at --address. On SIGTERM it stops leasing and finishes its units.`,
		Example: "  crashcut worker --credentials worker.json --data-directory /var/cache/crashcut --address worker17:7401",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.validateFlags(); err != nil {
				return err
			}
			if config.IdleTimeout < 0 {
				return fmt.Errorf("--idle-timeout is %s, expected a positive duration", config.IdleTimeout)
			}
			config.ReserveBytes = int(reserveMebibytes) << 20
			if !command.Flags().Changed("memory-reserve") && !command.Flags().Changed("slots") {
				config.ReserveBytes = worker.GetDefaultReserveBytes()
			}
			return runWorker(command, nodeFlags, options, config)
		},
	}
	nodeFlags.addFlags(command, true)
	command.Flags().AddFlagSet(options.newFlagSet(runtime.GOMAXPROCS(0)))
	command.Flags().StringVar(&config.Name, "name", "", "name that is unique in the cluster (default: from the host name and the data directory)")
	command.Flags().Uint32Var(&reserveMebibytes, "memory-reserve", 0,
		"`MiB` that stay resident for the next units (default: 1024, up to a quarter of the memory; 0 with --slots)")
	command.Flags().DurationVar(&config.DrainTimeout, "drain-timeout", worker.DefaultDrainTimeout, "time that running units may take after SIGTERM")
	command.Flags().DurationVar(&config.IdleTimeout, "idle-timeout", 0, "exit after `DURATION` without a unit (default: never)")
	return command
}

// executorCommandName is the command of the processes in which a worker executes its units.
const executorCommandName = "execute-units"

func newExecutorCommand() *cobra.Command {
	return &cobra.Command{Use: executorCommandName, Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return worker.ServeExecutor(analysis.ExecuteUnit) }}
}

func runWorker(command *cobra.Command, nodeFlags nodeOptions, options workerOptions, config worker.Config) (err error) {
	if config.Credential, err = readNodeCredential(nodeFlags.credentialPath, credentials.Worker); err != nil {
		return err
	}
	if nodeFlags.address == "" {
		if nodeFlags.address, err = findLocalAddress(config.Credential.Coordinators); err != nil {
			return err
		}
	}
	if nodeFlags.dataDirectory == "" {
		temporary, err := execution.CreateScratchRoot(os.TempDir())
		if err != nil {
			return err
		}
		defer temporary.Close()
		nodeFlags.dataDirectory = filepath.Join(temporary.Path, "data")
	}
	if config.DataDirectory, err = filepath.Abs(nodeFlags.dataDirectory); err != nil {
		return err
	}
	lock, err := node.LockDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	hostName, err := os.Hostname()
	if err != nil {
		return err
	}
	if config.Listener, config.Address, err = nodeFlags.openListener(); err != nil {
		return err
	}
	config.Name = cmp.Or(config.Name, fmt.Sprintf("%s-%.6s", hostName, digest.HashBytes([]byte(config.DataDirectory))))
	config.Executor, config.Logger = analysis.ExecuteUnit, nodeFlags.newLogger(command)
	config.ExecutorArguments, config.ReapsOrphans = []string{executorCommandName}, true
	config.SlotCount, config.UnitTimeout = options.slotCount, options.unitTimeout
	config.CacheBytes, config.ScratchParent = options.cacheMebibytes<<20, options.scratchParent
	if !options.isSandboxDisabled {
		config.Sandbox = &sandbox.Limits{MemoryBytes: options.memoryMebibytes << 20, ScratchBytes: options.scratchMebibytes << 20}
		config.Sandbox.ReadablePaths = slices.Concat(options.readablePaths, sandbox.ListActiveEnvironments())
	}
	// Workers that share a machine must not each collect garbage on all its cores. The extra thread
	// keeps heartbeats and shared table requests from waiting behind the units.
	runtime.GOMAXPROCS(config.SlotCount + 1)
	process.SetOwnTimerSlack()
	return wrapServiceError(worker.Run(command.Context(), config))
}

// findLocalAddress returns port 0 at the source address of the route to one of coordinators. It sends them no packet.
func findLocalAddress(coordinators []string) (address string, failures error) {
	for _, coordinator := range coordinators {
		connection, err := net.Dial("udp", coordinator)
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		source := connection.LocalAddr().(*net.UDPAddr).IP
		_ = connection.Close() // Nothing was written.
		// A coordinator on this machine may resolve to the loopback interface, although the others do not.
		if address = net.JoinHostPort(source.String(), "0"); !source.IsLoopback() {
			break
		}
	}
	if address == "" {
		return "", fmt.Errorf("no route to a coordinator gives a default for --address: %w", failures)
	}
	return address, nil
}
