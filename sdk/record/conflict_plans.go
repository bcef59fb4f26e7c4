package record

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/trace"
)

const (
	// A job with retainedExecutionCount executions retains that of another race only if the selector does not pass it.
	retainedExecutionCount = 32
	// repetitionEventBudget bounds the events of the executions that race a conflict with the inner iterations of a loop,
	// and are all judged. addRepetitionExecutions takes the remaining iterations.
	repetitionEventBudget = 200_000
)

// addConflictExecutions tries every class of conflict, in each placement that changes the requests of its calls.
func (s *executionSet) addConflictExecutions(ctx context.Context) error {
	if s.selector == nil || !s.profile.hasSharedServer() {
		return nil
	}
	first, assignments := s.executions[0], []assignment{}
	conflicts := s.profile.listConflicts(s.isRaced)
	if len(conflicts) == 0 {
		return nil
	}
	s.addOutcome(first, s.profile)
	s.addRaceOutcome(first, s.profile)
	plans := s.profile.packConflictRaces(s.profile.listConflictRaces(conflicts), nil)
	if slices.ContainsFunc(first.Calls, isRenameAcrossDirectories) {
		assignments = append(s.job.Placement.listAssignments(first), s.job.Placement.separateDirectories(first, nil))
	}
	for _, servers := range assignments {
		if servers == nil {
			continue
		}
		_, placed, err := s.addProfiledExecution(ctx, plan{directoryServers: servers}, s.isNotRedundant)
		if err != nil {
			return err
		}
		if placed != nil {
			plans = append(plans, placed.packConflictRaces(placed.listConflictRaces(placed.listConflicts(s.isRaced)), servers)...)
		}
	}
	for _, planned := range plans {
		if s.reportExceededBudget(planned.races[0].inner.getSite()) {
			return nil
		}
		if err := s.addRaceExecutions(ctx, planned, true); err != nil {
			return err
		}
	}
	base := plannedExecution{recorded: first, profile: s.profile}
	if err := s.addLoopRaces(ctx, base, conflicts); err != nil {
		return err
	}
	if err := s.addUnsyncedRaces(ctx, base); err != nil {
		return err
	}
	return s.addRacesBehindTests(ctx, conflicts)
}

