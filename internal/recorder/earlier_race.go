package recorder

import (
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/sdk/trace"
)

// A bounded search may lack the schedule in which a rank tolerates a timeout. This file looks for it in probes that reverse
// one race each, and then the further races that those probes have.

// listRacingChanges returns, in ascending order, the changes that conflict with the observation of rank at index, apart from
// those that precede the end of an earlier wait.
func (e steppedExecution) listRacingChanges(rank *tracedRank, index int) []int {
	return e.listRacingChangesSince(rank, 0, index)
}

// listRacingChangesSince is listRacingChanges without the waits of rank before the observation at firstWait.
func (e steppedExecution) listRacingChangesSince(rank *tracedRank, firstWait, index int) (changes []int) {
	for _, read := range e.listReads(rank.observations[index]) {
		changes = append(changes, e.listConflicts(read)...)
	}
	if len(changes) == 0 {
		return nil
	}
	slices.Sort(changes)
	// ordered has the reads of such waits and of the waits that happen before them, and lastOrdered the last change of each rank that one has seen.
	var ordered []int
	for _, observed := range rank.observations[firstWait:index] {
		if observed.isPolled {
			ordered = append(ordered, e.listReads(observed)...)
		}
	}
	lastOrdered := map[int]int{}
	for step := rank.observations[index].steps[0] - 1; step >= changes[0] && len(ordered) > 0; step-- {
		owner := e.steps[step].Rank
		isSeenBy := func(later int) bool { return later > step && schedule.HasConflict(e.accesses[step], e.accesses[later]) }
		_, isOrdered := lastOrdered[owner]
		if !isOrdered && owner != rank.index && e.steps[step].isChange && slices.ContainsFunc(ordered, isSeenBy) {
			lastOrdered[owner], isOrdered = step, true
		}
		if isOrdered && e.ranks[owner].isPolledStep(step) {
			ordered = append(ordered, step)
		}
	}
	return slices.DeleteFunc(slices.Compact(changes), func(change int) bool {
		last, isOrdered := lastOrdered[e.steps[change].Rank]
		return isOrdered && change <= last
	})
}

// isPolledStep reports whether step belongs to an observation with isPolled.
func (a *awaitState) isPolledStep(step int) bool {
	index, _ := slices.BinarySearchFunc(a.observations, step, func(observed observation, step int) int {
		return observed.steps[len(observed.steps)-1] - step
	})
	return index < len(a.observations) && a.observations[index].isPolled && slices.Contains(a.observations[index].steps, step)
}

// listFirstSteps returns the first element of steps of each rank, or else len(e.steps).
func (e steppedExecution) listFirstSteps(steps []int) []int {
	firstSteps := slices.Repeat([]int{len(e.steps)}, len(e.ranks))
	for _, step := range steps {
		firstSteps[e.steps[step].Rank] = min(firstSteps[e.steps[step].Rank], step)
	}
	return firstSteps
}

// reversal is a schedule in which the rank at reader pauses before pauseStep until each other rank has made its changes before endStep.
type reversal struct{ reader, pauseStep, endStep int }

// raceKey identifies a reversal in all executions.
type raceKey struct {
	reader, writer   int
	site, changeSite Site
	path, changePath string
}

// getRaceKey takes the step before which current pauses, and the last change that it awaits.
func (e steppedExecution) getRaceKey(current reversal) raceKey {
	r := e.ranks[0].recorder
	key := raceKey{reader: current.reader, writer: -1}
	if current.endStep > 0 {
		paused, change := e.steps[current.pauseStep], e.steps[current.endStep-1]
		key.site, key.path = paused.Site, r.getStepPath(paused)
		key.writer, key.changeSite, key.changePath = change.Rank, change.Site, r.getStepPath(change)
	} else {
		change := e.steps[current.pauseStep]
		key.writer, key.changeSite, key.changePath = change.Rank, change.Site, r.getStepPath(change)
	}
	return key
}

func (r *recorder) getStepPath(step ClassStep) string {
	if step.Call != trace.None {
		return r.trace.Calls[step.Call].Path
	}
	return step.Path
}

