package scheduler

import (
	"cmp"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
)

// A worker that changes builds must fetch the new one and start its processes. This file keeps each worker with
// few builds, but leaves none idle for that; see journal/scheduling.md.
const (
	// localityWindow is the number of a session's most costly ready jobs among which a worker's cache decides.
	localityWindow = 32
	// A share without a lease waits up to holderTimeout for a worker with its target, if at least minimumHolderCount have it.
	minimumHolderCount = 8
	holderTimeout      = 100 * time.Millisecond
	// lastTargetAffinity is the result of getAffinity for a worker that has only run another job of the target.
	lastTargetAffinity = 6
	// targetLifetime is how long a worker is kept for its last target when another is announced.
	targetLifetime = 5 * time.Second
	// One of these many workers fetches an uploaded build, and one of workersPerJobPrefetch that of each new job.
	workersPerBuildPrefetch, workersPerJobPrefetch = 100, 400
)

// getTargetAffinity is 2 if the worker probably has a process of target, 1 if it has the file, and else 0.
func (w *worker) getTargetAffinity(target digest.Hash) int {
	switch {
	case !w.blobs[target]:
		return 0
	case w.lastTarget == target:
		return 2
	}
	return 1
}

// getAffinity ranks a job by what the worker need not fetch or start for it.
func (w *worker) getAffinity(active *activeJob) int {
	if next := active.getNextUnit(); !w.hasEngine(active) || active.failedWorkers[w.name] || next.errorWorkerName == w.name || next.hasCopyOn(w) {
		return -1
	}
	affinity := 3 * w.getTargetAffinity(active.record.Spec.Target)
	if w.lastJob == active.record {
		return affinity + 2
	} else if w.blobs[active.record.GetSpec().Trace] {
		return affinity + 1
	}
	return affinity
}

// findIdleHolder returns the idle worker with the highest affinity among those with the job's trace or target, or nil.
func (s *Scheduler) findIdleHolder(active *activeJob) (best *worker) {
	// A sole idle worker chooses its job instead: it may have the trace of another one.
	if s.idleWorkers.Len() == 1 {
		return nil
	}
	bestAffinity := 0
	for index, hash := range [...]digest.Hash{active.record.GetSpec().Trace, active.record.Spec.Target} {
		for _, w := range s.holders[hash] {
			if index > 0 && bestAffinity >= lastTargetAffinity { // Without the trace, no worker has more.
				break
			}
			if w.idleElement == nil || w.isSlow {
				continue
			}
			if affinity := w.getAffinity(active); affinity > bestAffinity && s.isAvailable(w) {
				best, bestAffinity = w, affinity
			}
		}
	}
	return best
}

// selectSession returns the session below parent that gets the next grant, when w is the next idle worker. parent has a ready job.
func (s *Scheduler) selectSession(parent *share, w *worker) *share {
	due := parent.findDueChild(w.engine, s.now)
	if due == nil {
		return parent
	}
	best, target := due, due.nextTarget
	bestAffinity, hasManyHolders := w.getTargetAffinity(target), len(s.holders[target]) >= minimumHolderCount
	dueCount := due.getUsage(w.engine).leaseCount
	mayWait := dueCount > 0 && (bestAffinity == 0 || hasManyHolders) || hasManyHolders && s.now-due.satisfiedAt <= holderTimeout
	// A share for which a unit on w was preempted is never passed over.
	if mayWait && bestAffinity < 2 && w.awaitsCommitsUntil <= s.now {
		for _, child := range parent.children {
			if child.readyJobCount == 0 || child.getUsage(w.engine).leaseCount > getLeaseLimit(dueCount) ||
				bestAffinity == 2 && child.nextTarget != w.lastTarget {
				continue
			}
			affinity := w.getTargetAffinity(child.nextTarget)
			if affinity > bestAffinity || affinity == bestAffinity && child.compareClaims(best, w.engine, s.now) < 0 {
				best, bestAffinity = child, affinity
			}
		}
	}
	return s.selectSession(best, w)
}

// getLeaseLimit returns the most leases with which a sibling may precede a share with dueCount. Their difference is
// about the number of finished units that are being committed.
func getLeaseLimit(dueCount int) int { return dueCount + 1 + dueCount/4 }

// updateNextTarget follows a change of the ready jobs of the share, whose children are up to date.
func (s *share) updateNextTarget() {
	if len(s.readyJobs) > 0 {
		s.nextTarget = s.readyJobs[0].record.Spec.Target
	} else if index := slices.IndexFunc(s.children, func(child *share) bool { return child.readyJobCount > 0 }); index >= 0 {
		s.nextTarget = s.children[index].nextTarget
	}
}

// PrefetchBuild tells some idle workers to fetch a build whose jobs are about to be submitted.
func (s *Scheduler) PrefetchBuild(target digest.Hash) {
	s.requestPrefetches(len(s.workers)/workersPerBuildPrefetch-len(s.holders[target]), target)
}

// requestPrefetches assigns up to workerCount idle workers without a recent target to target.
func (s *Scheduler) requestPrefetches(workerCount int, target digest.Hash) {
	for element := s.idleWorkers.Front(); element != nil && workerCount > 0 && !target.IsZero(); {
		w := element.Value.(*worker)
		if element = element.Next(); s.now < w.keepsTargetUntil {
			continue
		}
		workerCount--
		s.assignTarget(w, target)
		w.request.response.Prefetches = []digest.Hash{target}
		s.answerRequest(w.request)
	}
}

func (s *Scheduler) assignTarget(w *worker, target digest.Hash) {
	s.addHolder(target, w)
	w.lastTarget, w.keepsTargetUntil = target, s.now+targetLifetime
}

// grantQueuedUnits fills the queue of a worker whose slots are all in use, so that it fetches the next unit's blobs
// meanwhile. A queued unit may wait behind a long one, so it must be one that would otherwise wait at the leader.
func (s *Scheduler) grantQueuedUnits(w *worker) {
	if s.now < max(s.heldUntil, w.awaitsCommitsUntil) || s.idleWorkers.Len() > 0 || !s.isAvailable(w) || w.isSlow || w.audit != nil ||
		len(w.leases) > 0 && s.now-w.leases[0].grantedAt >= api.QueueTimeout*3/4 {
		return
	}
	for len(w.request.response.Grants) < w.request.unitCount+w.request.queueCount && s.readyUnitCount > len(s.workers)*w.slotCount {
		session := s.selectSession(&s.root, w)
		u := w.selectJob(session.readyJobs).getNextUnit()
		// A session with few jobs waits for their critical paths, and for fair shares its first slots must be free ones.
		if session.readyJobCount < 3 || session.leaseCount == 0 || s.needsEligibilityTest(u) || u.hasCopies() && !s.newEligibilityTest(u)(w) {
			return
		}
		s.grantUnit(u, w)
	}
}

// selectJob returns the job with the highest affinity among the first of jobs.
func (w *worker) selectJob(jobs []*activeJob) *activeJob {
	best, bestAffinity := jobs[0], w.getAffinity(jobs[0])
	for _, active := range jobs[1:min(len(jobs), localityWindow)] {
		affinity := w.getAffinity(active)
		if affinity >= 0 && cmp.Or(compareUnitLengths(best, active), best.getPriority().CompareRounds(active.getPriority()), affinity-bestAffinity) > 0 {
			best, bestAffinity = active, affinity
		}
	}
	return best
}
