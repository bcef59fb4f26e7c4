package scheduler

import (
	"cmp"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// A free slot goes to the share that holds the fewest, but a unit that hangs frees none. This file stops such
// units for the shares that wait; see journal/scheduling.md.
const (
	// preemptionAge is the running time before which no unit is stopped, unless getTurnDuration is shorter.
	preemptionAge = 2 * time.Second
	// rotationPeriod is the time within which all developers get a turn.
	rotationPeriod = 4500 * time.Millisecond
	// deficitTimeout is how long a share waits for slots to become free before it preempts.
	deficitTimeout = 500 * time.Millisecond
	// preemptionInterval lets the workers learn of one round of preemptions before the next.
	preemptionInterval = api.HeartbeatInterval + 200*time.Millisecond
	// A share below a class that loses its last slot is demoted, and twice as long each time until it commits a unit.
	minimumDemotion, maximumDemotion = 5 * time.Second, 40 * time.Second
)

// preemptUnits marks the leases whose units must stop. The heartbeats of their workers carry the decision.
func (s *Scheduler) preemptUnits() {
	if s.now < s.heldUntil {
		return
	}
	s.root.updateDeficits(s.now)
	for _, usage := range s.root.usages {
		s.preemptForInteractiveClass(usage.engine)
	}
	if s.now >= s.nextPreemptionAt {
		s.hasShortTurns = false
		for _, usage := range s.root.usages {
			turn := s.getTurnDuration(usage.engine)
			s.hasShortTurns = s.hasShortTurns || turn < api.BusyHeartbeatInterval
			s.rebalanceChildren(&s.root, usage.engine, selectEngineLeases(s.listLeases(turn), usage.engine), turn)
		}
	}
	s.preemptForShortJobs()
	s.preemptForVotes()
}

// getTurnDuration divides rotationPeriod among the developers who wait without a slot, as a time-sharing kernel does.
// Each turn also lasts until its worker's next heartbeat.
func (s *Scheduler) getTurnDuration(engine string) time.Duration {
	turnCount := 1
	for _, class := range s.root.children { // Developers take turns only on the slots of their class.
		waitingCount, slotCount := 0, max(1, class.getUsage(engine).leaseCount)
		for _, developer := range class.children {
			if usage := developer.getUsage(engine); usage.leaseCount == 0 && usage.readyJobCount > 0 {
				waitingCount++
			}
		}
		turnCount = max(turnCount, (waitingCount+slotCount-1)/slotCount)
	}
	period := rotationPeriod / time.Duration(turnCount)
	if period < 2*api.BusyHeartbeatInterval {
		return max(period-api.BusyHeartbeatInterval, api.RotationHeartbeatInterval)
	}
	return min(period-api.BusyHeartbeatInterval, preemptionAge)
}

// listLeases returns the leases that have reached minimumAge, youngest first.
func (s *Scheduler) listLeases(minimumAge time.Duration) (leases []*lease) {
	for _, w := range s.workers {
		for _, l := range w.leases {
			if s.now-l.grantedAt >= minimumAge {
				leases = append(leases, l)
			}
		}
	}
	slices.SortStableFunc(leases, func(a, b *lease) int { return cmp.Compare(b.grantedAt, a.grantedAt) })
	return leases
}

// preemptForInteractiveClass stops the youngest units of the batch class, whose oldest keep its half of the slots.
func (s *Scheduler) preemptForInteractiveClass(engine string) {
	claimant, owner := s.root.childrenByKey[interactiveClass], s.root.childrenByKey[batchClass]
	if claimant == nil || owner == nil || claimant.getUsage(engine).readyJobCount == 0 {
		return
	}
	entitlement, owned := s.root.getEntitlement(engine), owner.getUsage(engine)
	waitingUnits := claimant.appendReadyUnits(nil, engine, entitlement-claimant.getUsage(engine).leaseCount)
	overdue := selectEngineLeases(s.listLeases(api.BusyHeartbeatInterval), engine)
	surplus := s.listSurplusLeases(&s.root, overdue, max(1, s.root.getUsage(engine).leaseCount-entitlement))
	slices.Reverse(surplus)
	for _, waiting := range waitingUnits[min(owned.preemptedCount, len(waitingUnits)):] {
		isEligible := s.newEligibilityTest(waiting)
		index := slices.IndexFunc(surplus, func(l *lease) bool { return !l.isPreempted && isEligible(l.worker) })
		if index >= 0 && owned.leaseCount-owned.preemptedCount > 1 {
			s.preemptLease(surplus[index], owner)
		}
	}
}

// getEntitlement returns the number of slots of engine that each child of the share may claim.
func (s *share) getEntitlement(engine string) int {
	activeCount := 0
	for _, child := range s.children {
		if usage := child.getUsage(engine); usage.leaseCount+usage.readyJobCount > 0 {
			activeCount++
		}
	}
	return max(1, s.getUsage(engine).leaseCount/max(1, activeCount))
}

// updateDeficits sets satisfiedAt in the descendants that wait for no slot to which they are entitled.
func (s *share) updateDeficits(now time.Duration) {
	entitlements := make([]int, len(s.usages))
	for index, usage := range s.usages {
		entitlements[index] = s.getEntitlement(usage.engine)
	}
	for _, child := range s.children {
		hasDeficit := false
		for index, entitlement := range entitlements {
			usage := child.getUsage(s.usages[index].engine)
			hasDeficit = hasDeficit || usage.readyJobCount > 0 && usage.peakLeaseCount < entitlement
			usage.peakLeaseCount = usage.leaseCount
		}
		if !hasDeficit {
			child.satisfiedAt = now
		}
		child.updateDeficits(now)
	}
}

// rebalanceChildren preempts for the descendants of parent. overdue has the leases of engine below parent that have
// lasted for turn, youngest first.
func (s *Scheduler) rebalanceChildren(parent *share, engine string, overdue []*lease, turn time.Duration) {
	if len(overdue) == 0 || parent.getUsage(engine).readyJobCount == 0 || len(parent.children) == 0 {
		return
	}
	entitlement := parent.getEntitlement(engine)
	for _, child := range parent.children {
		if s.now-child.satisfiedAt < deficitTimeout {
			continue
		}
		for _, waiting := range child.appendReadyUnits(nil, engine, entitlement-child.getUsage(engine).leaseCount) {
			if victim := s.selectVictim(child, waiting, overdue, entitlement, turn); victim != nil {
				s.preemptLease(victim, parent.findChild(victim))
				s.nextPreemptionAt = s.now + min(preemptionInterval, turn)
			} else if len(waiting.job.failedWorkers) == 0 && !waiting.hasCopies() {
				break // Every worker was eligible, so there is no victim for the other units either.
			}
		}
	}
	overdueByChild := map[*share][]*lease{}
	for _, l := range overdue {
		child := parent.findChild(l)
		overdueByChild[child] = append(overdueByChild[child], l)
	}
	for _, child := range parent.children {
		s.rebalanceChildren(child, engine, overdueByChild[child], turn)
	}
}

// selectVictim returns the lease that yields its slot to the unit waiting of the share claimant, or nil.
func (s *Scheduler) selectVictim(claimant *share, waiting *unit, overdue []*lease, entitlement int, turn time.Duration) *lease {
	parent, isEligible := claimant.parent, s.newEligibilityTest(waiting)
	leaseCount := parent.getUsage(waiting.job.record.EngineVersion).leaseCount
	findLease := func(keptLeaseCount int, claimantUnitDuration time.Duration) (best *lease) {
		for _, l := range s.listSurplusLeases(parent, overdue, keptLeaseCount) {
			// The oldest unit runs twice as long after each preemption, so that some unit finishes or times out.
			doublingCount := max(l.unit.preemptionCount, parent.findChild(l).turnDoublingCount)
			isProtected := keptLeaseCount == 0 && l == overdue[len(overdue)-1] && (s.now-l.grantedAt)>>doublingCount < turn
			// A preemption would only waste work among developers whose units are similarly long. The claimant's alone
			// extend no turn beyond rotationPeriod.
			minimumAge := min(3*claimantUnitDuration, max(3*parent.findChild(l).unitDuration, rotationPeriod-api.BusyHeartbeatInterval))
			if !isProtected && s.now-l.grantedAt >= minimumAge && (best == nil || l.unit.preemptionCount <= best.unit.preemptionCount) &&
				isEligible(l.worker) {
				best = l
			}
		}
		return best
	}
	victim := findLease(entitlement, 0)
	// With more classes or developers than slots they take turns. That needs a preemption only if no unit is about to finish.
	if victim == nil && (parent == &s.root || parent.parent == &s.root) && entitlement == 1 && len(overdue) == leaseCount &&
		s.now-claimant.satisfiedAt >= turn {
		return findLease(0, claimant.unitDuration)
	}
	return victim
}

// listSurplusLeases returns the leases of overdue that may be stopped, oldest first. Each child of parent keeps
// keptLeaseCount: those that cannot be stopped, and then its oldest, which therefore finish.
func (s *Scheduler) listSurplusLeases(parent *share, overdue []*lease, keptLeaseCount int) (surplus []*lease) {
	leaseCounts := map[*share]int{}
	for _, isAvailable := range [...]bool{false, true} {
		for _, l := range slices.Backward(overdue) {
			if l.isPreempted || s.isAvailable(l.worker) != isAvailable {
				continue
			}
			owner := parent.findChild(l)
			if leaseCounts[owner]++; isAvailable && leaseCounts[owner] > keptLeaseCount {
				surplus = append(surplus, l)
			}
		}
	}
	return surplus
}

// preemptLease takes the slot of l from owner. The lease lasts until its worker no longer lists the unit.
func (s *Scheduler) preemptLease(l *lease, owner *share) {
	s.counters.Preemptions++
	l.unit.preemptionCount++
	l.isPreempted = true
	l.unit.job.addLeases(0, +1)
	l.worker.awaitsCommitsUntil = s.now + maximumDemotion
	if usage := owner.getUsage(l.worker.engine); usage.leaseCount != usage.preemptedCount || owner == &s.root {
		return
	}
	if owner.parent == &s.root {
		owner.turnDoublingCount = max(owner.turnDoublingCount, l.unit.preemptionCount)
	} else {
		owner.demotion = min(max(2*owner.demotion, minimumDemotion), maximumDemotion)
		owner.demotedUntil = s.now + owner.demotion
	}
}

// findChild returns the child of the share whose subtree has l.
func (s *share) findChild(l *lease) *share {
	child := l.unit.job.session
	for child.parent != s {
		child = child.parent
	}
	return child
}

// appendReadyUnits appends the ready units of engine in the subtree until units has maximumCount elements.
func (s *share) appendReadyUnits(units []*unit, engine string, maximumCount int) []*unit {
	for _, active := range s.readyJobs {
		if active.record.EngineVersion != engine {
			continue
		}
		for element := active.readyUnits.Front(); element != nil && len(units) < maximumCount; element = element.Next() {
			units = append(units, element.Value.(*unit))
		}
	}
	for _, child := range s.children {
		units = child.appendReadyUnits(units, engine, maximumCount)
	}
	return units
}
