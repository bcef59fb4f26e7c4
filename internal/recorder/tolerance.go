package recorder

import (
	"fmt"
	"path"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/contract/schedule"
)

// A rank tolerates a timeout if it ends without an error, although it does not get the awaited result after all. A fail after an
// equal timeout then has another cause than the limit. Timeouts are equal if they share an ID, and the search restarts once one
// ID has both excused an error and been tolerated. So each race that the search reverses can show that an error needs it.

// describeAttempt is equal for the retries of observed in all executions.
func describeAttempt(observed observation) string {
	return describeFrames(observed.site) + observed.path
}

// describeFrames omits the calls of a function by itself.
func describeFrames(site Site) string {
	var frames []Site
	for _, frame := range site.ListFrames() {
		if !slices.ContainsFunc(frames, func(inner Site) bool { return inner.File == frame.File && inner.Function == frame.Function }) {
			frames = append(frames, frame)
		}
	}
	return fmt.Sprint(frames)
}

// timeoutIDs identify a timeout of one rank in one phase by its last iteration.
type timeoutIDs struct {
	// byResults also has the last two results of each attempt that can end the loop. A last attempt can succeed, so only a futile
	// iteration is identified without them, by byCalls.
	byResults, byCalls uint64
	// byAttempt has an element for each call. It serves for an inferred limit, which may be the normal end of a loop that samples
	// a result, or that reads until two results agree.
	byAttempt []uint64
	// byInferredResults is byResults for an inferred limit. The success of a loop with a counter must not match its real timeout.
	byInferredResults uint64
	// beforeLateResult is byResults for an error that precedes each further test of the awaited result. It also has the number of
	// the rank's earlier timeouts of that call.
	// callsBeforeLateResult is the same for byCalls.
	beforeLateResult, callsBeforeLateResult uint64
}

// getTimeoutIDs returns the IDs that ended, a timeout of rank, has for the rank at rankIndex.
func (e steppedExecution) getTimeoutIDs(rank *tracedRank, ended *timeout, rankIndex int) (ids timeoutIDs) {
	prefix := fmt.Sprintln(rankIndex, e.steps[rank.observations[ended.end-1].steps[0]].Phase)
	hashes := map[observationKey][]uint64{}
	for _, observed := range rank.observations[ended.start:ended.end] {
		hashes[observed.observationKey] = append(hashes[observed.observationKey], observed.resultHash)
	}
	var calls, results []string
	for index := ended.lastStart; index < ended.end; index++ {
		observed := rank.observations[index]
		call, history := describeAttempt(observed), hashes[observed.observationKey]
		calls, ids.byAttempt = append(calls, call), append(ids.byAttempt, xxh3.HashString(prefix+"attempt"+call))
		if ended.isRepetition || ended.isDecisive(index) {
			results = append(results, fmt.Sprint(call, history[max(0, len(history)-2)], history[len(history)-1]))
		}
	}
	slices.Sort(calls)
	slices.Sort(results)
	ids.byCalls = xxh3.HashString(prefix + fmt.Sprint(slices.Compact(calls)))
	ids.byResults = xxh3.HashStringSeed(fmt.Sprint(slices.Compact(results)), ids.byCalls)
	ids.byInferredResults = xxh3.HashStringSeed("inferred", ids.byResults)
	earlierCount, lastCall := 0, describeAttempt(rank.observations[ended.end-1])
	for _, earlier := range rank.timeouts {
		if earlier.end <= ended.start && describeAttempt(rank.observations[earlier.end-1]) == lastCall {
			earlierCount++
		}
	}
	ids.beforeLateResult = xxh3.HashStringSeed(fmt.Sprint(earlierCount), ids.byResults)
	ids.callsBeforeLateResult = xxh3.HashStringSeed(fmt.Sprintln(earlierCount), ids.byCalls)
	return ids
}

// isDecisive reports whether the observation at index is an awaited attempt that can end the loop of t.
func (t *timeout) isDecisive(index int) bool {
	_, isAwaited := slices.BinarySearch(t.awaited, index)
	_, isIncidental := slices.BinarySearch(t.incidental, index)
	return isAwaited && !isIncidental || slices.Contains(t.lastDecisive, index)
}

// listExcusingIDs returns the IDs of which none may be tolerated if ended excuses an error of rank. One of callIDs may be, unless
// needsPartialResult holds.
func (e steppedExecution) listExcusingIDs(rank *tracedRank, ended *timeout, runEarly delayedProbe) (listed, callIDs []uint64, err error) {
	ids := e.getTimeoutIDs(rank, ended, rank.index)
	lastTest, err := e.findLastTest(rank, ended, runEarly)
	listed, callIDs = []uint64{ids.byResults, ids.hashMissedTest(rank.observations[ended.end : lastTest+1])}, []uint64{ids.byCalls}
	if ended.isInferred {
		listed, callIDs = append(listed, ids.byInferredResults), append(callIDs, ids.byAttempt...)
	}
	if lastTest < ended.end {
		callIDs = append(callIDs, ids.callsBeforeLateResult)
	}
	return listed, callIDs, err
}

