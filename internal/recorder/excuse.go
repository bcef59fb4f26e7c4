package recorder

import (
	"cmp"
	"iter"
	"slices"

	"lakemoor.example/crashcut/internal/contract/schedule"
)

// This file decides which errors of an execution of the search are premature timeouts. See await.go for the terms.

// steppedExecution is an ended execution of the search.
type steppedExecution struct {
	ranks []*tracedRank
	steps []ClassStep
	// accesses is parallel to steps.
	accesses [][]schedule.Access
}

func newSteppedExecution(r *recorder) steppedExecution {
	return steppedExecution{r.ranks, r.stepper.steps, r.stepper.controller.ListAccesses()}
}

// listConflicts returns the changes of other ranks in the phase of the step read that conflict with it.
func (e steppedExecution) listConflicts(read int) (changes []int) {
	for index := range e.accesses {
		if step := &e.steps[index]; step.isChange && step.Phase == e.steps[read].Phase && step.Rank != e.steps[read].Rank &&
			schedule.HasConflict(e.accesses[index], e.accesses[read]) {
			changes = append(changes, index)
		}
	}
	return changes
}

// listReads returns the steps of observed that have accesses. Those of an erased iteration have none.
func (e steppedExecution) listReads(observed observation) []int {
	return slices.DeleteFunc(slices.Clone(observed.steps), func(step int) bool { return step >= len(e.accesses) || e.accesses[step] == nil })
}

// listAttempts returns the reads of the last awaited attempt of ended with each key, result and footprint, from the last to the first.
func (e steppedExecution) listAttempts(rank *tracedRank, ended *timeout) (attempts [][]int) {
	var listed []observation
	for _, index := range slices.Backward(ended.awaited) {
		attempt := rank.observations[index]
		reads, isListed := e.listReads(attempt), false
		for position, other := range listed {
			isListed = isListed || attempt.hasSameResult(other) &&
				slices.EqualFunc(reads, attempts[position], func(a, b int) bool { return slices.Equal(e.accesses[a], e.accesses[b]) })
		}
		if len(reads) > 0 && !isListed {
			listed, attempts = append(listed, attempt), append(attempts, reads)
		}
	}
	return attempts
}

// listCausingTimeouts returns the timeouts of rank that can be the last race before its error, from the last to the first. A refused
// call must precede any change of the rank.
func (e steppedExecution) listCausingTimeouts(rank *tracedRank) iter.Seq[*timeout] {
	isRefusedCall, isExplicit := rank.classifyError()
	end := len(rank.observations)
	if isRefusedCall && end > 0 && e.maySucceedLater(rank, rank.observations[end-1]) {
		end--
	} else if !isExplicit {
		return slices.Values([]*timeout{})
	}
	return func(yield func(*timeout) bool) {
		for index := len(rank.timeouts) - 1; index >= 0; index-- {
			candidate := &rank.timeouts[index]
			if (!isRefusedCall || candidate.changeCount == rank.observations[end].changeCount) && !e.hasOtherCause(rank, candidate, end) &&
				!yield(candidate) {
				return
			}
		}
	}
}

// findCausingTimeout returns the first result of listCausingTimeouts whose limit alone causes the error of rank, or nil. Unless
// previous is nil, it begins after that one. It notes the result in result.Loops.
// With assumesWait, it does not test for a work loop.
func (e steppedExecution) findCausingTimeout(
	rank *tracedRank, previous *timeout, assumesWait bool, result schedule.Result, runProbe probeFunction,
) (*timeout, error) {
	for candidate := range e.listCausingTimeouts(rank) {
		if previous != nil {
			if candidate == previous {
				previous = nil
			}
			continue
		}
		runEarly := rank.newDelayedProbe(rank.findFirstAttempt(candidate), runProbe)
		if isCause, err := e.isOnlyCause(rank, candidate, assumesWait, result, runEarly, runProbe); err != nil {
			return nil, err
		} else if isCause {
			return candidate, nil
		}
	}
	return nil, nil
}

