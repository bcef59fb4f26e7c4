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

// reversal is a schedule in which the rank at reader pauses before pauseStep until each other rank has made its changes before endStep.
type reversal struct{ reader, pauseStep, endStep int }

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
		reversals = appendReversals(reversals, rank.index, observed.steps[0], changes)
	}
	// The race of another rank in an earlier phase can decide what rank reads after the loop.
	if !slices.ContainsFunc(rank.observations[candidate.end:], e.isRaceFree) {
		return reversals
	}
	phase := e.steps[rank.observations[candidate.start].steps[0]].Phase
	for _, other := range e.ranks {
		for index, observed := range other.observations {
			if other != rank && !observed.isPolled && len(e.listReads(observed)) > 0 && e.steps[observed.steps[0]].Phase < phase {
				reversals = appendReversals(reversals, other.index, observed.steps[0], e.listRacingChanges(other, &timeout{start: index}, index))
			}
		}
	}
	return reversals
}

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

// isRaceFree reports whether no change of another rank in the phase of observed conflicts with it.
func (e steppedExecution) isRaceFree(observed observation) bool {
	return !slices.ContainsFunc(e.listReads(observed), func(read int) bool { return len(e.listConflicts(read)) > 0 })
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
			if index >= current.pauseStep && step.isChange && step.Rank != current.reader && index < limits[step.Rank] {
				changeCounts[step.Rank]++
			}
		}
		// After a barrier, only the reversal can give a read without a race another result.
		followsReversal := func(observed observation) bool {
			return e.steps[observed.steps[0]].Phase > e.steps[current.pauseStep].Phase && e.isRaceFree(observed)
		}
		// The first probe makes the later waits of rank time out too. If it has one, a second probe lets them succeed.
		for _, endsPreference := range []bool{false, true} {
			prefersRank := func(reversed *tracedRank) bool {
				return !endsPreference || reversed.findEqualTimeout(rank, candidate) == nil
			}
			restrictForRank := newReversalRestriction(rank.index, current.pauseStep, slices.Clone(changeCounts), prefersRank)
			restrictForReader := newReversalRestriction(current.reader, current.pauseStep, slices.Clone(changeCounts), func(*tracedRank) bool { return true })
			probed, err := runProbe(current.pauseStep, func(r *recorder, isReady []bool) {
				if current.reader != rank.index && r.ranks[current.reader].phase <= e.steps[current.pauseStep].Phase {
					restrictForReader(r, isReady)
				} else {
					restrictForRank(r, isReady)
				}
			})
			if err != nil {
				return false, err
			}
			reversed := probed.ranks[rank.index]
			repeated := reversed.findEqualTimeout(rank, candidate)
			if repeated == nil || reversed.hasOtherResult(repeated, rank, candidate, followsReversal) {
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
// an attempt of candidate or after it. That result may have avoided the error, unless t has already passed the site of the error.
// isExempt selects the observations after candidate that do not count.
func (t *tracedRank) hasOtherResult(repeated *timeout, original *tracedRank, candidate *timeout, isExempt func(observation) bool) bool {
	results := map[string][]uint64{}
	for index, observed := range original.observations {
		_, isAttempt := slices.BinarySearch(candidate.attempts, index)
		if (isAttempt || index >= candidate.end && !isExempt(observed)) && !slices.Contains(results[observed.path], observed.resultHash) {
			results[observed.path] = append(results[observed.path], observed.resultHash)
		}
	}
	end, errorSite := len(t.observations), original.getErrorSite()
	// An enclosing loop can reach the site of the error after a later line.
	if isLaterSite(errorSite, t.observations[repeated.end-1].site) {
		if offset := slices.IndexFunc(t.observations[repeated.end:], func(observed observation) bool { return isLaterSite(observed.site, errorSite) }); offset >= 0 {
			end = repeated.end + offset
		}
	}
	return slices.ContainsFunc(t.observations[repeated.start:end], func(observed observation) bool {
		expected, isKnown := results[observed.path]
		return isKnown && !slices.Contains(expected, observed.resultHash)
	})
}

// isLaterSite reports whether site has a higher line than other in the outermost frame in which their lines differ.
func isLaterSite(site, other Site) bool {
	frames, otherFrames := site.ListFrames(), other.ListFrames()
	slices.Reverse(frames)
	slices.Reverse(otherFrames)
	for index := range min(len(frames), len(otherFrames)) {
		if frame, otherFrame := frames[index], otherFrames[index]; frame.File != otherFrame.File || frame.Line != otherFrame.Line {
			return frame.File == otherFrame.File && frame.Line > otherFrame.Line
		}
	}
	return false
}