// hashMissedTest extends beforeLateResult by the last call of later, the observations since the timeout, and by its number of occurrences.
func (ids timeoutIDs) hashMissedTest(later []observation) uint64 {
	if len(later) == 0 {
		return ids.beforeLateResult
	}
	last := later[len(later)-1]
	call := describeAttempt(last)
	count := countMatches(later, func(observed observation) bool {
		return observed.hasSameCall(last) && describeAttempt(observed) == call
	})
	return xxh3.HashStringSeed(fmt.Sprintln(call, last.name, count), ids.beforeLateResult)
}

// needsPartialResult reports whether the error of rank after ended is gone if its attempts precede all changes that they have seen,
// or any one of them. A quorum fails all the more with fewer results, whereas an assertion on the last result needs a race. Without
// testsEachChange, it tries only the first change.
// It also holds if rank has a race outside its waits, which may correlate with the results, if the loop has seen a transient state, or
// if no result ends it.
func (e steppedExecution) needsPartialResult(
	rank *tracedRank, ended *timeout, isBounded, testsEachChange bool, runEarly delayedProbe, runProbe probeFunction,
) (bool, error) {
	start, lastRound := rank.findFirstAttempt(ended), rank.observations[ended.lastStart:ended.end]
	// A first attempt can precede the loop, whose equal statement then overwrites its result. Only a complete search shows that
	// the rank uses no copy of it.
	isRepeated := func(attempt observation) bool {
		earlier := rank.observations[start-1]
		return earlier.hasSameRequest(attempt) && earlier.StatementHash == attempt.StatementHash
	}
	for count := 0; !isBounded && count < len(lastRound) && start > 0 && slices.ContainsFunc(lastRound, isRepeated); count++ {
		start--
	}
	for index, observed := range rank.observations {
		if (index < start || index >= ended.end) && observed.mayDecideError() && len(e.listRacingChanges(rank, index)) > 0 {
			return true, nil
		}
	}
	// A loop without a counter may be a monitor. A recursion may also do work, unless each round has one read and it calls fail itself.
	if ended.loop != nil && ended.isInferred {
		return true, nil
	}
	if site := rank.getErrorSite(); ended.loop == nil && (len(lastRound) > 1 || describeFrames(site) == fmt.Sprint(site.ListFrames())) {
		return true, nil
	}
	if endsEarly, err := rank.endsByResult(ended, runEarly, runProbe); err != nil || !endsEarly {
		return true, err
	}
	var seen []int
	for _, attempt := range rank.observations[start:ended.end] {
		for _, read := range e.listReads(attempt) {
			changes := e.listConflicts(read)
			for index, change := range changes {
				if change > read {
					break
				}
				if slices.ContainsFunc(changes[index+1:], func(later int) bool { return schedule.HasConflict(e.accesses[change], e.accesses[later]) }) {
					return true, nil
				}
				seen = append(seen, change)
			}
		}
	}
	slices.Sort(seen)
	if seen = slices.Compact(seen); !testsEachChange {
		seen = seen[:min(1, len(seen))]
	}
	for _, change := range seen {
		probed, err := runProbe(change, newPreferenceRestriction(rank.index))
		if err != nil {
			return false, err
		}
		// One fail can report both the timeout and an assertion.
		repeated, site := probed.ranks[rank.index], rank.getErrorSite()
		if repeated.getErrorSite() != site || !rank.hasOneReason[Site{File: site.File, Line: site.Line}] && fmt.Sprint(repeated.result) != fmt.Sprint(rank.result) {
			return true, nil
		}
	}
	return false, nil
}

