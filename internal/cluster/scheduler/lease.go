package scheduler

import (
	"slices"
	"time"
)

// lease records that a worker runs a unit.
type lease struct {
	unit                     *unit
	worker                   *worker
	grantedAt, renewedAt     time.Duration
	isExpedited, isPreempted bool
}

func (u *unit) findLease(w *worker) *lease {
	if index := slices.IndexFunc(u.leases, func(l *lease) bool { return l.worker == w }); index >= 0 {
		return u.leases[index]
	}
	return nil
}

func (s *Scheduler) addLease(u *unit, w *worker) {
	s.dequeueUnit(u)
	l := &lease{unit: u, worker: w, grantedAt: s.now, renewedAt: s.now}
	u.leases, w.leases = append(u.leases, l), append(w.leases, l)
	u.job.addLeases(+1, 0)
	u.job.servedAt = s.now
	if !u.job.isStarted {
		u.job.isStarted, s.started = true, append(s.started, u.job.record.ID)
	}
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

func (l *lease) isLive() bool { return !l.worker.isSilent }

// setSilence offers the units of a worker to the others, or withdraws those that none has taken.
func (s *Scheduler) setSilence(w *worker, isSilent bool) {
	if w.isSilent == isSilent {
		return
	}
	w.isSilent = isSilent
	for _, l := range w.leases {
		if isSilent {
			s.enqueueUnit(l.unit)
		} else {
			s.dequeueUnit(l.unit)
		}
	}
}
