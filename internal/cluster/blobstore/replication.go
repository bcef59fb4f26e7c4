package blobstore

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/credentials"
)

const (
	maximumConcurrentBlobs = 8
	// maximumConcurrentCopies bounds the large copies in transit to one node. More connections congest the link
	// until the coordinators miss heartbeats.
	maximumConcurrentCopies = 2
)

// EnsureDurable returns nil once each blob is synced on enough storage nodes to survive the loss of
// any one, or of a minority of the coordinators, and is safe from garbage collection for the grace period. It ignores zero hashes.
func (s *Service) EnsureDurable(ctx context.Context, hashes ...digest.Hash) error {
	var group errgroup.Group
	group.SetLimit(maximumConcurrentBlobs)
	for _, hash := range hashes {
		if !hash.IsZero() {
			group.Go(func() error { return s.ensureBlobDurable(ctx, hash) })
		}
	}
	return group.Wait()
}

func (s *Service) ensureBlobDurable(ctx context.Context, hash digest.Hash) error {
	if isDurable, _, err := s.client.probeCopies(ctx, probe{Hash: hash}); isDurable || err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return errors.Join(ErrUnavailable, ctx.Err())
	case restoration := <-s.restorations.DoChan(string(hash[:]), func() (any, error) { return nil, s.restoreCopies(context.WithoutCancel(ctx), hash) }):
		return restoration.Err
	}
}

// restoreCopies makes a blob durable from any one copy.
func (s *Service) restoreCopies(ctx context.Context, hash digest.Hash) error {
	if s.reportCorruption(s.store.retainCopy(hash)) != nil {
		if err := s.fetchCopy(ctx, hash); err != nil {
			return err
		}
	}
	return s.replicateBlob(ctx, hash)
}

// fetchCopy stores a copy from another storage node.
func (s *Service) fetchCopy(ctx context.Context, hash digest.Hash) error {
	// An unreadable copy can prevent the collection that would free space, and its replacement needs space only briefly.
	if err := s.store.checkFreeSpace(s.config.MinimumFreeBytes / 2); err != nil && !s.store.hasUnreadableCopy(hash) {
		return err
	}
	return s.client.downloadBlob(ctx, hash, func(encoded io.Reader) error { return s.store.putCopy(hash, encoded) })
}

// replicateBlob sends the local copy to the blob's other owners, and to the next node in rendezvous order
// for each owner that fails or is unresponsive. It returns when the blob is durable; a transfer that has
// begun then continues, and one that is still queued is left to the owner's repair.
func (s *Service) replicateBlob(ctx context.Context, hash digest.Hash) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes, err := s.client.rankNodes(ctx, hash)
	if err != nil {
		return err
	}
	isLocal := func(node string) bool { return node == s.config.Address }
	var holders []string
	if slices.ContainsFunc(nodes, isLocal) {
		holders = append(holders, s.config.Address)
	}
	owners := s.client.getOwners(nodes)
	others := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return slices.Contains(owners, node) })
	candidates := slices.DeleteFunc(slices.Concat(owners, others), isLocal)
	results := make(chan reply[struct{}], len(candidates))
	pendingCount, pendingLimit := 0, len(slices.DeleteFunc(owners, isLocal))
	hedgeDelay := responseTimeout + getTransferTime(s.store.getCopySize(hash))
	var failures []error
	for {
		if s.client.isDurable(holders, nodes) {
			return nil
		}
		if len(holders) >= s.client.getRequiredCopyCount(nodes) {
			candidates = slices.DeleteFunc(candidates, func(node string) bool { return !s.client.isCoordinator(node) })
		}
		for ; pendingCount < max(pendingLimit, 1) && len(candidates) > 0; pendingCount++ {
			node := candidates[0]
			candidates = candidates[1:]
			go func() { results <- reply[struct{}]{address: node, err: s.sendCopy(ctx, node, hash)} }()
		}
		if pendingCount == 0 {
			return summarizeErrors(hash, failures)
		}
		select {
		case <-ctx.Done():
			return errors.Join(ErrUnavailable, ctx.Err())
		case <-time.After(hedgeDelay):
			pendingLimit++
		case result := <-results:
			pendingCount--
			if result.err == nil {
				holders, pendingLimit = append(holders, result.address), pendingLimit-1
			} else {
				failures = append(failures, result.err)
			}
		}
	}
}

// sendCopy observes ctx only until the transfer begins.
func (s *Service) sendCopy(ctx context.Context, node string, hash digest.Hash) error {
	if s.store.getCopySize(hash) >= credentials.MinimumBulkBytes {
		// Where the links between nodes are slow, the client sends the blob to the next node, whose copy is then the second.
		probeContext, cancel := context.WithTimeout(ctx, responseTimeout)
		defer cancel()
		if s.confirmsCopy(probeContext, node, hash) {
			return nil
		}
		stored, _ := s.copySlots.LoadOrStore(node, semaphore.NewWeighted(maximumConcurrentCopies))
		slots := stored.(*semaphore.Weighted)
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer slots.Release(1)
	}
	ctx = context.WithoutCancel(ctx)
	file, size, err := s.store.openCopy(hash)
	if err != nil {
		return err
	}
	defer file.Close()
	err = s.client.sendExchange(ctx, exchange{method: http.MethodPut, address: node, path: getBlobPath(hash) + copySuffix,
		body: io.NewSectionReader(file, 0, size), timeout: getWriteTimeout(size)})
	switch {
	case err == nil:
		s.metrics.sentBytes.Add(float64(size))
	case errors.Is(err, ErrCorrupt):
		_ = s.reportCorruption(s.store.verifyCopy(hash, 0)) // The caller receives err.
	}
	return err
}
