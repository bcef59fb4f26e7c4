package scheduler

import (
	"slices"
	"time"
)

// longUnitAge is the running time of all units of a session after which one yields its slot to the session's other jobs.
// It doubles with each preemption of that unit.
const longUnitAge = 40 * time.Second

// preemptForShortJobs stops the youngest unit of each session whose slots all have long units, if a job without a slot waits.
// The stopped job then follows all others. The waiting job either progresses or is stopped in turn, so a session of only long
// units loses about longUnitAge of one slot per job. A session's oldest unit is stopped only if it is the only one.
func (s *Scheduler) preemptForShortJobs() {
	overdueBySession := map[*share][]*lease{}
	overdue := s.listLeases(longUnitAge)
	for _, l := range overdue {
		overdueBySession[l.unit.job.session] = append(overdueBySession[l.unit.job.session], l)
	}
	for _, victim := range overdue {
		session := victim.unit.job.session
		leases := overdueBySession[session]
		if victim != leases[0] || len(leases) < session.leaseCount || session.preemptedCount > 0 ||
			(s.now-victim.grantedAt)>>victim.unit.preemptionCount < longUnitAge || !s.isAvailable(victim.worker) {
			continue
		}
		if slices.ContainsFunc(session.readyJobs, func(waiting *activeJob) bool {
			return !waiting.hasLongUnits && !slices.ContainsFunc(leases, func(l *lease) bool { return l.unit.job == waiting }) &&
				victim.worker.hasEngine(waiting) && s.newEligibilityTest(waiting.getNextUnit())(victim.worker)
		}) {
			s.preemptLongUnit(victim)
		}
	}
}

// isLong reports whether l is unlikely to end soon.
func (s *Scheduler) isLong(l *lease) bool {
	return l.unit.job.hasLongUnits || (s.now-l.grantedAt)>>l.unit.preemptionCount >= longUnitAge
}

// preemptForVotes stops a long unit if a short job of its session has a withheld result, and all workers that could confirm it run only long units.
func (s *Scheduler) preemptForVotes() {
	isVisited := map[*share]bool{}
	for _, w := range s.workers {
		for _, l := range w.leases {
			session := l.unit.job.session
			if !s.isLong(l) || isVisited[session] || session.preemptedCount > 0 {
				continue
			}
			isVisited[session] = true
			index := slices.IndexFunc(session.readyJobs, func(waiting *activeJob) bool {
				votes := waiting.getNextUnit().votes
				return !waiting.hasLongUnits && len(votes) > 0 && s.now-votes[len(votes)-1].castAt >= deficitTimeout
			})
			if index < 0 {
				continue
			}
			if victim := s.findBlockingLease(session.readyJobs[index].getNextUnit()); victim != nil {
				s.preemptLongUnit(victim)
			}
		}
	}
}

// findBlockingLease returns the youngest lease of the session of waiting on a worker that may run waiting, or nil if such a worker will have a free slot soon.
func (s *Scheduler) findBlockingLease(waiting *unit) (youngest *lease) {
	isEligible := s.newEligibilityTest(waiting)
	for _, w := range s.workers {
		if !w.hasEngine(waiting.job) || !s.isAvailable(w) || !isEligible(w) {
			continue
		}
		if len(w.leases) < w.slotCount {
			return nil
		}
		for _, l := range w.leases {
			if !s.isLong(l) {
				return nil
			}
			if l.unit.job.session == waiting.job.session && l.unit.job != waiting.job && (youngest == nil || l.grantedAt > youngest.grantedAt) {
				youngest = l
			}
		}
	}
	return youngest
}

// preemptLongUnit stops l, whose job then follows the others of its session.
func (s *Scheduler) preemptLongUnit(l *lease) {
	l.unit.job.hasLongUnits = true
	slices.SortFunc(l.unit.job.session.readyJobs, compareJobs)
	s.preemptLease(l, &s.root) // The session keeps the slot, so no share is demoted.
}
