package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// A slow worker must not delay a report, and a unit that is only long must not run twice. This file compares each running
// unit with its expected duration, and each worker with the others that have run the same unit; see journal/stragglers.md.
const (
	// stragglerMargin covers the resolution of the scheduler's clock, and the commit.
	stragglerMargin = 200 * time.Millisecond
	// initialStragglerAge applies until a unit has been committed.
	initialStragglerAge = 5 * time.Second
	// newTargetAge is the least age of a straggler whose target has had no result.
	newTargetAge = 3 * time.Second
	// At most one of speculationInterval workers runs a duplicate that rests only on an estimate.
	speculationInterval = 20
)

// durationEstimate is a moving mean and deviation, like those from which TCP derives its retransmission timeout.
type durationEstimate struct {
	sampleCount     int
	mean, deviation float64
}

func (e *durationEstimate) addSample(value float64) {
	const windowLength = 32
	if e.sampleCount == 0 {
		e.deviation = value / 2
	} else {
		e.deviation += (max(value-e.mean, e.mean-value) - e.deviation) / float64(min(e.sampleCount+1, windowLength))
	}
	e.sampleCount++
	e.mean += (value - e.mean) / float64(min(e.sampleCount, windowLength))
}

func (e *durationEstimate) getUpperBound() float64 { return e.mean + 3*e.deviation }

// estimateKey selects the units whose durations are comparable. An empty kind stands for all. With hasWork the samples are
// multiples of job.Unit.PredictedWork, and otherwise seconds.
type estimateKey struct {
	kind    string
	hasWork bool
}

// getKind decodes the payload of u at most once.
func (u *unit) getKind() string {
	if u.kind == "" {
		u.kind = cmp.Or(u.job.record.Pending[u.path].DescribeKind(), "unknown")
	}
	return u.kind
}

func (u *unit) getDurationScale() float64 { return float64(cmp.Or(u.work, time.Second)) }

// estimateDuration returns the time within which a healthy worker very probably finishes u.
func (s *Scheduler) estimateDuration(u *unit) time.Duration {
	if len(u.votes) > 0 {
		return 2*slices.MinFunc(u.votes, func(a, b vote) int { return cmp.Compare(a.duration, b.duration) }).duration + stragglerMargin
	}
	key := estimateKey{u.getKind(), u.work > 0}
	estimate := cmp.Or(s.estimates[key], s.estimates[estimateKey{hasWork: key.hasWork}])
	if estimate == nil {
		return initialStragglerAge + 2*u.work
	}
	// The units of one job, such as a suite, can all be longer than those of other jobs.
	return time.Duration(max(estimate.getUpperBound(), 1.25*u.job.longestDurations[key])*u.getDurationScale()) + stragglerMargin
}

// recordSpeed follows the result of the lease l.
func (s *Scheduler) recordSpeed(l *lease) {
	u, duration := l.unit, s.now-l.grantedAt
	for _, other := range u.leases {
		if other.isDuplicated && other.grantedAt < l.grantedAt {
			other.worker.isSlow = true
		}
	}
	if len(u.votes) > 0 || l.worker.isSlow {
		l.worker.isSlow = duration > 2*s.estimateDuration(u)
	}
	if l.worker.isSlow {
		return
	}
	key, sample := estimateKey{u.getKind(), u.work > 0}, float64(duration)/u.getDurationScale()
	u.job.longestDurations[key] = max(u.job.longestDurations[key], sample)
	for _, key := range [...]estimateKey{key, {hasWork: key.hasWork}} {
		if s.estimates[key] == nil {
			s.estimates[key] = &durationEstimate{}
		}
		s.estimates[key].addSample(sample)
	}
}

// straggler is a unit whose latest lease has lasted lateness times as long as expected.
type straggler struct {
	unit     *unit
	lateness float64
}

// listStragglers returns the latest straggler first. duplicateCount is the number of duplicated units, of which
// speculationCount rest only on an estimate.
func (s *Scheduler) listStragglers() (stragglers []straggler, duplicateCount, speculationCount int) {
	for _, w := range s.workers {
		for _, l := range w.leases {
			u, age := l.unit, s.now-l.grantedAt
			if l.isDuplicated && l == u.leases[0] {
				duplicateCount++
				if len(u.votes) == 0 {
					speculationCount++
				}
			}
			if age <= stragglerMargin || u.readyElement != nil || l != u.leases[len(u.leases)-1] || len(u.leases) > 2 || u.abandonReason != "" ||
				u.failureCount > 0 || u.isCommitting() {
				continue
			}
			expected := s.estimateDuration(u)
			if len(u.leases) == 2 && len(u.votes) == 0 && !u.leases[0].worker.isSlow { // A unit that is late on two workers is probably long.
				expected *= 3
			}
			if s.mayHang(u) { // Its worker must also fetch and start the build.
				expected = max(expected, newTargetAge)
			}
			if age > expected {
				stragglers = append(stragglers, straggler{u, float64(age) / float64(expected)})
			}
		}
	}
	slices.SortStableFunc(stragglers, func(a, b straggler) int { return cmp.Compare(b.lateness, a.lateness) })
	return stragglers, duplicateCount, speculationCount
}

// isLarge reports whether one worker is a small part of the cluster.
func (s *Scheduler) isLarge() bool { return len(s.workers) >= speculationInterval }

// duplicateStragglers runs after dispatchUnits, so an idle worker can run no ready unit. Half of the idle workers stay free for
// new jobs. Without one, a straggler becomes ready only in a large cluster.
func (s *Scheduler) duplicateStragglers() {
	isLarge := s.isLarge()
	if s.idleWorkers.Len() == 0 && !isLarge {
		return
	}
	stragglers, duplicateCount, speculationCount := s.listStragglers()
	for _, late := range stragglers {
		u := late.unit
		if len(u.votes) == 0 && speculationCount*speculationInterval >= len(s.workers) {
			continue
		}
		var w *worker
		if duplicateCount < s.idleWorkers.Len() {
			isEligible := s.newEligibilityTest(u)
			w = s.findIdleWorker(func(w *worker) bool { return !w.isSlow && s.canVote(u, w) && isEligible(w) })
		}
		if w == nil && (!isLarge || len(u.leases) > 1) {
			continue
		}
		for _, l := range u.leases {
			l.isDuplicated = true
		}
		if w != nil {
			s.grantUnit(u, w)
		} else {
			u.leases[0].isOverdue = true
			s.enqueueUnit(u)
		}
		s.counters.DuplicateGrants++
		duplicateCount++
		if len(u.votes) == 0 {
			speculationCount++
		}
	}
	s.sendGrants()
}