// isOnlyCause reports whether the error of rank needs nothing but candidate. It then adds the IDs on which that relies to result.
func (e steppedExecution) isOnlyCause(
	rank *tracedRank, candidate *timeout, assumesWait bool, result schedule.Result, runEarly delayedProbe, runProbe probeFunction,
) (bool, error) {
	if isAtLimit, err := rank.hasReachedLimit(candidate, runProbe); err != nil || !isAtLimit {
		return false, err
	}
	if !assumesWait {
		if isWorkLoop, err := rank.isWorkLoop(candidate, runEarly, runProbe); err != nil || isWorkLoop {
			return false, err
		}
	}
	if isRefusedCall, _ := rank.classifyError(); isRefusedCall {
		return e.precedesRefusedCall(rank, candidate, runProbe)
	}
	ids, err := e.listUntoleratedIDs(rank, candidate, result.Task, runEarly, runProbe)
	if err == nil && ids == nil {
		ids, err = e.listUnpassedTests(rank, candidate, result.Task, runEarly, runProbe)
	}
	for _, id := range ids {
		result.AddExcusingTimeout(id)
	}
	return ids != nil, err
}

// listUntoleratedIDs returns the IDs with which candidate excuses the fail of rank, or nil if the rank tolerates that timeout.
func (e steppedExecution) listUntoleratedIDs(
	rank *tracedRank, candidate *timeout, task schedule.Task, runEarly delayedProbe, runProbe probeFunction,
) ([]uint64, error) {
	ids, callIDs, err := e.listExcusingIDs(rank, candidate, runEarly)
	if err != nil || slices.ContainsFunc(ids, task.IsTolerated) {
		return nil, err
	}
	isBounded := task.IsBounded || task.Sample != nil
	if hasToleratedCalls := slices.ContainsFunc(callIDs, task.IsTolerated); isBounded || hasToleratedCalls {
		needsRace, err := e.needsPartialResult(rank, candidate, isBounded, hasToleratedCalls, runEarly, runProbe)
		if err != nil || needsRace && hasToleratedCalls {
			return nil, err
		} else if needsRace {
			ids = append(ids, callIDs...)
		}
	}
	if hasRecovered, err := e.hasRecovered(rank, candidate, runProbe); err != nil || hasRecovered {
		return nil, err
	}
	if isBounded {
		if isTolerated, err := e.isToleratedInReversal(rank, candidate, ids, map[raceKey]bool{}, runProbe); err != nil || isTolerated {
			return nil, err
		}
	}
	return append(ids, slices.DeleteFunc(callIDs, task.IsTolerated)...), nil
}

// listUnpassedTests returns the ID of the read that candidate guards, or nil if there is none or the rank can survive its result.
func (e steppedExecution) listUnpassedTests(
	rank *tracedRank, candidate *timeout, task schedule.Task, runEarly delayedProbe, runProbe probeFunction,
) ([]uint64, error) {
	test, err := e.findGuardedTest(rank, candidate, runEarly, runProbe)
	if err != nil || test < 0 {
		return nil, err
	}
	ids := []uint64{e.hashTest(rank, test, rank.index)}
	if task.IsTolerated(ids[0]) {
		return nil, nil
	}
	if task.IsBounded || task.Sample != nil {
		if isTolerated, err := e.isToleratedInReversal(rank, candidate, ids, map[raceKey]bool{}, runProbe); err != nil || isTolerated {
			return nil, err
		}
	}
	return ids, nil
}

// precedesRefusedCall reports whether rank also makes its refused call, or another with that path, if the loop of candidate
// waits for the other ranks. A loop whose other exit skips the call does not wait for it.
func (e steppedExecution) precedesRefusedCall(rank *tracedRank, candidate *timeout, runProbe probeFunction) (bool, error) {
	refused, pauseStep := rank.observations[len(rank.observations)-1], rank.observations[candidate.start].steps[0]
	probed, err := runProbe(pauseStep, newDelayRestriction(rank.index))
	if err != nil {
		return false, err
	}
	hasStep := false
	for _, step := range probed.stepper.steps[pauseStep:] {
		if step.Rank != rank.index {
			continue
		}
		if hasStep = true; step.Site == refused.site || probed.getStepPath(step) == refused.path {
			return true, nil
		}
	}
	return !hasStep, nil
}

