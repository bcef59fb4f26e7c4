package blobstore

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/rendezvous"
)

// A node can answer and still not obtain its share: its disk is full or fails, or it cannot read the ledger. After
// laggingRoundCount consecutive rounds in that state, the others count it only for the blobs that it has.
const laggingRoundCount = 3

// countIncompleteRounds updates s.incompleteRoundCounts, and returns the nodes of statuses that do not lag, this one included.
func (s *Service) countIncompleteRounds(statuses map[string]api.BlobStatus) (healthyNodes []string) {
	counts := map[string]int{}
	for node, status := range statuses {
		if node != s.config.Address && (!status.IsComplete || status.ScanAge > scrubPeriod) {
			counts[node] = s.incompleteRoundCounts[node] + 1
		}
		if counts[node] < laggingRoundCount {
			healthyNodes = append(healthyNodes, node)
		}
	}
	s.incompleteRoundCounts = counts
	return healthyNodes
}

// fetchSubstituteCopies fetches the live blobs that this node owns in place of lagging nodes that lack them.
// removeSurplusCopies removes them once those nodes have theirs.
func (s *Service) fetchSubstituteCopies(ctx context.Context, isLive map[digest.Hash]bool, statuses map[string]api.BlobStatus) error {
	responsiveNodes, healthyNodes := slices.Collect(maps.Keys(statuses)), s.countIncompleteRounds(statuses)
	if len(healthyNodes) == len(responsiveNodes) {
		return nil
	}
	// The next repair must not wait long. Each round visits isLive in another order.
	probeContext, cancel := context.WithTimeout(ctx, s.config.MaintenanceInterval+statusTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maximumConcurrentBlobs)
	for hash := range isLive {
		isOwnerAmong := func(nodes []string) bool {
			return slices.Contains(s.client.getOwners(rendezvous.RankNodes(hash, nodes)), s.config.Address)
		}
		if probeContext.Err() != nil || s.store.hasCopy(hash) || s.store.isIncoming(hash) || !isOwnerAmong(healthyNodes) {
			continue
		}
		group.Go(func() error {
			nodes := slices.Clone(healthyNodes)
			for _, node := range rendezvous.RankNodes(hash, responsiveNodes) {
				if !slices.Contains(healthyNodes, node) && s.confirmsCopy(probeContext, node, hash) {
					nodes = append(nodes, node)
				}
				if probeContext.Err() != nil || !isOwnerAmong(nodes) {
					return nil //nolint:nilerr // A later round continues.
				}
			}
			return s.fetchCopy(ctx, hash)
		})
	}
	return group.Wait()
}

// confirmsCopy reports whether node answers that it has an intact copy.
func (s *Service) confirmsCopy(ctx context.Context, node string, hash digest.Hash) bool {
	hasCopy, err := s.client.getProbeQueue(node).ProcessItem(ctx, probe{Hash: hash, abandoned: ctx.Done()})
	return err == nil && hasCopy
}
