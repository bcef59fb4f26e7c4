package record

import (
	"context"
	"slices"
)

// addConflictExecutions tries every class of conflict, in each placement that changes the requests of its calls.
func (s *executionSet) addConflictExecutions(ctx context.Context) error {
	if s.selector == nil || !s.profile.hasSharedServer() {
		return nil
	}
	first, isListed, assignments := s.executions[0], map[conflictClass]bool{}, []assignment{nil}
	plans := s.profile.listConflictPlans(isListed, nil)
	if len(plans) > 0 && slices.ContainsFunc(first.Calls, isRenameAcrossDirectories) {
		assignments = append(s.job.Placement.listAssignments(first), s.job.Placement.separateDirectories(first, nil))
	}
	for _, servers := range assignments {
		if servers == nil {
			continue
		}
		placed, err := s.addProfiledExecution(ctx, plan{directoryServers: servers}, s.isNotRedundant)
		if err != nil {
			return err
		}
		if placed != nil {
			plans = append(plans, placed.listConflictPlans(isListed, servers)...)
		}
	}
	for _, planned := range plans {
		if err := s.addExecution(ctx, planned, s.isNotRedundant); err != nil {
			return err
		}
	}
	return nil
}

// listConflictPlans returns the races of listConflicts, for the placement that p was recorded with. A race can change
// the later calls of its phase, so a plan has one per phase.
func (p *profile) listConflictPlans(isListed map[conflictClass]bool, directoryServers assignment) (plans []plan) {
	raceCounts := map[int]int{}
	for _, current := range p.listConflicts(isListed) {
		for _, added := range slices.Concat(p.listInterruptions(current.changer, current.user), p.listInterruptions(current.user, current.changer)) {
			index := raceCounts[added.outer.phase]
			if raceCounts[added.outer.phase]++; index == len(plans) {
				plans = append(plans, plan{directoryServers: directoryServers})
			}
			added.description = p.describeRace(added)
			plans[index].races = append(plans[index].races, added)
		}
	}
	return plans
}

// listInterruptions returns the races that run inner before each request of outer, and those that run inner and the
// following calls of its rank directly before and directly after outer.
func (p *profile) listInterruptions(outer, inner *segment) (races []race) {
	for exchangeIndex, size := range outer.exchangeSizes[outer.retryIndex:] {
		// A call without a disk call has no intermediate state that the later calls of the other rank could repair.
		added := race{outer: outer, inner: inner, exchangeIndex: exchangeIndex, isExtended: exchangeIndex == 0 || !outer.usesDisk}
		if races = append(races, added); size > 1 {
			added.isSplit, added.isExtended = true, !outer.usesDisk
			races = append(races, added)
		}
	}
	later := p.segments[outer.sequence+1:]
	index := slices.IndexFunc(later, func(next *segment) bool { return next.rank == outer.rank && next.segmentID != outer.segmentID })
	if index >= 0 && later[index].phase == outer.phase {
		races = append(races, race{outer: later[index], inner: inner, isExtended: true})
	}
	return races
}