// listReversals returns the schedules that move an observation before the error of rank, which is no attempt to end a loop, past
// the nearest or past all of the changes on one side that race with it. limits has, by rank, the first step that would end the
// loop of candidate, which no reversal moves before that end.
func (e steppedExecution) listReversals(rank *tracedRank, candidate *timeout, limits []int) (reversals []reversal) {
	loopEnd, lastStep := rank.observations[candidate.end-1].steps[0], rank.observations[len(rank.observations)-1].steps[0]
	for _, reader := range e.ranks {
		if reader != rank && !slices.ContainsFunc(rank.observations, observation.mayDecideError) {
			continue
		}
		for index, observed := range reader.observations {
			if read := observed.steps[0]; observed.mayDecideError() && read <= lastStep {
				endsLoop := func(change int) bool { return read <= loopEnd && change >= limits[e.steps[change].Rank] }
				reversals = appendReversals(reversals, reader.index, read, slices.DeleteFunc(e.listRacingChanges(reader, index), endsLoop))
			}
		}
	}
	// The rank may need the changes that several of its reads have missed.
	joint := reversal{rank.index, len(e.steps), 0}
	for _, current := range reversals {
		if current.reader == rank.index && current.endStep > 0 {
			joint.pauseStep, joint.endStep = min(joint.pauseStep, current.pauseStep), max(joint.endStep, current.endStep)
		}
	}
	if joint.endStep > 0 && !slices.Contains(reversals, joint) {
		reversals = append(reversals, joint)
	}
	return reversals
}

// mayDecideError reports whether o is neither an attempt to end a loop, nor part of a message.
func (o observation) mayDecideError() bool { return !o.isPolled && !o.IsMessage }

// appendReversals adds the missing reversals of the step read of reader with changes, which are in ascending order.
func appendReversals(reversals []reversal, reader, read int, changes []int) []reversal {
	earlierCount, _ := slices.BinarySearch(changes, read)
	var added []reversal
	if earlierCount > 0 {
		added = append(added, reversal{reader, changes[0], 0}, reversal{reader, changes[earlierCount-1], 0})
	}
	if earlierCount < len(changes) {
		added = append(added, reversal{reader, read, changes[earlierCount] + 1}, reversal{reader, read, changes[len(changes)-1] + 1})
	}
	for _, current := range added {
		if !slices.Contains(reversals, current) {
			reversals = append(reversals, current)
		}
	}
	return reversals
}

