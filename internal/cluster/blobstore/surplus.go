package blobstore

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/rendezvous"
)

// removeSurplusCopies removes the copies of live blobs that this node does not own, once each owner has confirmed an intact one.
// Enough of those owners precede this node in the blob's rendezvous order, so two nodes never rely only on each other, even
// if their lists of nodes differ. The bases of patches stay.
func (s *Service) removeSurplusCopies(ctx context.Context, isLive map[digest.Hash]bool, responsiveNodes []string, scannedAt time.Time) error {
	isBase, err := s.store.listBases(isLive)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.config.MaintenanceInterval+statusTimeout) // The next repair must not wait long.
	defer cancel()
	nodes := slices.DeleteFunc(slices.Clone(s.getNodes()), func(node string) bool {
		return node != s.config.Address && !slices.Contains(responsiveNodes, node) // As in repairCopies, it owns nothing.
	})
	var group errgroup.Group
	group.SetLimit(maximumConcurrentBlobs)
	for hash := range isLive {
		if ctx.Err() != nil || !s.store.hasCopy(hash) || isBase[hash] || slices.Contains(s.listInstalledBases(), hash) {
			continue
		}
		owners := s.client.getOwners(rendezvous.RankNodes(hash, nodes))
		if len(owners) < targetCopyCount || slices.Contains(owners, s.config.Address) {
			continue
		}
		lacksCopy := func(owner string) bool { return !s.confirmsCopy(ctx, owner, hash) }
		group.Go(func() error {
			if slices.ContainsFunc(owners, lacksCopy) {
				return nil
			}
			return s.store.removeCopy(hash, scannedAt)
		})
	}
	return group.Wait()
}
