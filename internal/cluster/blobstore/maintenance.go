package blobstore

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/rendezvous"
)

const (
	// scrubPeriod is the time after which a copy is read and verified again.
	scrubPeriod = 2 * time.Minute
	// scrubTimeShare bounds scrubbing to this fraction of the maintenance interval.
	scrubTimeShare = 20
	// A round takes time for each copy, so a node that has its share waits one more interval per copiesPerInterval.
	copiesPerInterval = 20_000
	// concurrentVerificationCount hides the latency of the disk while an operator waits.
	concurrentVerificationCount = 16
)

var errIncoming = errors.New("the copy is still being received")

// Run repairs, scrubs and collects this node's copies until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.client.Close()
	var membership sync.WaitGroup
	defer membership.Wait()
	membership.Go(func() { s.followMembership(ctx) })
	if installed := s.listInstalledBases(); len(installed) > 0 {
		_, _ = s.storeBase(installed[0]) // This only saves the first upload the time.
	}
	for {
		delay := s.config.MaintenanceInterval
		var requests <-chan struct{}
		if err := s.maintainCopies(ctx); err != nil && ctx.Err() == nil {
			s.config.Logger.Debug("blob maintenance is postponed", "error", err)
			delay /= 5
		} else if s.repair.getStatus().IsComplete {
			delay, requests = s.getIdleInterval(), s.verificationRequests
		}
		select {
		case <-ctx.Done():
			return
		case <-requests:
		case <-time.After(delay):
		}
	}
}

func (s *Service) getIdleInterval() time.Duration {
	copyCount, _ := s.store.getUsage()
	return s.config.MaintenanceInterval * time.Duration(1+copyCount/copiesPerInterval)
}

func (s *Service) maintainCopies(ctx context.Context) error {
	s.tracker.removeExpiredSources()
	if err := s.store.recreateSubdirectories(); err != nil {
		s.config.Logger.Error("the blob directory is unusable; restart this node", "error", err)
	}
	if err := s.store.checkpointJournal(time.Now().Add(-checkpointDelay)); err != nil {
		s.config.Logger.Error("the checkpoint of the blob journal failed", "error", err)
	}
	// A blob enters the ledger within the grace period of being retained. So if it was retained
	// before retainedBefore and the listing that follows omits it, nothing names it.
	scannedAt := time.Now()
	retainedBefore := scannedAt.Add(-s.config.GracePeriod)
	listingContext, cancel := context.WithTimeout(ctx, slowTimeout)
	defer cancel()
	live, err := s.config.GetLiveBlobs(listingContext)
	if err != nil {
		return err
	}
	if err := s.store.recordLiveBlobs(live); err != nil {
		s.config.Logger.Error("the revision of the live blobs was not saved", "error", err)
	}
	isLive := make(map[digest.Hash]bool, len(live.Hashes))
	for _, hash := range live.Hashes {
		if !hash.IsZero() {
			isLive[hash] = true
		}
	}
	isNeeded := s.omitReplaceableCopies(ctx, isLive)
	maximumAge := scrubPeriod
	if s.repair.isVerificationDue() {
		maximumAge = 0
	}
	baseFailures, err := s.maintainBases(isNeeded, maximumAge)
	if maps.Copy(isNeeded, isLive); err == nil {
		var removedCount int
		removedCount, err = s.store.collectGarbage(isNeeded, live.Revision, retainedBefore)
		s.metrics.collectedCopies.Add(float64(removedCount))
	}
	if err != nil {
		s.config.Logger.Error("blob garbage collection failed", "error", err)
	}
	scrubFailures := s.scrubCopies(ctx, live.Hashes, maximumAge)
	statuses := s.CollectStatuses(ctx, 0)
	responsiveNodes := slices.Collect(maps.Keys(statuses))
	failures := slices.Concat(s.repairCopies(ctx, isLive, responsiveNodes), baseFailures, scrubFailures)
	if err := s.fetchSubstituteCopies(ctx, isLive, statuses); err != nil && !errors.Is(err, ErrNotFound) {
		failures = append(failures, err) // This node then lags too.
	}
	if maximumAge == 0 {
		// An idle node writes nothing else that would reveal a read-only or stalled disk. checkReadiness reports a full one.
		err := checkWrite(filepath.Join(s.store.directory, temporaryDirectoryName))
		if err == nil && s.config.CheckLedger != nil && s.config.CheckLedger() == nil && s.config.LedgerDirectory != "" {
			err = checkWrite(s.config.LedgerDirectory)
		}
		if err != nil && s.CheckFreeSpace() == nil {
			failures = append(failures, err)
		}
	}
	s.repair.finishRound(scannedAt, failures)
	if maximumAge == 0 && ctx.Err() == nil {
		s.repair.finishVerification()
	}
	if err := s.removeSurplusCopies(ctx, isLive, responsiveNodes, scannedAt); err != nil {
		s.config.Logger.Error("the removal of surplus blob copies failed", "error", err)
	}
	return nil
}

