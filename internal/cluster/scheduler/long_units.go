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
			victim.unit.job.hasLongUnits = true
			slices.SortFunc(session.readyJobs, compareJobs)
			s.preemptLease(victim, &s.root) // The session keeps the slot, so no share is demoted.
		}
	}
}