// hasRecovered reports whether rank has seen an awaited change after candidate, and has its error neither without the changes
// since its last attempt, nor if its loop follows all changes that the rank has seen.
func (e steppedExecution) hasRecovered(rank *tracedRank, candidate *timeout, runProbe probeFunction) (bool, error) {
	if index, _ := e.findLateResult(rank, candidate); index < 0 {
		return false, nil
	}
	firstStep, lastSteps := rank.observations[candidate.start].steps[0], rank.observations[len(rank.observations)-1].steps
	delayed := reversal{rank.index, firstStep, lastSteps[len(lastSteps)-1]}
	reversals := []reversal{{rank.index, rank.observations[candidate.lastStart].steps[0], 0}, delayed}
	for index := 0; index < len(reversals); index++ {
		current := reversals[index]
		probed, err := runProbe(current.pauseStep, e.newReversalRestriction(current, e.listFirstSteps(nil), newPreferenceRestriction(rank.index)))
		if err != nil || probed.ranks[rank.index].getErrorSite() == rank.getErrorSite() {
			return false, err
		}
		// The last iteration has missed a marker that existed at its start, so only an earlier pause repeats the timeout.
		if index == 0 && !slices.ContainsFunc(probed.ranks[rank.index].timeouts, func(ended timeout) bool { return ended.start == candidate.start }) {
			reversals = append(reversals, reversal{rank.index, firstStep, 0})
		}
	}
	return true, nil
}

// maySucceedLater reports whether another rank changes what refused has read, or may have ended before it could.
func (e steppedExecution) maySucceedLater(rank *tracedRank, refused observation) bool {
	return slices.ContainsFunc(e.listReads(refused), func(read int) bool {
		return slices.ContainsFunc(e.listConflicts(read), func(change int) bool { return change > read })
	}) || slices.ContainsFunc(e.ranks, func(other *tracedRank) bool {
		return other != rank && (!other.hasReturned || other.result != nil || len(other.timeouts) > 0)
	})
}

// listAwaitedChanges returns the later changes of what the attempts that can end the loop of candidate have read.
func (e steppedExecution) listAwaitedChanges(rank *tracedRank, candidate *timeout) (awaited []int) {
	decisive := timeout{awaited: slices.DeleteFunc(slices.Clone(candidate.awaited), func(index int) bool {
		_, isIncidental := slices.BinarySearch(candidate.incidental, index)
		return isIncidental
	})}
	for _, read := range slices.Concat(e.listAttempts(rank, &decisive)...) {
		awaited = append(awaited, slices.DeleteFunc(e.listConflicts(read), func(change int) bool { return change < read })...)
	}
	return awaited
}

// listChangesOfEarlierStages returns the changes that the recursion of candidate has seen with the call of its last attempt. In a loop,
// isPolled orders those.
func (e steppedExecution) listChangesOfEarlierStages(rank *tracedRank, candidate *timeout) (seen []int) {
	if candidate.loop != nil {
		return nil
	}
	frames := describeFrames(rank.observations[candidate.end-1].site)
	for _, observed := range rank.observations[:candidate.end] {
		if describeFrames(observed.site) != frames {
			continue
		}
		for _, read := range e.listReads(observed) {
			seen = append(seen, slices.DeleteFunc(e.listConflicts(read), func(change int) bool { return change > read })...)
		}
	}
	return seen
}

