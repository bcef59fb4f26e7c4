package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/client"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

// sourceSet is the content of the directories of a RestoreConfig.
type sourceSet struct {
	blobDirectories []string
	ledgers         []LedgerCopy
	// ledgerErrors has an element for each directory of a coordinator whose ledger is missing or damaged.
	ledgerErrors []error
	// intactMembers has the owner of each coordinator's ledger that is not being refilled.
	intactMembers map[slotOccupant]bool
	// earlierPositions has the end of each ledger of a format without an origin, by its owner.
	earlierPositions map[slotOccupant]replication.Position
	// emptiedCount is the number of the other coordinators' ledgers, each of which has replaced a lost one.
	emptiedCount int
	// rollbacks maps each directory to the result of ReadRollback.
	rollbacks map[string]string
	clusterID string
}

// slotOccupant identifies the last process that wrote a ledger. Two disks of one member differ only in Incarnation and Nonce.
type slotOccupant struct {
	slot   int
	member replication.Member
}

func readSources(config RestoreConfig) (*sourceSet, error) {
	sources := &sourceSet{
		intactMembers: map[slotOccupant]bool{}, earlierPositions: map[slotOccupant]replication.Position{}, rollbacks: map[string]string{},
	}
	directories := slices.Clone(config.SourceDirectories)
	if config.LedgerSource != "" && !slices.Contains(directories, config.LedgerSource) {
		directories = append(directories, config.LedgerSource)
	}
	for _, directory := range directories {
		if err := sources.addDirectory(directory, config.LedgerSource != ""); err != nil {
			return nil, err
		}
	}
	// A ledger without an origin may be partly refilled, unless no other is later.
	for owner, position := range sources.earlierPositions {
		if !slices.ContainsFunc(sources.ledgers, func(c LedgerCopy) bool { return c.Snapshot.Position.Compare(position) > 0 }) {
			sources.intactMembers[owner] = true
		}
	}
	return sources, nil
}

func (s *sourceSet) addDirectory(directory string, admitsOtherClusters bool) error {
	if blobstore.IsStoreDirectory(directory) { // It is that of a storage node.
		s.blobDirectories = append(s.blobDirectories, directory)
		return nil
	}
	ledgerDirectory, blobDirectory := filepath.Join(directory, LedgerDirectoryName), filepath.Join(directory, BlobDirectoryName)
	if _, err := os.Stat(ledgerDirectory); err != nil && !blobstore.IsStoreDirectory(blobDirectory) {
		return fmt.Errorf("%s is no intact backup or directory of a stopped coordinator or storage node: %w", directory, err)
	}
	s.blobDirectories = append(s.blobDirectories, blobDirectory)
	rollback, err := ReadRollback(directory)
	if err != nil {
		return err
	}
	s.rollbacks[directory] = rollback
	state, err := replication.ReadDisk(ledgerDirectory)
	if err != nil {
		err = fmt.Errorf("%s is no intact backup or directory of a stopped coordinator: %w", directory, err)
		if errors.Is(err, replication.ErrInUse) || errors.Is(err, fs.ErrPermission) {
			return err
		}
		s.ledgerErrors = append(s.ledgerErrors, err)
		return nil
	}
	s.clusterID = cmp.Or(s.clusterID, state.ClusterID)
	if state.ClusterID != "" && state.ClusterID != s.clusterID && !admitsOtherClusters {
		return fmt.Errorf("%s belongs to the cluster %s, and an earlier argument to %s", directory, state.ClusterID, s.clusterID)
	}
	current, err := NewLedgerCopy(directory, state)
	if err != nil {
		s.ledgerErrors = append(s.ledgerErrors, fmt.Errorf("%s: %w", directory, err))
		return nil
	}
	s.ledgers = append(s.ledgers, current)
	switch hasSlot := state.Slot < len(state.Members); {
	case hasSlot && state.Origin != replication.Emptied:
		s.intactMembers[slotOccupant{state.Slot, state.Members[state.Slot]}] = true
	case hasSlot && state.ClusterID == "" && current.Snapshot.Position.Index > 0: // Earlier formats have no origin.
		s.earlierPositions[slotOccupant{state.Slot, state.Members[state.Slot]}] = current.Snapshot.Position
	case state.Origin == replication.Emptied: // That of a backup is Founding.
		s.emptiedCount++
	}
	return nil
}

// selectLedger returns the ledger of ledgerSource, or if that is empty, the latest.
func (s *sourceSet) selectLedger(ledgerSource string) (LedgerCopy, error) {
	candidates := slices.DeleteFunc(slices.Clone(s.ledgers), func(c LedgerCopy) bool { return ledgerSource != "" && c.Origin != ledgerSource })
	if len(candidates) == 0 {
		return LedgerCopy{}, errors.Join(append(s.ledgerErrors,
			fmt.Errorf("found no intact ledger in %s", cmp.Or(ledgerSource, "the directories; pass a backup or a coordinator's directory too")))...)
	}
	latest, err := SelectLatest(candidates)
	if err != nil {
		return latest, fmt.Errorf("%w; pass the directory whose jobs are to be restored to --ledger-from", err)
	}
	return latest, nil
}

// countLostLedgers counts those that are damaged, removed or not yet refilled.
func (s *sourceSet) countLostLedgers() int { return len(s.ledgerErrors) + s.emptiedCount }

// hasMajority reports whether the intact ledgers include one with each committed entry. Only the latest known
// occupant of each slot counts, because a replaced machine or disk is in none of the later quorums. If the lost ledgers
// can be those of a majority, then an intact ledger may be an outdated copy of a damaged one.
func (s *sourceSet) hasMajority() bool {
	occupants := map[int]replication.Member{}
	for _, source := range s.ledgers {
		for slot, member := range source.Members {
			if member.Compare(occupants[slot]) > 0 {
				occupants[slot] = member
			}
		}
	}
	intactCount := 0
	for slot, member := range occupants {
		if s.intactMembers[slotOccupant{slot, member}] {
			intactCount++
		}
	}
	return intactCount > len(occupants)/2 && s.countLostLedgers() <= len(occupants)/2
}

// findLaterStore returns a blob directory that has recorded a later revision than selected has, or one of another history, or the
// empty string. Only an input with a coordinator's ledger claims to be current: a backup is known to precede the stores.
func (s *sourceSet) findLaterStore(selected LedgerCopy, content *ledger.Ledger) string {
	claimsToBeCurrent := slices.ContainsFunc(s.ledgers, func(c LedgerCopy) bool { return len(c.Members) > 0 })
	for _, directory := range s.blobDirectories {
		revision, _ := blobstore.ReadRevision(directory) // An unreadable file proves nothing.
		observed := client.ReadObservation(directory, s.clusterID)
		if claimsToBeCurrent && max(revision, observed.Revision) > selected.Snapshot.Position.Index || content.HasDivergedFrom(observed) {
			return directory
		}
	}
	return ""
}

// findRollback returns the proof in ledgerSource, or if that is empty, in any directory. A coordinator can have stopped before
// it adopted the proof of another.
func (s *sourceSet) findRollback(ledgerSource string) string {
	if ledgerSource != "" {
		return s.rollbacks[ledgerSource]
	}
	return cmp.Or(slices.Sorted(maps.Values(s.rollbacks))...)
}

func (s *sourceSet) countOmittedJobs(selected LedgerCopy) int {
	var ids []string
	for _, other := range s.ledgers {
		ids = append(ids, selected.listMissingJobs(other)...)
	}
	slices.Sort(ids)
	return len(slices.Compact(ids))
}
