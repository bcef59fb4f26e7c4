package scheduler

import (
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
)

// Fetching a trace of real data can take longer than all units of its job. This file lets a unit wait for a worker
// that has the trace, when that is probably sooner; see journal/blob-distribution.md.
const (
	// fetchBytesPerSecond is the rate of a one-core worker that also relays the blob.
	fetchBytesPerSecond = 32 << 20
	typicalUnitDuration = 250 * time.Millisecond
)

// recordLargeBlobs registers the api.WorkerState.LargeBlobs of w.
func (s *Scheduler) recordLargeBlobs(w *worker, sizes map[digest.Hash]int64) {
	for hash, size := range sizes {
		s.addHolder(hash, w)
		s.fetchDurations[hash] = time.Duration(size) * (time.Second / fetchBytesPerSecond)
	}
}

// findLargestInput returns the blob of u that takes longest to fetch, or zeros if none is known to be large.
func (s *Scheduler) findLargestInput(u *unit) (largest digest.Hash, fetchDuration time.Duration) {
	pending := u.job.record.Pending[u.path]
	if len(s.fetchDurations) == 0 || pending.OnlyCounts {
		return largest, 0
	}
	for _, hash := range append(slices.Clip(pending.Blobs), u.job.record.GetSpec().Trace) {
		if s.fetchDurations[hash] > fetchDuration {
			largest, fetchDuration = hash, s.fetchDurations[hash]
		}
	}
	return largest, fetchDuration
}

// selectWorkerOrDelay returns the idle worker that runs the ready unit u, which is candidate unless that lacks a large input.
// It returns nil after it has delayed u instead.
func (s *Scheduler) selectWorkerOrDelay(u *unit, candidate *worker) *worker {
	hash, fetchDuration := s.findLargestInput(u)
	if fetchDuration == 0 || candidate.blobs[hash] || s.needsEligibilityTest(u) || u.lossCount > 0 || u.hasCopies() {
		return candidate
	}
	slotCount, waitingCount := 0, 1
	for _, holder := range s.holders[hash] {
		if !s.isAvailable(holder) {
			continue
		}
		if slotCount += max(1, holder.slotCount); holder.idleElement != nil {
			return holder
		}
	}
	if u.awaitedBlob.IsZero() {
		for _, other := range s.delayed {
			if other.awaitedBlob == hash && other.isWaitingForHolder() {
				waitingCount++
			}
		}
		if time.Duration(waitingCount)*typicalUnitDuration > time.Duration(slotCount)*fetchDuration {
			return candidate
		}
		u.awaitedBlob = hash
		s.scheduleUnit(u, s.now+fetchDuration)
	}
	if u.readyAt <= s.now || slotCount == 0 {
		return candidate
	}
	s.dequeueUnit(u)
	return nil
}

func (u *unit) isWaitingForHolder() bool {
	return !u.isRemoved && u.readyElement == nil && len(u.leases)+u.failureCount+u.faultCount == 0
}

// hasLostAllHolders reports whether u waits for a blob that no available worker has.
func (s *Scheduler) hasLostAllHolders(u *unit) bool {
	return !u.awaitedBlob.IsZero() && u.isWaitingForHolder() && !slices.ContainsFunc(s.holders[u.awaitedBlob], s.isAvailable)
}

// resumeWaitingUnits makes up to unitCount units ready that wait for a blob of w.
func (s *Scheduler) resumeWaitingUnits(w *worker, unitCount int) {
	for _, u := range s.delayed {
		if unitCount > 0 && w.blobs[u.awaitedBlob] && u.isWaitingForHolder() {
			s.enqueueUnit(u)
			unitCount--
		}
	}
}