// isToleratedInReversal reports whether rank, which has called fail after candidate, tolerates a timeout with one of ids in a
// reversal. If no limit of the loop is known, the other ranks also run before the loop, which may only sample its results.
// isTried has the races that a caller has reversed.
func (e steppedExecution) isToleratedInReversal(
	rank *tracedRank, candidate *timeout, ids []uint64, isTried map[raceKey]bool, runProbe probeFunction,
) (bool, error) {
	var lastProbe *recorder
	isNested := len(isTried) > 0
	isTolerated := func(pauseStep int, newRestriction func() rankRestriction) (bool, error) {
		probed, err := runProbe(pauseStep, newRestriction())
		if err != nil {
			return false, err
		}
		reversed, reversedRank := newSteppedExecution(probed), probed.ranks[rank.index]
		lastProbe = probed
		for index := range reversedRank.timeouts {
			ended := &reversedRank.timeouts[index]
			hasEqualID := func(level tolerance) bool {
				return slices.ContainsFunc(reversed.listToleratedIDs(reversedRank, ended, rank.index, level), func(id uint64) bool { return slices.Contains(ids, id) })
			}
			if slices.ContainsFunc(reversed.listPassedTests(reversedRank, ended, rank.index), func(id uint64) bool { return slices.Contains(ids, id) }) {
				return true, nil
			} else if !hasEqualID(fullTolerance) {
				continue
			}
			if level, err := reversed.findTolerance(reversedRank, ended, runProbe.extendProbe(pauseStep, newRestriction)); err != nil || hasEqualID(level) {
				return err == nil, err
			}
		}
		return false, nil
	}
	if candidate.isInferred && !isNested {
		newRestriction := func() rankRestriction { return newDelayRestriction(rank.index) }
		if isFound, err := isTolerated(rank.observations[candidate.start].steps[0], newRestriction); err != nil || isFound {
			return isFound, err
		}
	}
	limits, lastAttempt := e.listFirstSteps(e.listAwaitedChanges(rank, candidate)), rank.observations[candidate.end-1]
	preferRank := newPreferenceRestriction(rank.index)
	// The first restriction makes the later waits of rank time out too, and the second lets them succeed.
	preferUntilTimeout := func(r *recorder, isReady []bool) {
		reversed := r.ranks[rank.index]
		nextFrames := describeFrames(r.stepper.describeStep(reversed).Site)
		isNextCall := func(observed observation) bool { return describeFrames(observed.site) == nextFrames }
		isEqual := func(ended timeout) bool {
			return describeAttempt(reversed.observations[ended.end-1]) == describeAttempt(lastAttempt)
		}
		if !slices.ContainsFunc(reversed.timeouts, isEqual) || slices.ContainsFunc(rank.observations[candidate.lastStart:candidate.end], isNextCall) {
			preferRank(r, isReady)
		} else {
			newDelayRestriction(rank.index)(r, isReady)
		}
	}
	// The third lets them succeed only after the last read before the error.
	lastRead := rank.observations[len(rank.observations)-1]
	preferUntilLastRead := func(r *recorder, isReady []bool) {
		if slices.ContainsFunc(r.ranks[rank.index].observations, func(observed observation) bool {
			return observed.site == lastRead.site && observed.hasSameRequest(lastRead)
		}) {
			newDelayRestriction(rank.index)(r, isReady)
		} else {
			preferRank(r, isReady)
		}
	}
	restrictions := []rankRestriction{preferRank, preferUntilTimeout}
	if candidate.end < len(rank.observations) {
		restrictions = append(restrictions, preferUntilLastRead)
	}
	isCovered := maps.Clone(isTried)
	reversals := slices.DeleteFunc(e.listReversals(rank, candidate, limits), func(current reversal) bool {
		key := e.getRaceKey(current)
		isTried[key] = true
		return isCovered[key]
	})
	for _, current := range reversals {
		currentLimits := limits
		if current.pauseStep > lastAttempt.steps[0] {
			currentLimits = e.listFirstSteps(nil)
		}
		for _, restrictRanks := range restrictions {
			if current.reader != rank.index {
				restrictRanks = e.newReaderRestriction(current, limits, restrictRanks)
			}
			newRestriction := func() rankRestriction { return e.newReversalRestriction(current, currentLimits, restrictRanks) }
			if isFound, err := isTolerated(current.pauseStep, newRestriction); err != nil || isFound {
				return isFound, err
			}
			reversed := lastProbe.ranks[rank.index]
			if reversed.getErrorSite() != rank.getErrorSite() {
				continue
			}
			index := slices.IndexFunc(reversed.timeouts, func(ended timeout) bool {
				return describeAttempt(reversed.observations[ended.end-1]) == describeAttempt(lastAttempt)
			})
			if index >= 0 {
				runNested := runProbe.extendProbe(current.pauseStep, newRestriction)
				isFound, err := newSteppedExecution(lastProbe).isToleratedInReversal(reversed, &reversed.timeouts[index], ids, isTried, runNested)
				if err != nil || isFound {
					return isFound, err
				}
			}
			break
		}
	}
	return false, nil
}

// extendProbe returns the function that repeats the probe with pauseStep and newRestriction, in place of the execution of runProbe.
func (runProbe probeFunction) extendProbe(pauseStep int, newRestriction func() rankRestriction) probeFunction {
	return func(laterPauseStep int, restrictLater rankRestriction) (*recorder, error) {
		restrictRanks := newRestriction()
		return runProbe(min(pauseStep, laterPauseStep), func(r *recorder, isReady []bool) {
			if len(r.stepper.steps) < laterPauseStep {
				restrictRanks(r, isReady)
			} else {
				restrictLater(r, isReady)
			}
		})
	}
}