// addRacesBehindTests tries the conflicts of a phase again after each race that lets two ranks pass a test there, and then make the
// same change. Such a lock excludes the other rank in each single race.
func (s *executionSet) addRacesBehindTests(ctx context.Context, conflicts []conflict) error {
	var testRaces []race
	for _, current := range conflicts {
		if s.profile.isTestBeforeChange(current) {
			testRaces = append(testRaces, race{outer: current.changer, inner: current.user, isExtended: true})
		}
	}
	for _, planned := range s.profile.packConflictRaces(testRaces, nil) {
		if s.reportExceededBudget(s.profile.getSite(planned.races[0].inner)) {
			return nil
		}
		recorded, p, _, err := s.recordPlan(ctx, planned)
		if recorded != nil && !hasRankError(recorded) {
			behind := slices.DeleteFunc(p.listConflicts(map[conflictClass]bool{}), func(current conflict) bool {
				return !slices.ContainsFunc(planned.races, func(test race) bool { return test.inner.phase == current.user.phase })
			})
			err = s.addRaces(ctx, plannedExecution{planned, recorded, p}, p.listConflictRaces(behind), false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isTestBeforeChange reports whether the user of current tests a name, and its rank then makes the call of the changer.
// Two calls of mkdir cannot both succeed.
func (p *profile) isTestBeforeChange(current conflict) bool {
	user, change := current.user, p.getCall(current.changer)
	if user.read.name != "exists" || change.Name == "mkdir" {
		return false
	}
	later := p.segments[user.sequence+1:]
	index := slices.IndexFunc(later, func(next *segment) bool { return next.rank == user.rank && next.usesDisk })
	if index < 0 || later[index].phase != user.phase {
		return false
	}
	next := p.getCall(later[index])
	return next.Name == change.Name && cmp.Or(next.NewPath, next.Path) == cmp.Or(change.NewPath, change.Path)
}

// addBranchRaces tries the classes of conflict that only the calls of branch have.
func (s *executionSet) addBranchRaces(ctx context.Context, branch plannedExecution) error {
	conflicts := branch.profile.listConflicts(s.isRaced)
	if err := s.addRaces(ctx, branch, branch.profile.listConflictRaces(conflicts), true); err != nil {
		return err
	}
	if err := s.addLoopRaces(ctx, branch, conflicts); err != nil {
		return err
	}
	return s.addUnsyncedRaces(ctx, branch)
}

// addRaces is addRaceExecutions for races between the segments of base, within the budget.
func (s *executionSet) addRaces(ctx context.Context, base plannedExecution, races []race, needsGraph bool) error {
	for _, added := range base.profile.packConflictRaces(races, nil) {
		if s.reportExceededBudget(base.profile.getSite(added.races[0].inner)) {
			return nil
		}
		if err := s.addRaceExecutions(ctx, base.appendRaces(added.races), needsGraph); err != nil {
			return err
		}
	}
	return nil
}

// addLoopRaces tries the later iterations of the conflicts of base.
func (s *executionSet) addLoopRaces(ctx context.Context, base plannedExecution, conflicts []conflict) error {
	if err := s.addRaces(ctx, base, base.profile.listConflictRaces(listLastIterations(conflicts)), true); err != nil {
		return err
	}
	bothSides := slices.Concat(conflicts, listReadingLoops(conflicts))
	loopConflicts, innerLimit := s.addFollowedLoops(base.profile, bothSides), 0
	if base.recorded == s.executions[0] {
		loopConflicts, innerLimit = bothSides, repetitionEventBudget/(len(base.recorded.Events)+1)
	}
	lateRaces, remainingRaces := base.profile.listLateRaces(loopConflicts, innerLimit)
	if err := s.addRaces(ctx, base, lateRaces, false); err != nil {
		return err
	}
	if err := s.addRepeatedRaces(ctx, base, conflicts); err != nil {
		return err
	}
	for _, races := range remainingRaces {
		if err := s.addRepetitionExecutions(ctx, base, races); err != nil {
			return err
		}
	}
	return s.addRepeatedReadRaces(ctx, base, conflicts)
}

// listReadingLoops returns the conflicts whose user repeats a read, with the two sides exchanged, so that the change follows each iteration.
func listReadingLoops(conflicts []conflict) (exchanged []conflict) {
	for _, current := range conflicts {
		if !current.user.usesDisk && (current.lastUser != current.user || len(current.repetitions) > 0) {
			exchanged = append(exchanged, conflict{changer: current.user, user: current.changer})
		}
	}
	return exchanged
}

// followedLoop is a line of one rank after each of whose iterations another rank has run until it waits.
type followedLoop struct {
	name                         string
	site                         Site
	changerRank, userRank, phase int
}

// addFollowedLoops adds the loops of conflicts to s.isFollowed, and returns one conflict per new loop.
func (s *executionSet) addFollowedLoops(p *profile, conflicts []conflict) (added []conflict) {
	for _, current := range conflicts {
		changer := current.changer
		if loop := (followedLoop{p.getCall(changer).Name, p.getSite(changer), changer.rank, current.user.rank, changer.phase}); !s.isFollowed[loop] {
			s.isFollowed[loop], added = true, append(added, current)
		}
	}
	return added
}

// listLastIterations returns the last iterations of those conflicts that have several. A call that only the progress of a loop
// enables cannot race with its first iteration.
func listLastIterations(conflicts []conflict) (lastIterations []conflict) {
	for _, current := range conflicts {
		if current.lastChanger != current.changer || current.lastUser != current.user {
			lastIterations = append(lastIterations, conflict{
				changer: current.lastChanger, user: current.lastUser, changerStart: current.changerStart, userStart: current.userStart,
			})
		}
	}
	return lastIterations
}

// listNewConflictSites returns the pairs of lines that conflict in the execution of p, and that s.conflictSites lacks.
// Unlike a role, they include the reads which are no calls, and depend on the objects that a line uses.
func (s *executionSet) listNewConflictSites(p *profile) (sites []conflictClass) {
	classes := map[conflictClass]bool{}
	if p.hasRacingRead() {
		p.listConflicts(classes)
	}
	for class := range classes {
		if class.changer.exchangeCount, class.user.exchangeCount, class.phase = 0, 0, 0; !s.conflictSites[class] {
			sites = append(sites, class)
		}
	}
	return sites
}

func (p plan) appendRaces(races []race) plan {
	p.races, p.baseRaceCount = slices.Concat(p.races, races), len(p.races)
	return p
}

// reportExceededBudget adds a limit for the races of site if the budget is spent, and reports whether it is.
func (s *executionSet) reportExceededBudget(site Site) bool {
	isOverBudget := s.selector.IsOverBudget()
	if isOverBudget {
		s.addLimit(fmt.Sprintf("%s:%d: the races of this call exceeded the run budget", site.File, site.Line))
	}
	return isOverBudget
}

// listRepeatedRaces returns, for each race of a conflict, the corresponding one of each repetition.
func (p *profile) listRepeatedRaces(conflicts []conflict) (lists [][]race) {
	for _, current := range conflicts {
		firstIndex := len(lists)
		for _, repetition := range current.repetitions {
			for index, added := range p.listConflictRaces([]conflict{repetition}) {
				if firstIndex+index == len(lists) {
					lists = append(lists, nil)
				}
				added.description = p.describeRace(added)
				lists[firstIndex+index] = append(lists[firstIndex+index], added)
			}
		}
	}
	return lists
}

// addRepeatedRaces runs each race of the conflicts of base on all repetitions in one execution. If one of those disturbs the later
// ones, each gets its own.
func (s *executionSet) addRepeatedRaces(ctx context.Context, base plannedExecution, conflicts []conflict) error {
	for _, races := range base.profile.listRepeatedRaces(conflicts) {
		plans := []plan{{races: races}}
		recorded, _, _, err := s.recordPlan(ctx, base.appendRaces(races))
		if recorded == nil {
			return err
		}
		count := len(recorded.Execution.Races) - len(base.recorded.Execution.Races)
		if count > 0 && count < len(races) || hashCallsWithoutMkdirRanks(recorded, false) != hashCallsWithoutMkdirRanks(base.recorded, false) {
			plans = base.profile.packConflictRaces(races, nil)
		}
		for index, planned := range plans {
			if s.reportExceededBudget(base.profile.getSite(races[0].inner)) {
				return nil
			}
			if err := s.addRaceExecutions(ctx, base.appendRaces(planned.races), index == len(plans)-1); err != nil {
				return err
			}
		}
	}
	return nil
}

// addRepetitionExecutions records races with consecutive iterations of a loop, and judges those with a new outcome.
// One that differs only in numbers gets neither other placements nor second crashes.
func (s *executionSet) addRepetitionExecutions(ctx context.Context, base plannedExecution, races []race) error {
	isPlaced := map[raceOutcome]bool{}
	// A rank that still waits for something else during the last iteration does so during all.
	last, _, _, err := s.recordPlan(ctx, base.appendRaces(base.profile.packConflictRaces(races[len(races)-1:], nil)[0].races))
	if last == nil || len(last.Execution.Races) == 0 {
		return err
	}
	for _, added := range base.profile.packConflictRaces(races, nil) {
		if s.reportExceededBudget(base.profile.getSite(races[0].lateChange)) {
			return nil
		}
		planned := base.appendRaces(added.races)
		recorded, recordedProfile, _, err := s.recordPlan(ctx, planned)
		if recorded == nil {
			return err
		}
		outcome, pattern := recordedProfile.hashOutcome(recorded, false), recordedProfile.hashOutcome(recorded, true)
		if !isPlaced[pattern] || len(s.listNewConflictSites(recordedProfile)) > 0 {
			err = s.addRaceExecutions(ctx, planned, false)
		} else if !s.isJudged[outcome] && s.countJudgedExecution(s.selector.HasNewFirstCrashFailure(recorded)) {
			err = s.addExecution(ctx, planned, func(*Trace) bool { return true })
		}
		if s.isJudged[outcome], isPlaced[pattern] = true, true; err != nil {
			return err
		}
	}
	return nil
}

// hashCalls returns a hash of the calls of each rank, apart from those that polling repeats.
// ignoresNumbers reduces paths and short data to their letters.
func hashCalls(t *Trace, ignoresNumbers bool) xxh3.Uint128 {
	histories := make([][]byte, len(t.Processes))
	hashBytes := func(data []byte) uint64 {
		if ignoresNumbers && len(data) <= trace.PageSize {
			data = slices.DeleteFunc(slices.Clone(data), func(value byte) bool { return value < 'A' || value > 'z' })
		}
		return xxh3.Hash(data)
	}
	for index := range t.Calls {
		if c := &t.Calls[index]; c.Name != "open" && c.Name != "read" && c.Name != "close" {
			histories[c.Rank] = fmt.Appendln(histories[c.Rank], c.Rank, c.Name, hashBytes([]byte(c.Path+c.NewPath)), c.Offset, hashBytes(c.Data))
		}
	}
	return xxh3.Hash128(slices.Concat(histories...))
}

// hashCallsWithoutMkdirRanks is hashCalls, whichever rank has made each directory: a trace lacks the failed attempts of the others.
func hashCallsWithoutMkdirRanks(t *Trace, ignoresNumbers bool) xxh3.Uint128 {
	var calls, mkdirs []Call
	for _, call := range t.Calls {
		if call.Name == "mkdir" {
			mkdirs = append(mkdirs, Call{Name: call.Name, Path: call.Path})
		} else {
			calls = append(calls, call)
		}
	}
	slices.SortFunc(mkdirs, func(a, b Call) int { return cmp.Compare(a.Path, b.Path) })
	return hashCalls(&Trace{Processes: t.Processes, Calls: append(calls, mkdirs...)}, ignoresNumbers)
}

// raceOutcome is what the relaxed graph of an execution depends on: its calls, and the order of the changes that do not commute.
type raceOutcome struct {
	callHash  xxh3.Uint128
	orderHash uint64
}

// hashOutcome returns the outcome of the execution of p, whichever rank has made each directory. ignoresNumbers is that of hashCalls.
func (p *profile) hashOutcome(recorded *Trace, ignoresNumbers bool) raceOutcome {
	return raceOutcome{hashCallsWithoutMkdirRanks(recorded, ignoresNumbers), p.hashChangeOrder()}
}

// addOutcome reports whether the outcome of recorded is new, and no error of a rank.
func (s *executionSet) addOutcome(recorded *Trace, recordedProfile *profile) bool {
	outcome := raceOutcome{hashCalls(recorded, false), recordedProfile.hashChangeOrder()}
	if hasRankError(recorded) || slices.Contains(s.outcomes, outcome) {
		return false
	}
	s.outcomes = append(s.outcomes, outcome)
	return true
}

// hasNewFailure is that of the selector, and counts the executions without one.
func (s *executionSet) hasNewFailure(recorded *Trace) bool {
	return s.countJudgedExecution(s.selector.HasNewFailure(recorded))
}

// countJudgedExecution returns hasFailure.
func (s *executionSet) countJudgedExecution(hasFailure bool) bool {
	if !hasFailure {
		s.judgedCount++
	}
	return hasFailure
}

// addRaceExecutions records planned. A race can make a rank change other directories than in the first execution, so one with
// another outcome is repeated with those placed apart. With needsGraph, a new outcome of the race gets a relaxed graph.
func (s *executionSet) addRaceExecutions(ctx context.Context, planned plan, needsGraph bool) error {
	isNewExecution := false
	recorded, recordedProfile, err := s.addProfiledExecution(ctx, planned, func(recorded *Trace) bool {
		isNewExecution = true
		return s.isNotRedundant(recorded) && (len(s.executions) < retainedExecutionCount || s.hasNewFailure(recorded))
	})
	if recorded != nil && needsGraph && s.addOutcome(recorded, recordedProfile) &&
		!slices.ContainsFunc(s.branches, func(branch plannedExecution) bool { return branch.recorded == recorded }) {
		s.branches = append(s.branches, plannedExecution{planned, recorded, recordedProfile})
	}
	// An outcome lacks the results of reads.
	if recorded != nil && !hasRankError(recorded) && (s.addRaceOutcome(recorded, recordedProfile) || isNewExecution && recordedProfile.hasRacingRead()) {
		if err := s.addSingleRaces(ctx, planned); err != nil {
			return err
		}
	}
	if recorded == nil || planned.directoryServers != nil || !slices.ContainsFunc(planned.races, func(r race) bool { return r.isExtended }) {
		return err
	}
	if recordedProfile.hashOutcome(recorded, false) == s.profile.hashOutcome(s.executions[0], false) {
		return nil
	}
	for _, planned.directoryServers = range s.job.Placement.listAssignments(recorded) {
		if err := s.addExecution(ctx, planned, s.hasNewFailure); err != nil {
			return err
		}
	}
	return nil
}

// packConflictRaces returns plans for the placement that p was recorded with. A race can change the later calls of its phase,
// so a plan has one per phase.
func (p *profile) packConflictRaces(races []race, directoryServers assignment) (plans []plan) {
	raceCounts := map[int]int{}
	for _, added := range races {
		index := raceCounts[added.outer.phase]
		if raceCounts[added.outer.phase]++; index == len(plans) {
			plans = append(plans, plan{directoryServers: directoryServers})
		}
		added.description = p.describeRace(added)
		plans[index].races = append(plans[index].races, added)
	}
	return plans
}

func (p *profile) listConflictRaces(conflicts []conflict) (races []race) {
	for _, current := range conflicts {
		for _, added := range append(p.listInterruptions(current.changer, current.user), p.listInterruptions(current.user, current.changer)...) {
			races = append(races, added)
			// The same change by a third rank could repair what an interrupted call has damaged.
			if current.hasThirdRank && added.exchangeIndex > 0 && added.outer.usesDisk && added.inner.usesDisk {
				added.lateChange = added.outer
				races = append(races, added)
			}
		}
	}
	for _, current := range conflicts {
		for _, added := range append(p.listPreemptions(current.changer, current.userStart), p.listPreemptions(current.user, current.changerStart)...) {
			if !slices.Contains(races, added) {
				races = append(races, added)
			}
		}
	}
	return races
}

// listPreemptions returns the races that run a rank from start until it waits, directly after outer or between the requests of a write.
// A race with a later segment of that rank leaves start before the earlier calls of the rank of outer.
func (p *profile) listPreemptions(outer, start *segment) (races []race) {
	if start == nil || start.sequence > outer.sequence {
		return nil
	}
	for _, added := range p.listInterruptions(outer, start) {
		if added.isExtended = true; added.outer != outer || p.getCall(outer).Name == "write" && (added.exchangeIndex > 0 || added.isSplit) {
			races = append(races, added)
		}
	}
	return races
}

// listLateRaces returns races that run a repetition of the change of each conflict after all third ranks, and its user directly after it:
// the first, the last, and up to innerLimit others in all. remainingRaces has the rest, in one list per conflict.
func (p *profile) listLateRaces(conflicts []conflict, innerLimit int) (races []race, remainingRaces [][]race) {
	var innerRaces []race
	for _, current := range conflicts {
		var repeated []race
		for _, changer := range p.segments {
			if changer.rank != current.changer.rank || changer.phase != current.changer.phase || p.getSite(changer) != p.getSite(current.changer) ||
				p.getCall(changer).Name != p.getCall(current.changer).Name {
				continue
			}
			if next := p.findNextSegment(changer); next != nil {
				repeated = append(repeated, race{outer: next, inner: current.user, isExtended: true, lateChange: changer})
			}
		}
		if last := len(repeated) - 1; last > 1 {
			end := min(last, 1+innerLimit-len(innerRaces))
			if innerRaces = append(innerRaces, repeated[1:end]...); end < last {
				remainingRaces = append(remainingRaces, slices.Clone(repeated[end:last]))
			}
			repeated = slices.Delete(repeated, 1, last)
		}
		races = append(races, repeated...)
	}
	return append(races, innerRaces...), remainingRaces
}

// findNextSegment returns the segment that follows current in its rank and phase, or nil.
func (p *profile) findNextSegment(current *segment) *segment {
	later := p.segments[current.sequence+1:]
	index := slices.IndexFunc(later, func(next *segment) bool { return next.rank == current.rank && next.segmentID != current.segmentID })
	if index < 0 || later[index].phase != current.phase {
		return nil
	}
	return later[index]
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
	if next := p.findNextSegment(outer); next != nil {
		races = append(races, race{outer: next, inner: inner, isExtended: true})
	}
	return races
}
