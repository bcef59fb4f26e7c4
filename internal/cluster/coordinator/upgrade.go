package coordinator

import (
	"context"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/backup"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

// Directories without a cluster ID need not share a history, so their logs never meet in Raft. Each stays unchanged
// until all members run this release. All then replace it with the same snapshot: that of backup.SelectLatest. A member
// that comes later copies the state of one that has an ID, and so is like any old disk.

// upgradeLedger replaces the content of disk, which is s.earlierLedger.
func (s *Server) upgradeLedger(ctx context.Context, disk *replication.Disk) (replication.State, error) {
	var chosen backup.LedgerCopy
	const warning = "the data directory is of an earlier release, and stays unchanged until all coordinators run this one"
	if err := s.waitForPeers(ctx, warning, func() (err error) {
		chosen, err = s.chooseLedger(ctx)
		return err
	}); err != nil {
		return replication.State{}, err
	}
	addresses := replication.ListAddresses(chosen.Members)
	slot := slices.Index(addresses, s.config.Address)
	if slot < 0 {
		return replication.State{}, fmt.Errorf("%w: the members are %v", replication.ErrReplaced, addresses)
	}
	s.config.Logger.Info("upgrading the ledger", "origin", chosen.Origin, "position", chosen.Snapshot.Position)
	return disk.Reset(slot, chosen.Members, chosen.Snapshot, replication.Established)
}

func (s *Server) chooseLedger(ctx context.Context) (backup.LedgerCopy, error) {
	own := *s.earlierLedger.Load()
	addresses := replication.ListAddresses(own.Members)
	if announced := s.announcedMembers.Load(); announced != nil {
		addresses = replication.ListAddresses(*announced)
	}
	descriptions, err := s.describePeers(ctx, addresses)
	for _, peer := range descriptions {
		if peer.AppliedIndex > 0 {
			return getLedgerCopy.callPeer(ctx, s, peer.Address, api.Empty{})
		}
	}
	if err != nil {
		return own, fmt.Errorf("all of %v must run this release, a lost one with an empty directory: %w", addresses, err)
	}
	copies := []backup.LedgerCopy{own}
	for _, peer := range descriptions {
		if !peer.IsUpgrading {
			continue
		}
		other, err := getLedgerCopy.callPeer(ctx, s, peer.Address, api.Empty{})
		if err != nil || other.IsCommitted { // The peer has chosen meanwhile.
			return other, err
		}
		copies = append(copies, other)
	}
	if len(copies) <= len(addresses)/2 && own.Snapshot.Position.Index > 0 {
		return own, errLostMajority
	}
	latest, err := backup.SelectLatest(copies)
	if err != nil {
		return own, fmt.Errorf("%w; stop the coordinator whose directory is outdated, and remove its DIR/ledger", err)
	}
	if latestAddresses := replication.ListAddresses(latest.Members); !slices.Equal(latestAddresses, addresses) {
		s.announcedMembers.Store(&latest.Members)
		return own, fmt.Errorf("coordinator %s names the members %v, which have not been asked yet",
			latest.Origin, latestAddresses)
	}
	return latest, nil
}

func (s *Server) getLedgerCopy(ctx context.Context, _ api.Empty) (backup.LedgerCopy, error) {
	earlier := s.earlierLedger.Load()
	replica := s.replica.Load()
	if replica == nil && earlier != nil {
		return *earlier, nil
	}
	if replica == nil || replica.GetStatus().AppliedIndex == 0 {
		return backup.LedgerCopy{}, s.getStartObstacle()
	}
	snapshot, err := replica.CaptureSnapshot(ctx)
	members := replica.GetStatus().GetMembers()
	return backup.LedgerCopy{Origin: s.config.Address, Snapshot: snapshot, Members: members, IsCommitted: true}, err
}