// newReversalRestriction lets each rank but current.reader make its changes of current that precede its element of limits, in their
// order in e, and then applies restrictRanks.
func (e steppedExecution) newReversalRestriction(current reversal, limits []int, restrictRanks rankRestriction) rankRestriction {
	var writers []int
	for index, step := range e.steps[:current.endStep] {
		if index >= current.pauseStep && step.isChange && step.Rank != current.reader && index < limits[step.Rank] {
			writers = append(writers, step.Rank)
		}
	}
	countedStep := current.pauseStep
	return func(r *recorder, isReady []bool) {
		for ; countedStep < len(r.stepper.steps); countedStep++ {
			if step := &r.stepper.steps[countedStep]; step.isChange {
				if index := slices.Index(writers, step.Rank); index >= 0 {
					writers = slices.Delete(writers, index, index+1)
				}
			}
		}
		controller := r.stepper.controller
		if index := slices.IndexFunc(writers, func(rank int) bool { return isReady[rank] && !controller.IsWaitingWithoutLimit(rank) }); index >= 0 {
			retainRanks(isReady, func(rank int) bool { return rank == writers[index] })
		} else {
			restrictRanks(r, isReady)
		}
	}
}

// newReaderRestriction selects current.reader in the phase of current while that rank does not wait, unless it would end the
// loop that has limits. Otherwise it applies restrictRanks.
func (e steppedExecution) newReaderRestriction(current reversal, limits []int, restrictRanks rankRestriction) rankRestriction {
	countChanges := func(steps []ClassStep) (count int) {
		for _, step := range steps {
			if step.Rank == current.reader && step.isChange {
				count++
			}
		}
		return count
	}
	changeLimit := countChanges(e.steps[:limits[current.reader]])
	return func(r *recorder, isReady []bool) {
		mayRun := r.ranks[current.reader].phase <= e.steps[current.pauseStep].Phase && !r.stepper.controller.IsWaiting(current.reader) &&
			(limits[current.reader] == len(e.steps) || e.steps[limits[current.reader]].Phase > e.steps[current.pauseStep].Phase ||
				countChanges(r.stepper.steps) < changeLimit)
		if !mayRun || !retainRanks(isReady, func(rank int) bool { return rank == current.reader }) {
			restrictRanks(r, isReady)
		}
	}
}

// newPreferenceRestriction selects the rank at rankIndex whenever it can continue, also by a timeout.
func newPreferenceRestriction(rankIndex int) rankRestriction {
	return func(r *recorder, isReady []bool) {
		retainRanks(isReady, func(rank int) bool { return rank == rankIndex && !r.stepper.controller.IsWaitingWithoutLimit(rank) })
	}
}

// newDelayRestriction selects the rank at rankIndex only if each other rank waits or has ended.
func newDelayRestriction(rankIndex int) rankRestriction {
	return func(r *recorder, isReady []bool) {
		retainRanks(isReady, func(rank int) bool { return rank != rankIndex && !r.stepper.controller.IsWaiting(rank) })
	}
}

// newStateRestriction is newDelayRestriction for a probe that needs the local state at each read of that rank.
func newStateRestriction(rankIndex int) rankRestriction {
	return func(r *recorder, isReady []bool) {
		r.ranks[rankIndex].recordsStates = true
		newDelayRestriction(rankIndex)(r, isReady)
	}
}

// retainRanks reports whether isSelected holds for a ready rank, and then clears the other elements of isReady.
func retainRanks(isReady []bool, isSelected func(rank int) bool) bool {
	retained := make([]bool, len(isReady))
	for rank := range isReady {
		retained[rank] = isReady[rank] && isSelected(rank)
	}
	isFound := slices.Contains(retained, true)
	if isFound {
		copy(isReady, retained)
	}
	return isFound
}
