package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

// FirstCoordinatorDirectoryName is the data directory in the output of Restore, and in that of package supervisor.
const FirstCoordinatorDirectoryName = "coordinator-1"

// RestoreConfig is the input of Restore.
type RestoreConfig struct {
	// SourceDirectories has a result of Save, or data directories of stopped coordinators and storage nodes of any release.
	SourceDirectories []string
	// LedgerSource, unless empty, is the only such directory whose ledger counts.
	LedgerSource string
	// Authority is that of the new cluster.
	Authority       *credentials.Authority
	OutputDirectory string
}

// RestoreSummary describes the result of Restore.
type RestoreSummary struct {
	Summary
	// OmittedJobCount is the number of jobs that only other ledgers than RestoreConfig.LedgerSource have.
	OmittedJobCount int
	// UnreadableLedgers has the error of each source of which only the blobs were read.
	UnreadableLedgers []error
	// MayLackJobs means that one of those, or a ledger that was not refilled after its loss, may have been the only one with an acknowledged job.
	MayLackJobs bool
	// LaterStore, unless empty, is a blob directory that has seen a revision that the restored ledger lacks.
	LaterStore string
}

// Restore creates the credentials of a new cluster and the data directory of its first coordinator. The other nodes
// start empty, and catch up from that one. It modifies no source.
func Restore(ctx context.Context, config RestoreConfig) (summary RestoreSummary, err error) {
	sources, err := readSources(config)
	if err != nil {
		return summary, err
	}
	latest, err := sources.selectLedger(config.LedgerSource)
	if err != nil {
		return summary, err
	}
	content, err := ledger.Restore(latest.Snapshot.Data)
	if err != nil {
		return summary, err
	}
	source, err := blobstore.NewDirectorySource(sources.blobDirectories)
	if err != nil {
		return summary, err
	}
	err = createDirectory(config.OutputDirectory, func(directory string) error {
		dataDirectory := filepath.Join(directory, FirstCoordinatorDirectoryName)
		archive, err := blobstore.NewArchive(ctx, filepath.Join(dataDirectory, BlobDirectoryName), source)
		if err != nil {
			return err
		}
		failures := archive.AddBlobs(ctx, content.OpenView().ListLiveBlobs())
		for hash, err := range failures {
			if !errors.Is(err, blobstore.ErrNotFound) {
				return fmt.Errorf("copy blob %s: %w", hash, err)
			}
		}
		summary.Summary = newSummary(config.Authority.GetClusterID(), content, len(failures))
		summary.OmittedJobCount, summary.UnreadableLedgers = sources.countOmittedJobs(latest), sources.ledgerErrors
		summary.MayLackJobs = sources.countLostLedgers() > 0 && config.LedgerSource == "" && !sources.hasMajority()
		summary.Rollback = sources.findRollback(config.LedgerSource)
		if config.LedgerSource == "" {
			summary.LaterStore = sources.findLaterStore(latest, content)
		}
		members := replication.NewFounders(config.Authority.Coordinators)
		return errors.Join(archive.AddBases(), writeLedger(dataDirectory, summary.ClusterID, members, latest.Snapshot),
			writeCredentials(filepath.Join(directory, credentials.DirectoryName), config.Authority, content))
	})
	return summary, err
}

// writeCredentials gives each credential a name that content has not revoked, because that covers future credentials.
func writeCredentials(directory string, authority *credentials.Authority, content *ledger.Ledger) error {
	return authority.WriteDirectoryWithNames(directory, func(role credentials.Role) string {
		identity := credentials.Identity{Role: role, Name: string(role)}
		for number := 2; api.IsRevoked(content.Revoked, identity); number++ {
			identity.Name = fmt.Sprintf("%s-%d", role, number)
		}
		return identity.Name
	})
}
