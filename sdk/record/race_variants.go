package record

import (
	"context"
	"maps"
	"slices"
)

// addUnsyncedRaces repeats the extended races of base with the unsynced changes of the held rank on other servers, while the relaxed
// graph of base has an unconfirmed failure. That graph does not order a read after the change that it has observed, so no dictated
// schedule holds a rank between such a change and its sync.
func (s *executionSet) addUnsyncedRaces(ctx context.Context, base plannedExecution) error {
	hasSuspect := func() bool { return slices.ContainsFunc(s.dictatedAssertions, s.selector.IsSuspect) }
	if !hasSuspect() || !base.profile.hasRacingRead() {
		return nil
	}
	conflicts := base.profile.listConflicts(s.isPlaced)
	races := slices.DeleteFunc(base.profile.listConflictRaces(slices.Concat(conflicts, listLastIterations(conflicts))), func(current race) bool {
		return current.exchangeIndex > 0 || current.isSplit
	})
	for _, added := range base.profile.packConflictRaces(races, nil) {
		for _, planned := range s.job.Placement.listUnsyncedPlans(base, added.races) {
			if !hasSuspect() || s.reportExceededBudget(base.profile.getSite(added.races[0].inner)) {
				return nil
			}
			if err := s.addExecution(ctx, planned, s.selector.ConfirmFailures); err != nil {
				return err
			}
		}
	}
	return nil
}

// findUnsyncedChanges returns the directories and files that the outer rank of a race has changed in its phase, and not synced, before it is held.
func (p *profile) findUnsyncedChanges(races []race) (directoryIDs, fileIDs map[uint64]bool) {
	directoryIDs, fileIDs = map[uint64]bool{}, map[uint64]bool{}
	for _, current := range races {
		isSynced := map[uint64]bool{0: true}
		for _, earlier := range slices.Backward(p.segments[:current.outer.sequence]) {
			if earlier.phase != current.outer.phase {
				break
			}
			if earlier.rank != current.outer.rank {
				continue
			}
			switch call := p.getCall(earlier); call.Name {
			case "fsync", "fsync_dir":
				isSynced[call.FileID] = true
			case "write", "truncate":
				fileIDs[call.FileID] = fileIDs[call.FileID] || !isSynced[call.FileID]
			case "create", "mkdir", "rmdir", "unlink", "rename":
				for _, id := range []uint64{call.DirectoryID, call.NewDirectoryID} {
					directoryIDs[id] = directoryIDs[id] || !isSynced[id]
				}
			}
		}
	}
	for _, ids := range []map[uint64]bool{directoryIDs, fileIDs} {
		maps.DeleteFunc(ids, func(_ uint64, isUnsynced bool) bool { return !isUnsynced })
	}
	return directoryIDs, fileIDs
}

// listUnsyncedPlans returns base with races added, in the placements that isolate each result of findUnsyncedChanges.
func (p Placement) listUnsyncedPlans(base plannedExecution, races []race) (plans []plan) {
	directoryIDs, fileIDs := base.profile.findUnsyncedChanges(races)
	keys, groups := listCreations(base.recorded, false), map[string]map[uint64]bool{}
	for id := range directoryIDs {
		pattern := keys[id].Path
		if len(directoryIDs) > isolatedDirectoryLimit {
			pattern = numberPattern.ReplaceAllString(pattern, "0")
		}
		if groups[pattern] == nil {
			groups[pattern] = map[uint64]bool{}
		}
		groups[pattern][id] = true
	}
	planned := base.appendRaces(races)
	for _, pattern := range slices.Sorted(maps.Keys(groups)) {
		for _, planned.directoryServers = range p.listLossyAssignments(base.recorded, groups[pattern]) {
			if planned.directoryServers == nil {
				planned.directoryServers = base.directoryServers
			}
			if planned.directoryServers != nil { // addRaceExecutions has recorded the default placement.
				plans = append(plans, planned)
			}
		}
	}
	if planned = base.appendRaces(races); hasDataJournal(base.recorded) {
		for _, planned.fileServers = range p.listFileAssignments(base.recorded, fileIDs) {
			plans = append(plans, planned)
		}
	}
	return plans
}

// addRepeatedReadRaces runs the change of each conflict between any two repetitions of a read that no call separates.
// Those have one segmentID, so listLateRaces cannot name them.
func (s *executionSet) addRepeatedReadRaces(ctx context.Context, base plannedExecution, conflicts []conflict) error {
	var races []race
	for _, current := range slices.Concat(conflicts, listLastIterations(conflicts)) {
		for readCount := 1; readCount < base.profile.readCounts[current.user.segmentID]; readCount++ {
			races = append(races, race{outer: current.user, inner: current.changer, isExtended: true, readCount: readCount})
		}
	}
	for _, added := range base.profile.packConflictRaces(races, nil) {
		if err := s.judgeNewOutcome(ctx, base.appendRaces(added.races)); err != nil {
			return err
		}
	}
	return nil
}

// addSingleRaces records the packed races of planned one at a time, because their effects can cancel each other.
// Of those between the same two lines, it takes the first and the last phase.
func (s *executionSet) addSingleRaces(ctx context.Context, planned plan) error {
	packed := planned.races[planned.baseRaceCount:]
	planned.races = planned.races[:planned.baseRaceCount]
	for index, current := range packed {
		hasSameSites := func(other race) bool {
			return other.outer.getSite() == current.outer.getSite() && other.inner.getSite() == current.inner.getSite()
		}
		if len(packed) == 1 || slices.ContainsFunc(packed[:index], hasSameSites) && slices.ContainsFunc(packed[index+1:], hasSameSites) {
			continue
		}
		if err := s.judgeNewOutcome(ctx, planned.appendRaces([]race{current})); err != nil {
			return err
		}
	}
	return nil
}

// judgeNewOutcome records planned. If no earlier race has its outcome, it judges the first crashes, and retains the execution unless they pass.
func (s *executionSet) judgeNewOutcome(ctx context.Context, planned plan) error {
	if s.reportExceededBudget(planned.races[planned.baseRaceCount].inner.getSite()) {
		return nil
	}
	recorded, recordedProfile, _, err := s.recordPlan(ctx, planned)
	if recorded == nil || !s.addRaceOutcome(recorded, recordedProfile) && !hasRankError(recorded) {
		return err
	}
	return s.addExecution(ctx, planned, func(recorded *Trace) bool {
		return s.countJudgedExecution(s.selector.HasNewFirstCrashFailure(recorded))
	})
}

// addRaceOutcome adds the outcome of recorded to s.raceOutcomes, and reports whether it is new.
func (s *executionSet) addRaceOutcome(recorded *Trace, recordedProfile *profile) (isNew bool) {
	outcome := recordedProfile.hashOutcome(recorded, false)
	isNew, s.raceOutcomes[outcome] = !s.raceOutcomes[outcome], true
	return isNew
}