// hasOtherCause reports whether one of the first end observations of rank has a race that candidate has not waited for, and
// for which no tolerated timeout could show that the error needs it.
func (e steppedExecution) hasOtherCause(rank *tracedRank, candidate *timeout, end int) bool {
	awaited := e.listAwaitedChanges(rank, candidate)
	limits := e.listFirstSteps(awaited)
	awaited = append(awaited, e.listChangesOfEarlierStages(rank, candidate)...)
	isAwaited := func(change int) bool { return !candidate.isRepetition && slices.Contains(awaited, change) }
	isReversible := func(change int) bool { return change < limits[e.steps[change].Rank] }
	site := rank.getErrorSite()
	inputs := rank.failureInputs[Site{File: site.File, Line: site.Line}]
	isInput := func(frame Site) bool { return slices.Contains(inputs, Site{File: frame.File, Line: frame.Line}) }
	isRefusedCall, _ := rank.classifyError()
	phase := e.steps[rank.observations[candidate.end-1].steps[0]].Phase
	for index, observed := range rank.observations[:end] {
		_, isAttempt := slices.BinarySearch(candidate.attempts, index)
		isEarlier := index < candidate.start
		if isAttempt || observed.isPolled || !isEarlier && index < candidate.checkedStart ||
			isEarlier && (inputs == nil || !slices.ContainsFunc(observed.site.ListFrames(), isInput)) {
			continue
		}
		// A repetition that changes something has no timeout at its limit. After a barrier, the search may continue only a
		// schedule without the timeout.
		isSearched := !isRefusedCall && (!candidate.isRepetition || !candidate.isInferred) && e.steps[observed.steps[0]].Phase <= phase
		if isSearched && !isEarlier {
			continue
		}
		changes := e.listRacingChanges(rank, index)
		if len(changes) > 0 && !slices.ContainsFunc(changes, isAwaited) && (!isSearched || !slices.ContainsFunc(changes, isReversible)) {
			return true
		}
	}
	return false
}

// listEndSteps returns, for each rank that fails by a timeout, the first step of that loop, and otherwise len(e.steps).
// The later changes of such a rank help no other, or the ranks of a deadlock would excuse each other.
func (e steppedExecution) listEndSteps() []int {
	endSteps := slices.Repeat([]int{len(e.steps)}, len(e.ranks))
	for index, rank := range e.ranks {
		for cause := range e.listCausingTimeouts(rank) {
			endSteps[index] = rank.observations[cause.start].steps[0]
			break
		}
	}
	return endSteps
}

// findAwaitedChange reports whether another rank of e changes what reads, the steps of an attempt in original, have seen.
// Both executions are equal before the last of reads. It is undecided after a change by the rank of reads, on which the
// other ranks may depend.
func (e steppedExecution) findAwaitedChange(original steppedExecution, reads, endSteps []int) (isFound, isDecided bool) {
	first := original.steps[reads[0]]
	for index := reads[0]; index < len(e.accesses) && e.steps[index].Phase == first.Phase; index++ {
		conflicts := func(read int) bool {
			return read <= index && schedule.HasConflict(e.accesses[index], original.accesses[read])
		}
		switch step := &e.steps[index]; {
		case !step.isChange:
		case step.Rank == first.Rank:
			return false, false
		case index < endSteps[step.Rank] && slices.ContainsFunc(reads, conflicts):
			return true, true
		}
	}
	return false, true
}

// hasMissedChange reports whether e shows without a probe that ended, a timeout of rank, is premature.
func (e steppedExecution) hasMissedChange(rank *tracedRank, ended *timeout) bool {
	endSteps := e.listEndSteps()
	return slices.ContainsFunc(e.listAttempts(rank, ended), func(reads []int) bool {
		isFound, _ := e.findAwaitedChange(e, reads, endSteps)
		return isFound
	})
}

// findAbandonedWait returns the last timeout of rank if the rank has then returned without any change, or else nil.
func findAbandonedWait(rank *tracedRank) *timeout {
	if len(rank.timeouts) == 0 || !rank.hasReturned || rank.result != nil {
		return nil
	}
	if last := &rank.timeouts[len(rank.timeouts)-1]; last.isIdle && last.changeCount == rank.recorder.stepper.ranks[rank.index].changeCount {
		return last
	}
	return nil
}

// reportsTimeout reports whether rank has called fail right after it has read what another rank has changed between
// its timeout, an element of causes, and its error.
func (e steppedExecution) reportsTimeout(rank *tracedRank, causes []*timeout) bool {
	if _, isExplicit := rank.classifyError(); !isExplicit || len(rank.observations) == 0 {
		return false
	}
	for _, read := range e.listReads(rank.observations[len(rank.observations)-1]) {
		for _, change := range e.listConflicts(read) {
			other := e.steps[change].Rank
			if cause := causes[other]; cause != nil && change < read && change > e.ranks[other].observations[cause.end-1].steps[0] {
				return true
			}
		}
	}
	return false
}

// probeFunction repeats an execution, but applies restrictRanks from the step pauseStep on.
type probeFunction func(pauseStep int, restrictRanks rankRestriction) (*recorder, error)