// findLastTest returns the index of the last observation of rank after ended that could see the awaited result, and that the rank
// also makes if the other ranks precede its loop. Without one, it returns the index of the last attempt.
func (e steppedExecution) findLastTest(rank *tracedRank, ended *timeout, runEarly delayedProbe) (int, error) {
	if ended.end == len(rank.observations) {
		return ended.end - 1, nil
	}
	awaited := e.listAwaitedChanges(rank, ended)
	readsAwaited := func(read int) bool {
		return slices.ContainsFunc(awaited, func(change int) bool { return schedule.HasConflict(e.accesses[change], e.accesses[read]) })
	}
	for index, later := range slices.Backward(rank.observations[ended.end:]) {
		hasRelatedPath := func(attempt observation) bool {
			return attempt.path == later.path || path.Dir(attempt.path) == later.path || attempt.path == path.Dir(later.path)
		}
		if !slices.ContainsFunc(rank.observations[ended.start:ended.end], hasRelatedPath) && !slices.ContainsFunc(e.listReads(later), readsAwaited) {
			continue
		}
		early, err := runEarly()
		if err != nil {
			return ended.end - 1, err
		}
		call := describeAttempt(later)
		if slices.ContainsFunc(early.observations, func(observed observation) bool {
			return observed.hasSameCall(later) && describeAttempt(observed) == call
		}) {
			return ended.end + index, nil
		}
	}
	return ended.end - 1, nil
}

// listToleratedIDs returns the IDs for the rank at rankIndex that are tolerated if rank has that level of tolerance for ended.
func (e steppedExecution) listToleratedIDs(rank *tracedRank, ended *timeout, rankIndex int, level tolerance) []uint64 {
	if !rank.hasReturned || rank.result != nil || ended.hasSucceeded || level == noTolerance {
		return nil
	}
	switch ids := e.getTimeoutIDs(rank, ended, rankIndex); {
	case level == toleranceUntilTest:
		var listed []uint64
		if !ended.isRepetition && !ended.isInferred && ended.isFutile {
			listed = append(listed, ids.callsBeforeLateResult)
		}
		for index, _ := e.findLateResult(rank, ended); index >= ended.end; index-- {
			listed = append(listed, ids.hashMissedTest(rank.observations[ended.end:index]))
		}
		return listed
	case ended.isRepetition || !ended.isInferred && !ended.isFutile:
		return []uint64{ids.byResults}
	case ended.isInferred:
		return append(ids.byAttempt, ids.byInferredResults)
	default:
		return append(ids.byAttempt, ids.byResults, ids.byCalls)
	}
}

// findLateResult returns the first observation of rank after ended that sees changes which the last attempts have missed, and
// those changes. Without one, index is -1.
func (e steppedExecution) findLateResult(rank *tracedRank, ended *timeout) (index int, changes []int) {
	if ended.end == len(rank.observations) {
		return -1, nil
	}
	var missed []int
	isListed := map[observationKey]bool{}
	for _, index := range slices.Backward(slices.Concat(ended.awaited, ended.lastDecisive)) {
		attempt := rank.observations[index]
		reads := e.listReads(attempt)
		if isListed[attempt.observationKey] || len(reads) == 0 || !ended.isRepetition && !ended.isDecisive(index) {
			continue
		}
		isListed[attempt.observationKey] = true
		for _, read := range reads {
			missed = append(missed, slices.DeleteFunc(e.listConflicts(read), func(change int) bool { return change < read })...)
		}
	}
	for index = ended.end; index < len(rank.observations) && len(missed) > 0; index++ {
		for _, read := range e.listReads(rank.observations[index]) {
			for _, change := range missed {
				if change < read && e.steps[change].Phase == e.steps[read].Phase && schedule.HasConflict(e.accesses[change], e.accesses[read]) {
					changes = append(changes, change)
				}
			}
		}
		if len(changes) > 0 {
			return index, changes
		}
	}
	return -1, nil
}

// tolerance says which errors a timeout of a rank without an error refutes as consequences of the limit alone.
type tolerance uint8

const (
	// noTolerance is that of a rank that has made up for the timeout with a test that only follows a timeout.
	noTolerance tolerance = iota
	// toleranceUntilTest is that of a rank that has got the result from a test that it also makes after a success. Until that test,
	// it has gone on without the result.
	toleranceUntilTest
	fullTolerance
)

