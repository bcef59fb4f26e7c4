package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

// FirstCoordinatorDirectoryName is the data directory in the output of Restore, and in that of package supervisor.
const FirstCoordinatorDirectoryName = "coordinator-1"

// RestoreConfig is the input of Restore.
type RestoreConfig struct {
	// SourceDirectories has a result of Save, or data directories of stopped coordinators of any release.
	SourceDirectories []string
	// LedgerSource, unless empty, is the only such directory whose ledger counts.
	LedgerSource string
	// Authority is that of the new cluster.
	Authority       *credentials.Authority
	OutputDirectory string
}

// Restore creates the credentials of a new cluster and the data directory of its first coordinator. The other nodes
// start empty, and catch up from that one. It modifies no source.
func Restore(ctx context.Context, config RestoreConfig) (summary Summary, err error) {
	ledgerSources := config.SourceDirectories
	if config.LedgerSource != "" {
		ledgerSources = []string{config.LedgerSource}
	}
	latest, err := readLatestLedger(ledgerSources)
	if err != nil {
		return summary, err
	}
	content, err := ledger.Restore(latest.Snapshot.Data)
	if err != nil {
		return summary, err
	}
	var blobDirectories []string
	for _, directory := range slices.Concat(config.SourceDirectories, ledgerSources) {
		blobDirectories = append(blobDirectories, filepath.Join(directory, BlobDirectoryName))
	}
	source, err := blobstore.NewDirectorySource(slices.Compact(slices.Sorted(slices.Values(blobDirectories))))
	if err != nil {
		return summary, err
	}
	err = createDirectory(config.OutputDirectory, func(directory string) error {
		dataDirectory := filepath.Join(directory, FirstCoordinatorDirectoryName)
		archive, err := blobstore.NewArchive(ctx, filepath.Join(dataDirectory, BlobDirectoryName), source)
		if err != nil {
			return err
		}
		failures := archive.AddBlobs(ctx, content.ListLiveBlobs())
		for hash, err := range failures {
			if !errors.Is(err, blobstore.ErrNotFound) {
				return fmt.Errorf("copy blob %s: %w", hash, err)
			}
		}
		summary = newSummary(config.Authority.GetClusterID(), content, len(failures))
		members := replication.NewFounders(config.Authority.Coordinators)
		return errors.Join(archive.AddBases(), writeLedger(dataDirectory, summary.ClusterID, members, latest.Snapshot),
			config.Authority.WriteDirectory(filepath.Join(directory, credentials.DirectoryName)))
	})
	return summary, err
}

func readLatestLedger(directories []string) (LedgerCopy, error) {
	var copies []LedgerCopy
	clusterID := ""
	for _, directory := range directories {
		state, err := replication.ReadDisk(filepath.Join(directory, LedgerDirectoryName))
		if err != nil {
			return LedgerCopy{}, fmt.Errorf("%s is no intact backup or directory of a stopped coordinator: %w", directory, err)
		}
		clusterID = cmp.Or(clusterID, state.ClusterID)
		if state.ClusterID != "" && state.ClusterID != clusterID {
			return LedgerCopy{}, fmt.Errorf("%s belongs to the cluster %s, and an earlier argument to %s",
				directory, state.ClusterID, clusterID)
		}
		current, err := NewLedgerCopy(directory, state)
		if err != nil {
			return LedgerCopy{}, fmt.Errorf("%s: %w", directory, err)
		}
		copies = append(copies, current)
	}
	latest, err := SelectLatest(copies)
	if err != nil {
		return latest, fmt.Errorf("%w; pass the directory whose jobs are to be restored to --ledger-from", err)
	}
	return latest, nil
}
