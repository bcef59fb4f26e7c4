package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/client"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

const retryDelay = 200 * time.Millisecond

// Summary describes the result of Save or Restore.
type Summary struct {
	ClusterID           string
	JobCount, BlobCount int
	// LostBlobCount is the number of blobs that the ledger names, and of which the source has no intact copy.
	LostBlobCount int
	// Rollback, unless empty, describes the proof that the ledger lacks acknowledged changes.
	Rollback string
}

func newSummary(clusterID string, content *ledger.Ledger, lostBlobCount int) Summary {
	return Summary{
		ClusterID: clusterID, JobCount: len(content.Jobs), BlobCount: len(content.OpenView().ListLiveBlobs()) - lostBlobCount,
		LostBlobCount: lostBlobCount,
	}
}

// IsBackup reports whether Save wrote state. It has no members, so no coordinator can rejoin the cluster from it.
func IsBackup(state replication.State) bool { return state.ClusterID != "" && len(state.Members) == 0 }

// Save creates outputDirectory with all that a running cluster had committed before the call.
func Save(
	ctx context.Context, coordinators *client.Client, credential *credentials.Credential, outputDirectory string,
) (summary Summary, err error) {
	blobs := blobstore.NewClient(credential)
	defer blobs.Close()
	blobs.GetCoordinators = coordinators.GetCoordinators
	err = createDirectory(outputDirectory, func(directory string) error {
		archive, err := blobstore.NewArchive(ctx, filepath.Join(directory, BlobDirectoryName), blobs.GetSource())
		if err != nil {
			return err
		}
		// A blob may be collected after a snapshot has named it. So each round of failures is followed by a new snapshot.
		for firstFailureTimes := (failureTimes{}); ; time.Sleep(retryDelay) {
			snapshot, err := coordinators.GetSnapshot(ctx)
			if err != nil {
				return err
			}
			content, err := ledger.Restore(snapshot.Data)
			if err != nil {
				return err
			}
			failures := archive.AddBlobs(ctx, content.OpenView().ListLiveBlobs())
			if needsRetry, err := firstFailureTimes.recordFailures(failures, coordinators.RetryTimeout); err != nil {
				return err
			} else if needsRetry {
				continue
			}
			summary = newSummary(credential.GetClusterID(), content, len(failures))
			summary.Rollback = snapshot.Rollback
			position := replication.Position{Term: snapshot.Term, Index: snapshot.Index}
			return errors.Join(archive.AddBases(), WriteRollback(directory, snapshot.Rollback),
				writeLedger(directory, summary.ClusterID, nil, replication.Snapshot{Position: position, Data: snapshot.Data}))
		}
	})
	return summary, err
}

// failureTimes has the failed downloads of each blob.
type failureTimes map[digest.Hash]blobFailure

type blobFailure struct {
	firstTime time.Time
	// wasNotFound describes the latest failure. A blob that was only unreachable may have been collected since.
	wasNotFound bool
}

// recordFailures needs no retry if each of failures is a lost blob: one that is still live, and again on no node.
func (f failureTimes) recordFailures(failures map[digest.Hash]error, timeout time.Duration) (needsRetry bool, _ error) {
	for hash, err := range failures {
		previous, hasFailedBefore := f[hash]
		if !hasFailedBefore {
			previous.firstTime = time.Now()
		}
		isNotFound := errors.Is(err, blobstore.ErrNotFound)
		f[hash] = blobFailure{previous.firstTime, isNotFound}
		_, isLocal := errors.AsType[*fs.PathError](err)
		switch {
		case isNotFound && previous.wasNotFound:
			continue
		case isLocal || !isNotFound && hasFailedBefore && time.Since(previous.firstTime) > timeout:
			return false, fmt.Errorf("copy blob %s: %w", hash, err)
		}
		needsRetry = true
	}
	return needsRetry, nil
}

// writeLedger creates the ledger of the first of members in dataDirectory.
func writeLedger(dataDirectory, clusterID string, members []replication.Member, snapshot replication.Snapshot) error {
	disk, _, err := replication.OpenDisk(filepath.Join(dataDirectory, LedgerDirectoryName), clusterID)
	if err != nil {
		return err
	}
	_, err = disk.Reset(0, members, snapshot, replication.Founding)
	return errors.Join(err, disk.ReleaseReserve(), disk.Close())
}

// createDirectory creates path atomically and durably. write must sync all that it creates.
func createDirectory(path string, write func(temporaryDirectory string) error) error {
	path = filepath.Clean(path)
	if err := durable.MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	temporaryDirectory, err := os.MkdirTemp(filepath.Dir(path), filepath.Base(path)+".incomplete-")
	if err != nil {
		return err
	}
	if err = write(temporaryDirectory); err == nil {
		err = os.Rename(temporaryDirectory, path)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(temporaryDirectory))
	}
	return durable.SyncDirectory(filepath.Dir(path))
}
