package coordinator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

// A restore undoes the later replacements, whose disks stay outside the group. Two of them and an empty member would be a
// majority of the abandoned history. So a replacement that finds the group working without it never starts again.

// exclusionFileName, in the directory of the ledger, marks such a replacement.
const exclusionFileName = "excluded"

var confirmMembers = api.Method[uint64, []string]{Name: "confirm-members"}

// confirmMembers returns addresses that include each replacement which was committed before the call. It fails unless the group
// has the caller's foundingNonce, because a second founding is no restore.
func (s *Server) confirmMembers(ctx context.Context, foundingNonce uint64) ([]string, error) {
	if s.getStatus().IsQuerying {
		return nil, replication.ErrNoQuorum
	}
	for range 2 { // The status is published after the first read has returned.
		if err := s.synchronizeLedger(ctx); err != nil {
			return nil, err
		}
	}
	status := s.getStatus()
	if status.FoundingNonce != foundingNonce {
		return nil, fmt.Errorf("the founding nonce of this group is %d, not %d", status.FoundingNonce, foundingNonce)
	}
	return status.GetAddresses(), nil
}

func (c *Config) getExclusionPath() string {
	return filepath.Join(c.DataDirectory, "ledger", exclusionFileName)
}

func (c *Config) checkExclusion() error {
	if _, err := os.Stat(c.getExclusionPath()); err == nil {
		return fmt.Errorf("%w: %s records that the cluster works without it; to use this machine again, remove %s and pass --replace",
			replication.ErrReplaced, c.getExclusionPath(), c.DataDirectory)
	}
	return nil
}

// detectExclusion asks the members that do not answer this replacement, unless it follows a leader or has never joined. It returns nil
// when ctx ends.
func (s *Server) detectExclusion(ctx context.Context) error {
	for ctx.Err() == nil {
		for slot := range s.getStatus().Members {
			status := s.getStatus()
			isFollowing := status.Leader != "" && status.Leader != s.config.Address
			if isFollowing || status.Members[status.Slot].Generation == 0 || status.IsJoining {
				break
			}
			if status.Members[slot].State != replication.Unreachable {
				continue
			}
			callContext, cancel := context.WithTimeout(ctx, discoveryTimeout)
			addresses, err := confirmMembers.Call(callContext, s.httpClient, status.Members[slot].Address, status.FoundingNonce)
			cancel()
			if err == nil && !slices.Contains(addresses, s.config.Address) {
				return errors.Join(durable.WriteFile(s.config.getExclusionPath(), nil), s.config.checkExclusion())
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(discoveryInterval):
		}
	}
	return nil
}