// omitReplaceableCopies returns isLive without the blobs whose local copy is unreadable and that are durable on other nodes.
// Their unknown bases must not prevent the collection, which may have to free the space for their repair.
func (s *Service) omitReplaceableCopies(ctx context.Context, isLive map[digest.Hash]bool) map[digest.Hash]bool {
	ctx, cancel := context.WithTimeout(ctx, s.config.MaintenanceInterval+statusTimeout)
	defer cancel()
	remaining := maps.Clone(isLive)
	for hash := range isLive {
		if ctx.Err() == nil && s.store.hasUnreadableCopy(hash) {
			if isDurable, _, err := s.client.probeCopies(ctx, probe{Hash: hash}); isDurable && err == nil {
				delete(remaining, hash)
			}
		}
	}
	return remaining
}

// scrubCopies verifies the next few copies that were not read within maximumAge, or all if that is 0. It returns
// an error for each copy that is neither intact nor removed.
func (s *Service) scrubCopies(ctx context.Context, hashes []digest.Hash, maximumAge time.Duration) (failures []error) {
	deadline := time.Now().Add(s.config.MaintenanceInterval / scrubTimeShare)
	var group errgroup.Group
	if group.SetLimit(1); maximumAge == 0 {
		group.SetLimit(concurrentVerificationCount)
	}
	failures = make([]error, len(hashes))
	for index := range hashes {
		s.scrubOffset = (s.scrubOffset + 1) % len(hashes)
		hash := hashes[s.scrubOffset]
		group.Go(func() error {
			if err := s.reportCorruption(s.store.verifyCopy(hash, maximumAge)); !errors.Is(err, ErrNotFound) {
				failures[index] = err
			}
			return failures[index]
		})
		if maximumAge > 0 && time.Now().After(deadline) || ctx.Err() != nil {
			break
		}
	}
	if err := group.Wait(); err != nil {
		s.config.Logger.Error("blob verification failed", "error", err)
	}
	return failures
}

// repairCopies fetches the live blobs that this node owns and lacks. Nodes that do not answer own nothing, so their share goes
// to the others. It returns the result of each fetch.
func (s *Service) repairCopies(ctx context.Context, isLive map[digest.Hash]bool, responsiveNodes []string) []error {
	var missing []digest.Hash
	for hash := range isLive {
		// An unreadable copy can prevent the collection, even if the node does not own it.
		if s.store.hasUnreadableCopy(hash) ||
			!s.store.hasCopy(hash) && slices.Contains(s.client.getOwners(rendezvous.RankNodes(hash, responsiveNodes)), s.config.Address) {
			missing = append(missing, hash)
		}
	}
	s.repair.beginRound(len(missing))
	failures := make([]error, len(missing))
	var group errgroup.Group
	group.SetLimit(maximumConcurrentBlobs)
	for index, hash := range missing {
		group.Go(func() error {
			if s.store.isIncoming(hash) { // A second transfer would only slow the first.
				failures[index] = errIncoming
				return nil
			}
			if !s.store.hasCopy(hash) {
				if err := s.fetchCopy(ctx, hash); err != nil {
					failures[index] = err
					return err
				}
				s.metrics.repairedCopies.Inc()
			}
			s.repair.recordRepair()
			return nil
		})
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("blob repair is incomplete", "error", err)
	}
	return failures
}
