package recorder

import (
	"slices"

	"lakemoor.example/crashcut/internal/contract/schedule"
)

// A fail after a timeout may report a race from before the end of the loop. This file reverses such races in probes: the
// error needs the race if the rank then has the same timeout, and no error.

// listRacingChanges returns, in ascending order, the changes that conflict with the observation of rank at index, apart from
// those that precede the end of a wait before both that observation and candidate.
func (e steppedExecution) listRacingChanges(rank *tracedRank, candidate *timeout, index int) (changes []int) {
	for _, read := range e.listReads(rank.observations[index]) {
		changes = append(changes, e.listConflicts(read)...)
	}
	if len(changes) == 0 {
		return nil
	}
	slices.Sort(changes)
	// ordered has the reads of such waits and of the waits that happen before them, and lastOrdered the last change of each rank that one has seen.
	var ordered []int
	for _, observed := range rank.observations[:min(index, candidate.start)] {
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

// reversal is a schedule in which a rank pauses before pauseStep until each other rank has made its changes before endStep.
type reversal struct{ pauseStep, endStep int }

// listReversals returns the schedules that move an observation of rank, which is no attempt of candidate, past the nearest or
// past all of the changes on one side that race with it. limits has, by rank, the first step that would end the loop.
func (e steppedExecution) listReversals(rank *tracedRank, candidate *timeout, limits []int) (reversals []reversal) {
	for index, observed := range rank.observations[:candidate.end] {
		_, isIndecisive := slices.BinarySearch(candidate.indecisive, index)
		_, isAttempt := slices.BinarySearch(candidate.attempts, index)
		if observed.isPolled || isAttempt || index >= candidate.start && !isIndecisive {
			continue
		}
		changes := slices.DeleteFunc(e.listRacingChanges(rank, candidate, index), func(change int) bool { return change >= limits[e.steps[change].Rank] })
		read := observed.steps[0]
		earlierCount, _ := slices.BinarySearch(changes, read)
		var added []reversal
		if earlierCount > 0 {
			added = append(added, reversal{pauseStep: changes[0]}, reversal{pauseStep: changes[earlierCount-1]})
		}
		if earlierCount < len(changes) {
			added = append(added, reversal{read, changes[earlierCount] + 1}, reversal{read, changes[len(changes)-1] + 1})
		}
		for _, current := range added {
			if !slices.Contains(reversals, current) {
				reversals = append(reversals, current)
			}
		}
	}
	return reversals
}

// needsEarlierRace reports whether rank, which has called fail after candidate, has the same timeout without an error if one
// of its races before the end of that loop has another result.
func (e steppedExecution) needsEarlierRace(rank *tracedRank, candidate *timeout, runProbe probeFunction) (bool, error) {
	if _, isExplicit := rank.classifyError(); !isExplicit || candidate.failsAtLimit {
		return false, nil
	}
	limits := e.listFirstSteps(e.listAwaitedChanges(rank, candidate))
	for _, current := range e.listReversals(rank, candidate, limits) {
		changeCounts := make([]int, len(e.ranks))
		for index, step := range e.steps[:current.endStep] {
			if index >= current.pauseStep && step.isChange && step.Rank != rank.index && index < limits[step.Rank] {
				changeCounts[step.Rank]++
			}
		}
		// The first probe makes the later waits of rank time out too. If it has one, a second probe lets them succeed.
		for _, endsPreference := range []bool{false, true} {
			prefersRank := func(reversed *tracedRank) bool {
				return !endsPreference || reversed.findEqualTimeout(rank, candidate) == nil
			}
			probed, err := runProbe(current.pauseStep, newReversalRestriction(rank.index, current.pauseStep, slices.Clone(changeCounts), prefersRank))
			if err != nil {
				return false, err
			}
			reversed := probed.ranks[rank.index]
			repeated := reversed.findEqualTimeout(rank, candidate)
			if repeated == nil || reversed.hasOtherResult(repeated, rank, candidate) {
				break
			}
			if reversed.hasReturned && reversed.result == nil || reversed.phase > rank.phase {
				return true, nil
			}
			if repeated.end == len(reversed.observations) {
				break
			}
		}
	}
	return false, nil
}

// newReversalRestriction lets each rank make its element of changeCounts from the step pauseStep on, and then selects the rank
// at rankIndex while it is ready and prefersRank holds for it.
func newReversalRestriction(rankIndex, pauseStep int, changeCounts []int, prefersRank func(*tracedRank) bool) rankRestriction {
	countedStep := pauseStep
	return func(r *recorder, isReady []bool) {
		for ; countedStep < len(r.stepper.steps); countedStep++ {
			if step := &r.stepper.steps[countedStep]; step.isChange {
				changeCounts[step.Rank]--
			}
		}
		isPending := make([]bool, len(isReady))
		for index, count := range changeCounts {
			isPending[index] = isReady[index] && count > 0
		}
		if slices.Contains(isPending, true) {
			copy(isReady, isPending)
		} else if isReady[rankIndex] && prefersRank(r.ranks[rankIndex]) {
			clear(isReady)
			isReady[rankIndex] = true
		}
	}
}

// findEqualTimeout returns the timeout of t whose last awaited attempt has the call stack and the object of that of
// candidate, a timeout of original, or else nil.
func (t *tracedRank) findEqualTimeout(original *tracedRank, candidate *timeout) *timeout {
	expected := original.observations[candidate.awaited[len(candidate.awaited)-1]]
	for index, current := range t.timeouts {
		if actual := t.observations[current.awaited[len(current.awaited)-1]]; actual.site == expected.site && actual.path == expected.path {
			return &t.timeouts[index]
		}
	}
	return nil
}

// hasOtherResult reports whether t has, from the start of repeated on, a new result for an object that original has observed in
// an attempt of candidate or after it. That result may have avoided the error.
func (t *tracedRank) hasOtherResult(repeated *timeout, original *tracedRank, candidate *timeout) bool {
	results := map[string][]uint64{}
	for index, observed := range original.observations {
		_, isAttempt := slices.BinarySearch(candidate.attempts, index)
		if (isAttempt || index >= candidate.end) && !slices.Contains(results[observed.path], observed.resultHash) {
			results[observed.path] = append(results[observed.path], observed.resultHash)
		}
	}
	return slices.ContainsFunc(t.observations[repeated.start:], func(observed observation) bool {
		expected, isKnown := results[observed.path]
		return isKnown && !slices.Contains(expected, observed.resultHash)
	})
}