// hasPrematureTimeout reports whether one of ended, which is indexed by rank, is not nil and premature.
func (e steppedExecution) hasPrematureTimeout(ended []*timeout, runProbe probeFunction) (bool, error) {
	endSteps := e.listEndSteps()
	var undecided [][]int
	for index, current := range ended {
		if current == nil {
			continue
		}
		for _, reads := range e.listAttempts(e.ranks[index], current) {
			if isFound, isDecided := e.findAwaitedChange(e, reads, endSteps); isFound {
				return true, nil
			} else if !isDecided {
				undecided = append(undecided, reads)
			}
		}
	}
	for _, reads := range undecided {
		probed, err := runProbe(reads[len(reads)-1], func(_ *recorder, isReady []bool) { isReady[e.steps[reads[0]].Rank] = false })
		if err != nil {
			return false, err
		}
		delayed := newSteppedExecution(probed)
		if isFound, _ := delayed.findAwaitedChange(e, reads, delayed.listEndSteps()); isFound {
			return true, nil
		}
	}
	for _, isAvoidedBy := range []func(*tracedRank, *timeout, probeFunction) (bool, error){
		e.isAvoidedByLaterIteration, e.isAvoidedByRequest, e.isAvoidedByHigherLimit,
	} {
		for index, current := range ended {
			if isAvoided, err := isAvoidedBy(e.ranks[index], current, runProbe); err != nil || isAvoided {
				return isAvoided, err
			}
		}
	}
	return false, nil
}

// isAvoidedByHigherLimit reports whether all ranks end without an error if the loop of ended, which may be nil, gets further
// attempts, and a result can end that loop early. Its last attempt may have seen a result that it needs several times.
func (e steppedExecution) isAvoidedByHigherLimit(rank *tracedRank, ended *timeout, runProbe probeFunction) (bool, error) {
	if ended == nil || ended.loop == nil || ended.isInferred || ended.isRepetition || ended.isFutile || ended.checkedStart < ended.end {
		return false, nil
	}
	// The probe could reverse a later race of other ranks, without which the result would never come.
	pauseStep := rank.observations[ended.lastStart].steps[0]
	for step := pauseStep; step < len(e.accesses); step++ {
		if e.steps[step].Rank != rank.index && slices.ContainsFunc(e.listConflicts(step), func(change int) bool { return change > pauseStep }) {
			return false, nil
		}
	}
	probed, err := runProbe(pauseStep, func(r *recorder, isReady []bool) {
		r.ranks[rank.index].extendedLoop = ended.loop
		newDelayRestriction(rank.index)(r, isReady)
	})
	if err != nil || !probed.hasSucceeded() {
		return false, err
	}
	// The further attempts may only have delayed the rank.
	if loop := probed.ranks[rank.index].findLoop(ended.loop); loop == nil || loop.hasReachedLimit {
		return false, nil
	}
	// Without this, the limit may be too low for every schedule.
	early, err := rank.newDelayedProbe(ended.start, runProbe)()
	if err != nil {
		return false, err
	}
	loop := early.findLoop(ended.loop)
	return loop != nil && !loop.hasReachedLimit, nil
}

// hasSucceeded reports whether all ranks have returned without an error.
func (r *recorder) hasSucceeded() bool {
	return !slices.ContainsFunc(r.ranks, func(rank *tracedRank) bool { return !rank.hasReturned || rank.result != nil })
}

// isAvoidedByRequest reports whether all ranks end without an error if the last attempt of ended, which may be nil, waits for the
// next change of what it reads, and rank then runs first. A rank that fails by a timeout can have made that change in its own loop.
func (e steppedExecution) isAvoidedByRequest(rank *tracedRank, ended *timeout, runProbe probeFunction) (bool, error) {
	if ended == nil {
		return false, nil
	}
	awaited := e.listAwaitedChanges(rank, ended)
	if len(awaited) == 0 {
		return false, nil
	}
	current := reversal{rank.index, rank.observations[ended.lastStart].steps[0], slices.Min(awaited) + 1}
	if current.endStep <= current.pauseStep {
		return false, nil
	}
	probed, err := runProbe(current.pauseStep, e.newReversalRestriction(current, e.listFirstSteps(nil), func(r *recorder, isReady []bool) {
		retainRanks(isReady, func(other int) bool { return other == rank.index && !r.stepper.controller.IsWaiting(other) })
	}))
	return err == nil && probed.hasSucceeded() && !slices.ContainsFunc(probed.ranks, func(other *tracedRank) bool {
		return slices.ContainsFunc(other.timeouts, func(later timeout) bool { return other.observations[later.end-1].steps[0] >= current.pauseStep })
	}), err
}

