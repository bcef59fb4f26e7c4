package recorder

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/trace"
)

// A wait guards a later read if the rank reaches that read with the same local state and changes after a timeout as after a success.
// The rank then only learns of the timeout from the read. If it never survives the result of that read, the error needs no other race,
// even though the rank tolerates the timeout with other results of the read.

// maximumTestCount is the number of observations after a timeout that it can guard.
const maximumTestCount = 256

// hashTest identifies the observation of rank at index, with its result, for the rank at rankIndex.
func (e steppedExecution) hashTest(rank *tracedRank, index, rankIndex int) uint64 {
	test := rank.observations[index]
	count := countMatches(rank.observations[:index], func(earlier observation) bool { return earlier.site == test.site && earlier.hasSameCall(test) })
	return xxh3.HashString(fmt.Sprintln("test", rankIndex, e.steps[test.steps[0]].Phase, describeAttempt(test), test.name, count, test.resultHash))
}

// listPassedTests returns the IDs of the results of listTests, if rank has no error.
func (e steppedExecution) listPassedTests(rank *tracedRank, ended *timeout, rankIndex int) (ids []uint64) {
	if !rank.hasReturned || rank.result != nil {
		return nil
	}
	for _, index := range e.listTests(rank, ended) {
		ids = append(ids, e.hashTest(rank, index, rankIndex))
	}
	return ids
}

// listTests returns the indexes of the reads of rank between ended and the end of its next timeout that miss a change, and are no
// attempts.
func (e steppedExecution) listTests(rank *tracedRank, ended *timeout) (indexes []int) {
	end := min(len(rank.observations), ended.end+maximumTestCount)
	for _, later := range rank.timeouts {
		if later.end > ended.end {
			end = min(end, later.end)
		}
	}
	missesChange := func(read int) bool { return slices.Max(append(e.listConflicts(read), read)) > read }
	for index := ended.end; index < end; index++ {
		if observed := rank.observations[index]; observed.mayDecideError() && !observed.isRefused && slices.ContainsFunc(e.listReads(observed), missesChange) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// onlyWaits reports whether the last iteration of t has done nothing but count, and attempt to end its loop.
func (t *timeout) onlyWaits() bool {
	if t.isRepetition || t.isInferred || !t.isIdle || len(t.incidental) > 0 {
		return false
	}
	if t.loop == nil {
		return true
	}
	// A limit test can end the loop in the middle of its last iteration.
	futile := t.loop.futileIterations
	return t.checkedStart == t.end && len(futile) > 0 && futile[len(futile)-1][1] >= t.lastStart && t.loop.previousChangeCount == t.loop.start.changeCount
}

// findGuardedTest returns the index of the last read of rank that candidate guards, or -1. A result must end the wait, the read must
// then have another result, and the rank must also have an error if it sees no change since the start of the wait.
func (e steppedExecution) findGuardedTest(rank *tracedRank, candidate *timeout, runEarly delayedProbe, runProbe probeFunction) (int, error) {
	tests := e.listTests(rank, candidate)
	if len(tests) == 0 || !candidate.onlyWaits() {
		return -1, nil
	}
	if endsEarly, err := rank.endsByResult(candidate, runEarly, runProbe); err != nil || !endsEarly {
		return -1, err
	}
	// The result of an earlier race that the rank still uses then differs too.
	firstAttempt := rank.findFirstAttempt(candidate)
	first := firstAttempt
	for index := first - 1; index >= 0; index-- {
		earlier := rank.observations[index]
		isRepeated := slices.ContainsFunc(tests, func(test int) bool { return rank.observations[test].hasSameCall(earlier) })
		if earlier.mayDecideError() && !isRepeated && len(e.listRacingChanges(rank, index)) > 0 {
			first = index
		}
	}
	probed, err := runProbe(rank.observations[first].steps[0], newStateRestriction(rank.index))
	if err != nil {
		return -1, err
	}
	delayed, guarded, counterpart := probed.ranks[rank.index].observations, -1, -1
	for index := candidate.end; index <= tests[len(tests)-1]; index++ {
		observed, previous := rank.observations[index], rank.observations[index-1]
		switch position := slices.IndexFunc(delayed, observed.hasSameState); {
		case counterpart >= 0 && counterpart+1 < len(delayed) && previous.hasSameResult(delayed[counterpart]) && observed.site == delayed[counterpart+1].site &&
			observed.hasSameCall(delayed[counterpart+1]):
			counterpart++
		case position >= 0 && (!observed.IsElement || previous.site != observed.site): // The state lacks the earlier elements of a comprehension.
			counterpart = position
		default:
			counterpart = -1
		}
		if counterpart >= 0 && slices.Contains(tests, index) && !observed.hasSameResult(delayed[counterpart]) &&
			observed.changeCount == delayed[counterpart].changeCount &&
			slices.Equal(rank.listChangesBefore(observed), probed.ranks[rank.index].listChangesBefore(delayed[counterpart])) {
			guarded = index
		}
	}
	if guarded < 0 || probed.ranks[rank.index].getErrorSite() == rank.getErrorSite() {
		return -1, nil
	}
	if probed, err = runProbe(e.findFirstSeenChange(rank, firstAttempt, guarded), newPreferenceRestriction(rank.index)); err != nil {
		return -1, err
	} else if _, isExplicit := probed.ranks[rank.index].classifyError(); !isExplicit {
		return -1, nil
	}
	return guarded, nil
}

// findFirstSeenChange returns the first change that races with the observation of rank at test, or else the first step of the one at
// firstAttempt if that is earlier.
func (e steppedExecution) findFirstSeenChange(rank *tracedRank, firstAttempt, test int) int {
	return slices.Min(append(e.listRacingChanges(rank, test), rank.observations[firstAttempt].steps[0]))
}

// listChangesBefore describes the steps with a change that t has made before observed.
func (t *tracedRank) listChangesBefore(observed observation) (changes []string) {
	for _, step := range t.recorder.stepper.steps[:observed.steps[0]] {
		if step.Rank == t.index && step.isChange {
			changes = append(changes, t.recorder.describeChange(step))
		}
	}
	return changes
}

// describeChange returns the site of step and all arguments of its call.
func (r *recorder) describeChange(step ClassStep) string {
	description := fmt.Sprintln(step.Site, step.Name, r.getStepPath(step))
	if step.Call == trace.None {
		return description
	}
	call := &r.trace.Calls[step.Call]
	return description + fmt.Sprintln(call.NewPath, call.Offset, xxh3.Hash(call.Data))
}
