package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/backup"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

const (
	discoveryInterval = 100 * time.Millisecond
	discoveryTimeout  = time.Second
	// warningInterval is the period of the log messages about a coordinator that waits for its peers.
	warningInterval = 5 * time.Second
)

var errLostMajority = errors.New("a majority of the coordinators has no ledger; start them with their directories, " +
	"or stop all and pass the remaining directories to 'crashcut cluster restore'")

// groupDescription is what one coordinator knows of its group.
type groupDescription struct {
	Address string `json:"address"`
	// Members is nil if it has no slot yet. It has the zero Member for a replacement that may not be committed.
	Members      []replication.Member `json:"members"`
	AppliedIndex uint64               `json:"applied_index"`
	// IsUpgrading means that it has the directory of an earlier release, and no slot yet.
	IsUpgrading bool `json:"is_upgrading"`
	IsFounding  bool `json:"is_founding"`
	// Release is its Config.Release.
	Release ledger.Release `json:"release"`
	// Identity is that of its credential. It is zero in engine version 6.
	Identity credentials.Identity `json:"identity"`
	// Peers is its sorted Config.Peers.
	Peers []string `json:"peers"`
}

func sortAddresses(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func (s *Server) describeGroup(context.Context, api.Empty) (groupDescription, error) {
	// The upgrade clears earlierLedger after it has created the replica, so this order never describes an empty disk.
	hasEarlierLedger := s.earlierLedger.Load() != nil
	status := s.getStatus()
	members := status.GetMembers()
	if status.IsJoining {
		members[status.Slot] = replication.Member{}
	}
	return groupDescription{
		Address: s.config.Address, Members: members, AppliedIndex: status.AppliedIndex,
		IsUpgrading: hasEarlierLedger && members == nil, Peers: sortAddresses(s.config.Peers),
		IsFounding: status.Origin == replication.Founding, Release: s.config.Release, Identity: s.config.Credential.GetIdentity(),
	}, nil
}

// describePeers returns the answers of the other coordinators among addresses, and the errors of those without one.
func (s *Server) describePeers(ctx context.Context, addresses []string) ([]groupDescription, error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	descriptions, failures := make([]groupDescription, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		if address != s.config.Address {
			calls.Go(func() { descriptions[index], failures[index] = describeGroup.callPeer(ctx, s, address, api.Empty{}) })
		}
	}
	calls.Wait()
	descriptions = slices.DeleteFunc(descriptions, func(d groupDescription) bool { return d.Address == "" })
	return descriptions, errors.Join(failures...)
}

// getStartObstacle returns why the coordinator has no slot yet.
func (s *Server) getStartObstacle() error {
	if obstacle := s.startObstacle.Load(); obstacle != nil {
		return fmt.Errorf("coordinator %s has not joined its cluster: %w", s.config.Address, *obstacle)
	}
	return fmt.Errorf("coordinator %s is starting", s.config.Address)
}

// waitForPeers repeats getObstacle until it returns nil, and reports the obstacles to the log and to callers.
func (s *Server) waitForPeers(ctx context.Context, warning string, getObstacle func() error) error {
	for warnedAt := time.Now().Add(discoveryTimeout - warningInterval); ; {
		obstacle := getObstacle()
		if obstacle == nil {
			return nil
		}
		s.startObstacle.Store(new(errors.New(obstacle.Error()))) // The code of a peer's api.Error must not reach a client.
		if time.Since(warnedAt) > warningInterval {
			warnedAt = time.Now()
			s.config.Logger.Warn(warning, "error", obstacle)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(discoveryInterval):
		}
	}
}

// discoverGroup finds the slot of a coordinator with an empty disk. It joins the group of any peer, and founds one
// only with Config.FoundingToken. It copies the initial state of a group that has not started yet.
func (s *Server) discoverGroup(ctx context.Context, disk *replication.Disk) (replication.State, error) {
	founders := sortAddresses(s.config.Peers)
	var members []replication.Member
	var isFounding bool
	var initial backup.LedgerCopy
	err := s.waitForPeers(ctx, "the data directory is empty; waiting for the other coordinators", func() error {
		addresses := founders
		if announced := s.announcedMembers.Load(); announced != nil {
			addresses = sortAddresses(founders, replication.ListAddresses(*announced))
		}
		descriptions, err := s.describePeers(ctx, addresses)
		if members = mergeDescriptions(descriptions); members == nil {
			return errors.Join(s.checkFounding(descriptions), err)
		}
		index := slices.IndexFunc(descriptions, func(d groupDescription) bool { return d.IsFounding })
		if isFounding = index >= 0 && s.config.ReplacedAddress == ""; !isFounding || descriptions[index].AppliedIndex == 0 {
			return nil
		}
		initial, err = getLedgerCopy.callPeer(ctx, s, descriptions[index].Address, api.Empty{})
		return err
	})
	if err != nil {
		return replication.State{}, err
	}
	if members == nil {
		if len(founders)%2 == 0 {
			return replication.State{}, fmt.Errorf("the number of coordinators is %d, expected an odd number", len(founders))
		}
		members, isFounding = replication.NewFounders(founders), true
	}
	state, err := s.chooseSlot(members)
	if err != nil || !isFounding {
		return state, err
	}
	s.config.Logger.Info("founding the cluster", "coordinators", replication.ListAddresses(members))
	return disk.Reset(state.Slot, state.Members, initial.Snapshot, replication.Founding)
}

// checkFounding returns what prevents the founding of a group with the peers that have descriptions.
func (s *Server) checkFounding(descriptions []groupDescription) error {
	clusterID, founders := s.config.Credential.GetClusterID(), sortAddresses(s.config.Peers)
	if s.config.ReplacedAddress != "" {
		return fmt.Errorf("no member of the cluster %s answers at %v", clusterID, founders)
	}
	if err := s.config.FoundingToken.Verify(clusterID); err != nil {
		return fmt.Errorf("no member of the cluster %s answers at %v; start one. A new cluster needs the %s of "+
			"'crashcut cluster init' on one coordinator (%w), and one that has lost all its disks 'crashcut cluster restore'",
			clusterID, founders, credentials.FoundingTokenFileName, err)
	}
	for _, peer := range descriptions {
		if peer.Members != nil || peer.IsUpgrading {
			return fmt.Errorf("coordinator %s belongs to the cluster, but does not know its members yet", peer.Address)
		}
		if !slices.Equal(peer.Peers, founders) {
			return fmt.Errorf("coordinator %s has the peers %v, expected %v", peer.Address, peer.Peers, founders)
		}
	}
	return nil
}

// mergeDescriptions returns the greatest occupant of each slot, or nil if descriptions lack one.
func mergeDescriptions(descriptions []groupDescription) (members []replication.Member) {
	for _, description := range descriptions {
		if members == nil {
			members = description.Members
		}
		for slot := range min(len(members), len(description.Members)) {
			if description.Members[slot].Compare(members[slot]) > 0 {
				members[slot] = description.Members[slot]
			}
		}
	}
	if slices.Contains(members, replication.Member{}) {
		return nil
	}
	return members
}

func (s *Server) chooseSlot(members []replication.Member) (replication.State, error) {
	addresses := replication.ListAddresses(members)
	if slot := slices.Index(addresses, s.config.Address); slot >= 0 {
		if s.isReplacementAtSameAddress(members, slot) {
			s.config.Logger.Info("replacing a coordinator", "replaced_address", s.config.Address)
			members[slot] = replication.Member{Generation: members[slot].Generation + 1, Address: s.config.Address}
		}
		return replication.State{Slot: slot, Members: members}, nil
	}
	slot := slices.Index(addresses, s.config.ReplacedAddress)
	if slot < 0 {
		return replication.State{}, fmt.Errorf("address %s is not one of the coordinators %v, and does not replace one of them",
			s.config.Address, addresses)
	}
	s.config.Logger.Info("replacing a coordinator", "replaced_address", s.config.ReplacedAddress)
	members[slot] = replication.Member{Generation: members[slot].Generation + 1, Address: s.config.Address}
	return replication.State{Slot: slot, Members: members}, nil
}

// isReplacementAtSameAddress tells a new machine at the address of slot from its member with an emptied disk.
func (s *Server) isReplacementAtSameAddress(members []replication.Member, slot int) bool {
	if memberID := s.config.Credential.GetIdentity().MemberID; memberID != 0 {
		return memberID == replication.GetMemberID(members, slot)+uint64(len(members))
	}
	return s.config.ReplacedAddress == s.config.Address
}
