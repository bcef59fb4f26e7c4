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

var confirmMembers = api.Method[api.Empty, []string]{Name: "confirm-members"}

// confirmMembers returns addresses that include each replacement which a majority had accepted before the call.
func (s *Server) confirmMembers(ctx context.Context, _ api.Empty) ([]string, error) {
	if s.getStatus().IsQuerying {
		return nil, replication.ErrNoQuorum
	}
	for range 2 { // The status is published after the first read has returned.
		if err := s.synchronizeLedger(ctx); err != nil {
			return nil, err
		}
	}
	return s.getStatus().GetAddresses(), nil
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

// detectExclusion asks the peers whenever this is a replacement without a leader that a majority has once accepted. It returns nil
// when ctx ends. hadLog means that the log was not empty at the start.
func (s *Server) detectExclusion(ctx context.Context, hadLog bool) error {
	for ctx.Err() == nil {
		for _, address := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.config.Peers, s.getStatus().GetAddresses())))) {
			status := s.getStatus()
			if status.Leader != "" || len(status.Members) == 0 || status.Members[status.Slot].Generation == 0 || status.IsQuerying && !hadLog {
				break
			}
			if address == s.config.Address {
				continue
			}
			callContext, cancel := context.WithTimeout(ctx, discoveryTimeout)
			addresses, err := confirmMembers.Call(callContext, s.httpClient, address, api.Empty{})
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
