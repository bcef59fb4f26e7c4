package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

const (
	discoveryInterval = 100 * time.Millisecond
	discoveryTimeout  = time.Second
	// warningInterval is the period of the log messages about a coordinator that waits for its peers.
	warningInterval = 5 * time.Second
)

// The methods that coordinators call on each other.
var (
	// An envelope may hold a whole snapshot.
	deliverEnvelopes = api.Method[[]replication.Envelope, []replication.Member]{Name: "deliver-envelopes", RequestLimit: 2 << 30}
	describeGroup    = api.Method[api.Empty, groupDescription]{Name: "describe-group"}
)

var errNoMembership = errors.New("this coordinator has an empty disk and has not reached its peers yet")

// groupDescription is what one coordinator knows of its group.
type groupDescription struct {
	// Members is empty if the coordinator has no slot yet. Peers is then its sorted Config.Peers.
	Members []replication.Member `json:"members"`
	Peers   []string             `json:"peers"`
	// IsQuerying is replication.Status.IsQuerying.
	IsQuerying bool `json:"is_querying,omitempty"`
}

func (s *Server) sendEnvelopes(ctx context.Context, address string, envelopes []replication.Envelope) ([]replication.Member, error) {
	return deliverEnvelopes.Call(ctx, s.httpClient, address, envelopes)
}

func (s *Server) receiveEnvelopes(ctx context.Context, envelopes []replication.Envelope) ([]replication.Member, error) {
	replica := s.replica.Load()
	if replica == nil {
		if len(envelopes) > 0 {
			s.announcedMembers.Store(&envelopes[0].Members)
		}
		return nil, errNoMembership
	}
	return replica.Deliver(ctx, envelopes)
}

func (s *Server) describeGroup(context.Context, api.Empty) (groupDescription, error) {
	status, peers := s.getStatus(), slices.Compact(slices.Sorted(slices.Values(s.config.Peers)))
	return groupDescription{Members: status.GetMembers(), Peers: peers, IsQuerying: status.IsQuerying}, nil
}

// discoverGroup finds the slot of a coordinator with an empty disk. It joins the group that any peer
// belongs to, and founds a group only if every peer is empty too.
func (s *Server) discoverGroup(ctx context.Context) (replication.State, error) {
	own, _ := s.describeGroup(ctx, api.Empty{})
	if len(own.Peers)%2 == 0 && s.config.ReplacedAddress == "" && slices.Contains(own.Peers, s.config.Address) {
		return replication.State{}, fmt.Errorf("the number of coordinators is %d, expected an odd number", len(own.Peers))
	}
	warnedAt := time.Now()
	for {
		members, foundingError := s.collectMembers(ctx, s.addAnnouncedPeers(own.Peers))
		if members != nil {
			return s.chooseSlot(members)
		}
		if foundingError == nil {
			for _, address := range own.Peers {
				members = append(members, replication.Member{Address: address})
			}
			return s.chooseSlot(members)
		}
		if time.Since(warnedAt) > warningInterval {
			warnedAt = time.Now()
			s.config.Logger.Warn("the data directory is empty; waiting for the other coordinators", "error", foundingError)
		}
		select {
		case <-ctx.Done():
			return replication.State{}, ctx.Err()
		case <-time.After(discoveryInterval):
		}
	}
}

// addAnnouncedPeers returns peers and the members of a group that has called this coordinator. They may have replaced all of peers.
func (s *Server) addAnnouncedPeers(peers []string) []string {
	if members := s.announcedMembers.Load(); members != nil {
		for _, member := range *members {
			if !slices.Contains(peers, member.Address) {
				peers = append(slices.Clip(peers), member.Address)
			}
		}
	}
	return peers
}

// collectMembers returns the latest membership that any of peers knows, or nil. The error is what
// prevents the founding of a group.
func (s *Server) collectMembers(ctx context.Context, peers []string) (members []replication.Member, foundingError error) {
	var memberships, unverifiedMemberships [][]replication.Member
	var unverifiedAddresses []string
	// mentionCounts has the number of memberships with each address.
	mentionCounts := map[string]int{}
	for _, address := range peers {
		if address == s.config.Address || address == s.config.ReplacedAddress {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, discoveryTimeout)
		description, err := describeGroup.Call(callContext, s.httpClient, address, api.Empty{})
		cancel()
		for _, member := range description.Members {
			mentionCounts[member.Address]++
		}
		switch {
		case err != nil:
			foundingError = errors.Join(foundingError, err)
		case len(description.Members) == 0 && !slices.Equal(description.Peers, peers):
			foundingError = errors.Join(foundingError, fmt.Errorf("coordinator %s has the peers %v, expected %v", address, description.Peers, peers))
		case description.IsQuerying:
			unverifiedMemberships, unverifiedAddresses = append(unverifiedMemberships, description.Members), append(unverifiedAddresses, address)
		case len(description.Members) > 0:
			memberships = append(memberships, description.Members)
		}
	}
	// A peer that is still querying may have the members of an abandoned history, so a running majority overrules it.
	// So do all other peers, if none of them names it.
	if len(memberships) == 0 || len(memberships) <= len(memberships[0])/2 {
		for index, address := range unverifiedAddresses {
			if mentionCounts[address] > 1 {
				memberships = append(memberships, unverifiedMemberships[index])
			}
		}
	}
	isConfigured := func(address string) bool { return slices.Contains(s.config.Peers, address) }
	if len(memberships) == 0 && slices.ContainsFunc(unverifiedAddresses, isConfigured) {
		memberships = unverifiedMemberships
	}
	for _, membership := range memberships {
		if members == nil {
			members = membership
		} else if len(members) == len(membership) {
			for slot, member := range membership {
				members[slot] = slices.MaxFunc([]replication.Member{members[slot], member}, replication.Member.Compare)
			}
		}
	}
	if members == nil && s.config.ReplacedAddress != "" {
		foundingError = errors.Join(foundingError, errors.New("no peer belongs to a group"))
	}
	return members, foundingError
}

func (s *Server) chooseSlot(members []replication.Member) (replication.State, error) {
	var addresses []string
	for _, member := range members {
		addresses = append(addresses, member.Address)
	}
	if slot := slices.Index(addresses, s.config.Address); slot >= 0 {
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
