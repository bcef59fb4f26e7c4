package blobstore

import (
	"context"
	"slices"
	"time"
)

// membershipInterval is the period in which a node asks the coordinators for their lists of storage nodes.
const membershipInterval = time.Second

func (s *Service) getCoordinators() []string {
	if coordinators := s.config.GetCoordinators(); len(coordinators) > 0 {
		return coordinators
	}
	return s.config.Credential.Coordinators // A coordinator with an empty disk does not know the membership yet.
}

// ListStorageNodes returns the sorted union of Credential.StorageNodes of all coordinators, which differ during a rolling restart.
// The credential of any other node counts only until a coordinator has answered.
func (s *Service) ListStorageNodes() (nodes []string) {
	hasList := false
	for _, address := range s.getCoordinators() {
		if address == s.config.Address {
			nodes, hasList = append(nodes, s.config.Credential.StorageNodes...), true
		} else if list, exists := s.configuredNodes.Load(address); exists {
			nodes, hasList = append(nodes, list.([]string)...), true
		}
	}
	if !hasList {
		nodes = s.config.Credential.StorageNodes
	}
	return slices.Compact(slices.Sorted(slices.Values(nodes)))
}

// getNodes returns the distinct addresses of all nodes that store blobs.
func (s *Service) getNodes() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.getCoordinators(), s.ListStorageNodes()))))
}

// followMembership keeps the result of ListStorageNodes current until ctx ends.
func (s *Service) followMembership(ctx context.Context) {
	for ctx.Err() == nil {
		coordinators := slices.Clone(s.getCoordinators())
		statuses := s.requestStatuses(ctx, coordinators, 0)
		hasResponded := func(address string) bool { _, exists := statuses[address]; return exists }
		s.unreachableCoordinators.Store(new(slices.DeleteFunc(coordinators, hasResponded)))
		select {
		case <-ctx.Done():
		case <-time.After(membershipInterval):
		}
	}
}
