package scheduler

import (
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// lease records that a worker runs a unit.
type lease struct {
	unit                     *unit
	worker                   *worker
	grantedAt, renewedAt     time.Duration
	isExpedited, isPreempted bool
	// isDuplicated means that the lease has been a straggler. With isOverdue, its unit needs another copy although no worker is idle.
	isDuplicated, isOverdue bool
	// isCommitting means that the worker's result has been proposed.
	isCommitting bool
	// grant is nil if the lease was adopted.
	grant *api.Grant
}

func (u *unit) findLease(w *worker) *lease {
	if index := slices.IndexFunc(u.leases, func(l *lease) bool { return l.worker == w }); index >= 0 {
		return u.leases[index]
	}
	return nil
}

func (s *Scheduler) addLease(u *unit, w *worker) *lease {
	s.dequeueUnit(u)
	l := &lease{unit: u, worker: w, grantedAt: s.now, renewedAt: s.now}
	u.leases, w.leases = append(u.leases, l), append(w.leases, l)
	u.job.addLeases(+1, 0)
	u.job.recordGrant(s.now)
	if !u.job.isStarted {
		u.job.isStarted, s.started = true, append(s.started, u.job.record.ID)
	}
	return l
}

func (s *Scheduler) removeLease(l *lease) {
	l.unit.leases, l.worker.leases = removeElement(l.unit.leases, l), removeElement(l.worker.leases, l)
	l.unit.job.addLeases(-1, 0)
	developer, duration := l.unit.job.getDeveloper(), s.now-l.grantedAt
	if l.isPreempted {
		l.unit.job.addLeases(0, -1)
		duration = max(duration, preemptionAge) // A short turn says little about the unit.
	}
	s.endClassTurn(developer.parent, l)
	s.updateIdleness(l.worker)
	developer.unitDuration = max(duration, developer.unitDuration*3/4)
	if l.isExpedited {
		l.unit.job.session.expeditedCount--
	}
}

// releaseLeases makes the units of a worker's selected leases ready again, without a penalty.
func (s *Scheduler) releaseLeases(w *worker, isSelected func(*lease) bool) {
	for _, l := range slices.Clone(w.leases) {
		if isSelected(l) {
			s.removeLease(l)
			s.scheduleUnit(l.unit, l.unit.readyAt)
		}
	}
}

// setSilence offers the units of a worker to the others, or withdraws those that none has taken.
func (s *Scheduler) setSilence(w *worker, isSilent bool) {
	if w.isSilent == isSilent {
		return
	}
	w.isSilent = isSilent
	for _, l := range w.leases {
		s.updateReadiness(l.unit)
	}
}
