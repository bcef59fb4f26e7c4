package cli

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/cluster/backup"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/result/render"
)

func newClusterBackupCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "backup --output-directory DIR",
		Short: "Copy the jobs, blobs and revocations of a running cluster",
		Long: `Create DIR with all that the cluster had acknowledged when the command began. The cluster keeps working.
DIR appears once it is complete and synced. It needs an operator's credential, and holds none.`,
		Example: "  crashcut cluster backup --output-directory /backups/crashcut-$(date +%F)",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := requireAbsent(filepath.Clean(outputDirectory)); err != nil {
				return err
			}
			cluster, err := openCluster(command)
			if err != nil {
				return err
			}
			defer cluster.Close()
			summary, err := backup.Save(command.Context(), cluster.Client, cluster.Credential, outputDirectory)
			if err != nil {
				return wrapServiceError(err)
			}
			fmt.Fprintf(command.OutOrStdout(), "Saved the cluster %s to %s (jobs: %d, blobs: %d).\n",
				summary.ClusterID, outputDirectory, summary.JobCount, summary.BlobCount)
			return reportLosses(summary, "no node has")
		},
	}
	addConfigFlag(command)
	command.Flags().StringVar(&outputDirectory, "output-directory", "", "new `DIR` for the backup")
	requireFlags(command, "output-directory")
	return command
}

func newClusterRestoreCommand() *cobra.Command {
	var config backup.RestoreConfig
	var addresses addressOptions
	command := &cobra.Command{
		Use:   "restore SOURCE... --coordinators HOST:PORT,... --output-directory DIR",
		Short: "Make a new cluster from a backup",
		Long: `Make a cluster with a new ID, at any addresses. SOURCE is a result of 'crashcut cluster backup', or the
data directory of each stopped coordinator and storage node, of any release. No SOURCE is modified.

  DIR/credentials    as from 'crashcut cluster init'. No earlier credential is valid; issue new ones
  DIR/coordinator-1  the data directory of the first of --coordinators. All other nodes start empty

'crashcut cluster up --data-directory DIR' runs the cluster on this machine.`,
		Example: "  crashcut cluster restore /backups/monday --coordinators a:7400,b:7400,c:7400 --output-directory restored",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, sourceDirectories []string) (err error) {
			config.SourceDirectories = sourceDirectories
			if err := requireAbsent(filepath.Clean(config.OutputDirectory)); err != nil {
				return err
			}
			if config.Authority, err = addresses.newAuthority(); err != nil {
				return err
			}
			summary, err := backup.Restore(command.Context(), config)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Made the cluster %s (jobs: %d, blobs: %d).\n"+
				"Start %s with the data directory %s, and all other nodes with empty ones.\n"+
				"Give each node and developer a credential of %s.\n",
				summary.ClusterID, summary.JobCount, summary.BlobCount, addresses.coordinators[0],
				filepath.Join(config.OutputDirectory, backup.FirstCoordinatorDirectoryName),
				filepath.Join(config.OutputDirectory, credentials.DirectoryName))
			return reportRestoreLosses(command, summary)
		},
	}
	addresses.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&config.OutputDirectory, "output-directory", "", "new `DIR` for the credentials and the data")
	flags.StringVar(&config.LedgerSource, "ledger-from", "", "restore the jobs of this `SOURCE` (default: the latest)")
	requireFlags(command, "output-directory")
	return command
}

func reportRestoreLosses(command *cobra.Command, summary backup.RestoreSummary) error {
	for _, err := range summary.UnreadableLedgers {
		fmt.Fprintf(command.ErrOrStderr(), "Only the blobs were read: %s\n", render.EscapeText(err.Error()))
	}
	if summary.OmittedJobCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "--ledger-from has omitted %d jobs that another SOURCE has.\n", summary.OmittedJobCount)
	}
	err := reportLosses(summary.Summary, "no SOURCE has")
	if summary.LaterStore != "" {
		err = withExitStatus(exitIncomplete, errors.Join(
			fmt.Errorf("%s has seen a later revision than the intact ledgers have, or one of another history, so they may lack acknowledged jobs", summary.LaterStore), err))
	}
	if summary.MayLackJobs {
		return withExitStatus(exitIncomplete,
			errors.Join(errors.New("the intact ledgers are no majority of the coordinators, so they may lack acknowledged jobs"), err))
	}
	return err
}

// reportLosses returns the error for what a backup and a restore can both lack.
func reportLosses(summary backup.Summary, subject string) error {
	err := reportLostBlobs(summary, subject)
	if summary.Rollback == "" {
		return err
	}
	return withExitStatus(exitIncomplete, errors.Join(
		fmt.Errorf("the output is usable, but may lack acknowledged jobs, because the coordinators have reported: %s", summary.Rollback), err))
}

func reportLostBlobs(summary backup.Summary, subject string) error {
	if summary.LostBlobCount == 0 {
		return nil
	}
	return withExitStatus(exitIncomplete, fmt.Errorf("%s an intact copy of %d more blobs; "+
		"their jobs keep their reports, but must be submitted again to run or to give witnesses",
		subject, summary.LostBlobCount))
}