// findTolerance takes a timeout of a rank that has ended without an error. A late result makes up for the timeout, unless the
// rank gets it from another loop that retries it and also runs after a success, or has waited for a later change.
func (e steppedExecution) findTolerance(rank *tracedRank, ended *timeout, runProbe probeFunction) (tolerance, error) {
	index, changes := e.findLateResult(rank, ended)
	if index < 0 {
		return fullTolerance, nil
	}
	late, racing := rank.observations[index], e.listRacingChangesSince(rank, ended.end, index)
	if !slices.ContainsFunc(changes, func(change int) bool { return slices.Contains(racing, change) }) {
		return fullTolerance, nil
	}
	call := describeAttempt(late)
	isLateCall := func(observed observation) bool {
		return observed.path == late.path && describeAttempt(observed) == call
	}
	attempts := rank.observations[ended.lastStart:ended.end]
	probed, err := runProbe(rank.observations[ended.start].steps[0], newDelayRestriction(rank.index))
	if err != nil {
		return noTolerance, err
	}
	delayed, attemptCall := probed.ranks[rank.index], describeAttempt(attempts[0])
	// A loop without another exit waits for a result only if it then stops reading.
	if ended.isRepetition && delayed.hasRetried(func(observed observation) bool { return describeAttempt(observed) == attemptCall }) {
		return fullTolerance, nil
	}
	if slices.ContainsFunc(attempts, isLateCall) {
		if ended.loop == nil || !delayed.hasLaterLoop(ended.loop, isLateCall) {
			return noTolerance, nil
		} else if rank.hasLostWork(ended, delayed) {
			return fullTolerance, nil
		}
		return toleranceUntilTest, nil
	}
	if !slices.ContainsFunc(delayed.observations, isLateCall) {
		return noTolerance, nil
	}
	if !late.isPolled {
		probed, err := runProbe(attempts[0].steps[0], newPreferenceRestriction(rank.index))
		isRetry := func(observed observation) bool { return observed.name == late.name && isLateCall(observed) }
		if err != nil || !probed.ranks[rank.index].hasRetried(isRetry) {
			return toleranceUntilTest, err
		}
	}
	return fullTolerance, nil
}

// hasLostWork reports whether t, which repeats the wait of ended, lacks a change of a file that the success of ended has led to in
// delayed. A rank that waits more often than delayed, or makes an equal change later, has retried that work instead.
func (t *tracedRank) hasLostWork(ended *timeout, delayed *tracedRank) bool {
	if t.countRuns(ended.loop) > delayed.countRuns(ended.loop) {
		return false
	}
	changes := t.listChangesBySite()
	for site, expected := range delayed.listChangesBySite() {
		isMissing := func(change string) bool { return !slices.Contains(changes[site], change) }
		if len(changes[site]) < len(expected) && slices.ContainsFunc(expected, isMissing) {
			return true
		}
	}
	return false
}

// countRuns returns the number of times that the loop of other has run.
func (a *awaitState) countRuns(other *Loop) (count int) {
	for _, loop := range a.loops {
		if loop.id == other.id {
			count++
		}
	}
	return count
}

// listChangesBySite describes the steps with a change that t has made at each site.
func (t *tracedRank) listChangesBySite() map[Site][]string {
	changes := map[Site][]string{}
	for _, step := range t.recorder.stepper.steps {
		if step.Rank == t.index && step.isChange {
			changes[step.Site] = append(changes[step.Site], t.recorder.describeChange(step))
		}
	}
	return changes
}

// hasLaterLoop reports whether the loop of other, which belongs to another execution, runs again, before a matching observation.
func (a *awaitState) hasLaterLoop(other *Loop, isMatch func(observation) bool) bool {
	return slices.ContainsFunc(a.loops, func(loop *Loop) bool {
		return loop.id == other.id && loop.firstStepCount > other.firstStepCount && slices.ContainsFunc(a.observations[loop.firstObservation:], isMatch)
	})
}

// hasRetried reports whether a loop or a recursion has repeated an observation for which isMatch holds.
func (a *awaitState) hasRetried(isMatch func(observation) bool) bool {
	return countMatches(a.observations, isMatch) > 1 || slices.ContainsFunc(a.timeouts, func(ended timeout) bool {
		return slices.ContainsFunc(ended.attempts, func(index int) bool { return isMatch(a.observations[index]) })
	})
}

// addToleratedTimeouts adds the tolerated timeouts to result.Loops, also for the ranks that the search has taken for interchangeable.
func (e steppedExecution) addToleratedTimeouts(result schedule.Result, runProbe probeFunction) error {
	isNew := func(id uint64) bool { return !result.Task.IsTolerated(id) }
	for _, rank := range e.ranks {
		for index := range rank.timeouts {
			ended := &rank.timeouts[index]
			level := noTolerance
			if slices.ContainsFunc(e.listToleratedIDs(rank, ended, rank.index, fullTolerance), isNew) {
				var err error
				if level, err = e.findTolerance(rank, ended, runProbe); err != nil {
					return err
				}
			} else if !slices.ContainsFunc(e.listPassedTests(rank, ended, rank.index), isNew) {
				continue
			}
			phases := result.Phases[:min(e.steps[rank.observations[ended.start].steps[0]].Phase+1, len(result.Phases))]
			for other := range e.ranks {
				if slices.ContainsFunc(phases, func(phase schedule.PhaseResult) bool { return phase.Groups[other] == phase.Groups[rank.index] }) {
					for _, id := range append(e.listToleratedIDs(rank, ended, other, level), e.listPassedTests(rank, ended, other)...) {
						result.AddToleratedTimeout(id)
					}
				}
			}
		}
	}
	return nil
}
