package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

const (
	discoveryInterval = 100 * time.Millisecond
	discoveryTimeout  = time.Second
	// warningInterval is the period of the log messages about a coordinator that waits for its peers.
	warningInterval = 5 * time.Second
	// replacementMarkerName is a file beside the ledger. It records that the group has other addresses than at its founding.
	replacementMarkerName = "has-replacements"
)

// The methods that coordinators call on each other.
var (
	// An envelope may hold a whole snapshot.
	deliverEnvelopes = api.Method[[]replication.Envelope, *replication.Envelope]{Name: "deliver-envelopes", RequestLimit: 2 << 30}
	describeGroup    = api.Method[api.Empty, groupDescription]{Name: "describe-group"}
)

var errNoMembership = errors.New("this coordinator has an empty disk and has not reached its peers yet")

// groupDescription is what one coordinator knows of its group.
type groupDescription struct {
	// MemberClaim is zero if the coordinator has no slot yet.
	replication.MemberClaim
	// Peers is its sorted Config.Peers.
	Peers []string `json:"peers"`
	// HasSeenReplacement means that it has replacementMarkerName. The group may then exist although all of Peers are empty.
	HasSeenReplacement bool `json:"has_seen_replacement,omitempty"`
}

func (s *Server) sendEnvelopes(ctx context.Context, address string, envelopes []replication.Envelope) (*replication.Envelope, error) {
	return deliverEnvelopes.Call(ctx, s.httpClient, address, envelopes)
}

func (s *Server) receiveEnvelopes(ctx context.Context, envelopes []replication.Envelope) (*replication.Envelope, error) {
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
	claim := replication.MemberClaim{Slot: status.Slot, Members: status.GetMembers(), IsQuerying: status.IsQuerying}
	_, err := os.Stat(s.config.getReplacementMarkerPath())
	return groupDescription{MemberClaim: claim, Peers: peers, HasSeenReplacement: !errors.Is(err, fs.ErrNotExist)}, nil
}

func (c *Config) getReplacementMarkerPath() string {
	return filepath.Join(c.DataDirectory, replacementMarkerName)
}

// recordReplacements keeps the addresses of a working group in replacementMarkerName, once a member is a replacement.
func (s *Server) recordReplacements(context.Context, time.Duration) {
	status := s.getStatus()
	hasReplacement := slices.ContainsFunc(status.Members, func(member replication.MemberStatus) bool { return member.Generation > 0 })
	if addresses := status.GetAddresses(); hasReplacement && !status.IsQuerying && !slices.Equal(addresses, s.config.readRecordedMembers()) {
		_ = durable.WriteFile(s.config.getReplacementMarkerPath(), []byte(strings.Join(addresses, "\n"))) // The next call repeats a failed write.
	}
}

func (c *Config) readRecordedMembers() []string {
	data, _ := os.ReadFile(c.getReplacementMarkerPath()) // A missing file names no member.
	return strings.Fields(string(data))
}

func newSecondGroupError(address string) error {
	return fmt.Errorf("DIR/%s on %s records that the cluster exists at other addresses; update the credentials or --peers, "+
		"or remove that file to found a new cluster", replacementMarkerName, address)
}

// discoverGroup finds the slot of a coordinator with an empty disk. It joins the group that its peers
// confirm, and founds a group only if every peer is empty too.
func (s *Server) discoverGroup(ctx context.Context) (replication.State, error) {
	own, _ := s.describeGroup(ctx, api.Empty{})
	if len(own.Peers)%2 == 0 && s.config.ReplacedAddress == "" && slices.Contains(own.Peers, s.config.Address) {
		return replication.State{}, fmt.Errorf("the number of coordinators is %d, expected an odd number", len(own.Peers))
	}
	warnedAt := time.Now()
	for {
		members, foundingError := s.collectMembers(ctx, s.addAnnouncedPeers(own.Peers))
		if members != nil {
			state, err := s.chooseSlot(members)
			if err != nil {
				err = errors.Join(err, durable.WriteFile(s.config.getReplacementMarkerPath(), nil))
			}
			return state, err
		}
		if own.HasSeenReplacement {
			foundingError = errors.Join(foundingError, newSecondGroupError(s.config.Address))
		}
		if foundingError == nil {
			for _, address := range own.Peers {
				members = append(members, replication.Member{Address: address})
			}
			state, err := s.chooseSlot(members)
			state.WasCurrent = true
			return state, err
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

// addAnnouncedPeers returns peers and the members of a group that has called this coordinator. After a restore, peers may lack them.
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

// collectMembers returns the latest membership that peers confirm, or nil. The error is what
// prevents the founding of a group.
func (s *Server) collectMembers(ctx context.Context, peers []string) (members []replication.Member, foundingError error) {
	var claims []replication.MemberClaim
	for _, address := range peers {
		if address == s.config.Address || address == s.config.ReplacedAddress {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, discoveryTimeout)
		description, err := describeGroup.Call(callContext, s.httpClient, address, api.Empty{})
		cancel()
		switch {
		case err != nil:
			foundingError = errors.Join(foundingError, err)
		case description.Slot >= 0 && description.Slot < len(description.Members):
			claims = append(claims, description.MemberClaim)
			foundingError = errors.Join(foundingError, fmt.Errorf("coordinator %s belongs to a group that too few of the peers %v confirm; "+
				"start them, or if they have been replaced, update the credentials or --peers", address, s.config.Peers))
		case description.HasSeenReplacement:
			foundingError = errors.Join(foundingError, newSecondGroupError(address))
		case !slices.Equal(description.Peers, peers):
			foundingError = errors.Join(foundingError, fmt.Errorf("coordinator %s has the peers %v, expected %v", address, description.Peers, peers))
		}
	}
	// A peer that is still querying may have the members of an abandoned history, so the others overrule it.
	runningClaims := slices.DeleteFunc(slices.Clone(claims), func(claim replication.MemberClaim) bool { return claim.IsQuerying })
	if members = confirmGroup(runningClaims, slices.Concat(s.config.Peers, s.config.readRecordedMembers())); members == nil {
		members = confirmGroup(claims, s.config.Peers)
	}
	if len(claims) == 0 && s.config.ReplacedAddress != "" {
		foundingError = errors.Join(foundingError, errors.New("no peer belongs to a group"))
	}
	return members, foundingError
}

// confirmGroup returns nil unless claims confirm the occupant of each slot.
func confirmGroup(claims []replication.MemberClaim, knownAddresses []string) []replication.Member {
	if len(claims) == 0 {
		return nil
	}
	members := replication.ConfirmMembers(make([]replication.Member, len(claims[0].Members)), claims, knownAddresses)
	if slices.Contains(members, replication.Member{}) {
		return nil
	}
	return members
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
