package cli

import (
	"fmt"
	"net/http"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/coordinator"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/node"
	"lakemoor.example/crashcut/internal/result/web"
)

func newCoordinatorCommand() *cobra.Command {
	var options nodeOptions
	var config coordinator.Config
	command := &cobra.Command{
		Use:   "coordinator --credentials FILE --data-directory DIR --address HOST:PORT",
		Short: "Run one coordinator of a cluster",
		Long: `Run one of the 1, 3 or 5 coordinators that store the jobs and schedule their work.

The same command line serves for the first start, for a restart, and after the loss of the data
directory. A starting coordinator cannot know whether its disk is current, so it waits until it has
heard from both others (or, of five, from three that are running).

A new cluster starts when one coordinator has the founding-token of 'crashcut cluster init'. It renames
that file, so that the cluster is founded only once.

To replace a dead machine, start a coordinator with an empty directory and --replace.`,
		Example: `  crashcut coordinator --credentials coordinator.json --data-directory /var/lib/crashcut --address host1:7400
  crashcut coordinator --credentials coordinator.json --data-directory /var/lib/crashcut --address host4:7400 --replace host1:7400`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			limits := config.Limits
			if config.LedgerBytes > coordinator.MaximumLedgerBytes {
				return fmt.Errorf("--maximum-ledger-bytes is %d, limit is %d, because a snapshot is sent as one message", config.LedgerBytes, coordinator.MaximumLedgerBytes)
			}
			if min(limits.ActiveJobCount, limits.DeveloperJobCount, limits.PendingUnitCount, limits.RetainedJobCount, config.SnapshotThreshold) <= 0 ||
				config.MinimumFreeBytes <= 0 || config.LedgerBytes <= 0 || config.Retention <= 0 || config.BlobGracePeriod <= 0 {
				return fmt.Errorf("each limit and duration must be positive; see '%s --help'", command.CommandPath())
			}
			if config.Credential, err = readNodeCredential(options.credentialPath, credentials.Coordinator); err != nil {
				return err
			}
			if config.FoundingToken == "" {
				config.FoundingToken = credentials.GetFoundingToken(filepath.Dir(options.credentialPath))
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
			config.Address, config.DataDirectory, config.Logger = address, options.dataDirectory, options.newLogger(command)
			config.NewPageHandler = func(server *coordinator.Server) http.Handler { return web.NewHandler(server) }
			// Each garbage collection scans the stacks of thousands of connections. The ballast is never touched.
			defer runtime.KeepAlive(make([]byte, 64<<20))
			return wrapServiceError(coordinator.Run(command.Context(), listener, config))
		},
	}
	options.addFlags(command, false)
	flags, defaults := command.Flags(), coordinator.DefaultLimits
	flags.StringSliceVar(&config.Peers, "peers", nil, "`HOST:PORT,...` of all coordinators (default: those in --credentials)")
	flags.StringVar(&config.ReplacedAddress, "replace", "", "take over from the dead coordinator at `HOST:PORT`")
	flags.StringVar((*string)(&config.FoundingToken), "founding-token", "",
		"`FILE` that permits the first start of the cluster (default: founding-token beside --credentials)")
	flags.IntVar(&config.Limits.ActiveJobCount, "maximum-active-jobs", defaults.ActiveJobCount, "refuse new jobs while `N` are queued or running")
	flags.IntVar(&config.Limits.DeveloperJobCount, "maximum-developer-jobs", defaults.DeveloperJobCount, "the same for the `N` jobs of one developer")
	flags.IntVar(&config.Limits.PendingUnitCount, "maximum-pending-units", defaults.PendingUnitCount, "refuse new jobs while `N` work units are pending")
	flags.IntVar(&config.Limits.RetainedJobCount, "maximum-retained-jobs", defaults.RetainedJobCount, "refuse new jobs while `N` are stored, finished or not")
	flags.Int64Var(&config.LedgerBytes, "maximum-ledger-bytes", coordinator.DefaultLedgerBytes, "keep the stored jobs within `N` bytes, and one developer's large ones within a sixth")
	flags.Int64Var(&config.MinimumFreeBytes, "minimum-free-bytes", blobstore.DefaultMinimumFreeBytes, "refuse new jobs while the disk has fewer than `N` bytes free")
	flags.IntVar(&config.SnapshotThreshold, "snapshot-threshold", coordinator.DefaultSnapshotThreshold, "replace the log with a snapshot when it has grown by `N` bytes")
	flags.BoolVar(&config.Policy.DisablesProbation, "disable-probation", false, "commit the results of a new worker without the confirmation of another")
	flags.DurationVar(&config.Retention, "retention", coordinator.DefaultRetention, "how long a finished job and its blobs are kept")
	flags.DurationVar(&config.BlobGracePeriod, "blob-grace-period", blobstore.DefaultGracePeriod, "how long a blob that no job needs is kept")
	return command
}
