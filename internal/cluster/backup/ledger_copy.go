// Package backup copies a cluster's ledger and blobs to a directory, and makes a new cluster from such copies. A backup
// has the layout of a coordinator's data directory, so a restore reads both alike.
package backup

import (
	"cmp"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

// The subdirectories of a coordinator's data directory and of a backup.
const (
	LedgerDirectoryName = "ledger"
	BlobDirectoryName   = "blobs"
)

// LedgerCopy is the ledger of one directory after all entries of its log.
type LedgerCopy struct {
	// Origin is a path or an address.
	Origin   string               `json:"origin"`
	Snapshot replication.Snapshot `json:"snapshot"`
	Members  []replication.Member `json:"members"`
	// IsCommitted means that Snapshot is the applied state of a running member. IsRetained is then nil.
	IsCommitted bool `json:"is_committed"`
	// IsRetained has the ID of each job that the directory names, with false if it has expired.
	IsRetained map[string]bool `json:"is_retained"`
}

// NewLedgerCopy replays the content of a disk of any release.
func NewLedgerCopy(origin string, state replication.State) (c LedgerCopy, err error) {
	c = LedgerCopy{Origin: origin, IsRetained: map[string]bool{}}
	replayed := ledger.New()
	if state.Snapshot.Position.Index > 0 {
		if replayed, err = ledger.Restore(state.Snapshot.Data); err != nil {
			return c, err
		}
	}
	// The ledger appends new jobs.
	recordNewJobs := func() {
		for _, record := range slices.Backward(replayed.Jobs) {
			if _, isKnown := c.IsRetained[record.ID]; isKnown {
				break
			}
			c.IsRetained[record.ID] = false
		}
	}
	recordNewJobs()
	c.Snapshot.Position, c.Members, err = state.ReplayEntries(func(index uint64, data []byte) error {
		command, err := ledger.DecodeCommand(data)
		if err == nil {
			replayed.Apply(index, command)
			recordNewJobs()
		}
		return err
	})
	if err != nil {
		return c, err
	}
	for _, record := range replayed.Jobs {
		c.IsRetained[record.ID] = true
	}
	c.Snapshot.Data, err = replayed.Capture()()
	return c, err
}

// countReplacements orders equal logs, because the earliest releases did not log a replacement.
func (c LedgerCopy) countReplacements() (count uint64) {
	for _, member := range c.Members {
		count += member.Generation
	}
	return count
}

// SelectLatest returns the copy that would win an election, whatever the order of copies. It has each committed entry
// if they are a majority of one history. Nothing proves that they are, so it must have the jobs of all the others.
func SelectLatest(copies []LedgerCopy) (LedgerCopy, error) {
	latest := slices.MaxFunc(copies, func(a, b LedgerCopy) int {
		return cmp.Or(a.Snapshot.Position.Compare(b.Snapshot.Position),
			cmp.Compare(a.countReplacements(), b.countReplacements()), cmp.Compare(b.Origin, a.Origin))
	})
	for _, other := range copies {
		if missingIDs := latest.listMissingJobs(other); len(missingIDs) > 0 {
			return latest, fmt.Errorf("the latest ledger is that of %s, but it lacks %d of the jobs of %s, such as %s",
				latest.Origin, len(missingIDs), other.Origin, slices.Min(missingIDs))
		}
	}
	return latest, nil
}

// listMissingJobs returns the IDs of the jobs that other retains and c has never had.
func (c LedgerCopy) listMissingJobs(other LedgerCopy) (ids []string) {
	for id, isRetained := range other.IsRetained {
		if _, isKnown := c.IsRetained[id]; isRetained && !isKnown {
			ids = append(ids, id)
		}
	}
	return ids
}