// isAvoidedByLaterIteration reports whether all ranks end without an error or a timeout of rank if the whole last iteration of ended,
// which may be nil, is delayed. That iteration may take a lock before its attempt, so a delay of the attempt blocks the other ranks.
func (e steppedExecution) isAvoidedByLaterIteration(rank *tracedRank, ended *timeout, runProbe probeFunction) (bool, error) {
	if ended == nil || ended.loop == nil {
		return false, nil
	}
	pauseStep := 0
	for count := 0; e.steps[pauseStep].Rank != rank.index || count < ended.loop.lastStepCount; pauseStep++ {
		if e.steps[pauseStep].Rank == rank.index {
			count++
		}
	}
	isOwnChange := func(step ClassStep) bool { return step.isChange && step.Rank == rank.index }
	if firstRead := rank.observations[ended.lastStart].steps[0]; firstRead < pauseStep || !slices.ContainsFunc(e.steps[pauseStep:firstRead], isOwnChange) {
		return false, nil
	}
	probed, err := runProbe(pauseStep, newDelayRestriction(rank.index))
	if err != nil {
		return false, err
	}
	return probed.hasSucceeded() &&
		!slices.ContainsFunc(probed.ranks[rank.index].timeouts, func(later timeout) bool { return later.end > ended.lastStart }), nil
}

// findExcusedRanks returns the processes whose errors are timeouts or report one, if a timeout of the execution is
// premature or another error can be their cause.
// It adds the timeouts that it has relied on, and the tolerated ones, to result.Loops.
func findExcusedRanks(r *recorder, result schedule.Result, runProbe probeFunction) (processes []int32, err error) {
	if !slices.ContainsFunc(r.ranks, func(rank *tracedRank) bool { return r.hasRankError || len(rank.timeouts) > 0 }) {
		return nil, nil
	}
	e, causes, ended := newSteppedExecution(r), make([]*timeout, len(r.ranks)), make([]*timeout, len(r.ranks))
	if err := e.addToleratedTimeouts(result, runProbe); err != nil || !r.hasRankError {
		return nil, err
	}
	// A complete search also has the schedules in which a wait with a premature timeout goes on. The error of a work loop is a finding
	// in one of those, so a class with such a wait needs no probes for further ranks.
	hasPrematureWait := false
	for index, rank := range r.ranks {
		if err := e.addHiddenTimeout(rank, runProbe); err != nil {
			return nil, err
		}
		if causes[index], err = e.findCausingTimeout(rank, nil, hasPrematureWait, result, runProbe); err != nil {
			return nil, err
		}
		ended[index] = cmp.Or(causes[index], findAbandonedWait(rank))
		if !hasPrematureWait && causes[index] != nil && !result.Task.IsBounded && result.Task.Sample == nil {
			hasPrematureWait = e.hasMissedChange(rank, causes[index])
		}
	}
	hasOtherError := false
	for index, rank := range r.ranks {
		if causes[index] != nil || e.reportsTimeout(rank, causes) {
			processes = append(processes, rank.process)
		} else {
			hasOtherError = hasOtherError || rank.hasReturned && rank.result != nil
		}
	}
	if hasOtherError || len(processes) == 0 {
		return processes, nil
	}
	for slices.ContainsFunc(ended, func(current *timeout) bool { return current != nil }) {
		if isPremature, err := e.hasPrematureTimeout(ended, runProbe); err != nil || isPremature {
			return processes, err
		}
		// An earlier timeout may have led to the last one.
		for index, previous := range causes {
			if previous != nil {
				if causes[index], err = e.findCausingTimeout(r.ranks[index], previous, false, result, runProbe); err != nil {
					return nil, err
				}
			}
		}
		copy(ended, causes)
	}
	return nil, nil
}
