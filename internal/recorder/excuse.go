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

// findCausingTimeout returns the first result of listCausingTimeouts after which the error needs no earlier race, or nil.
func (e steppedExecution) findCausingTimeout(rank *tracedRank, runProbe probeFunction) (*timeout, error) {
	for candidate := range e.listCausingTimeouts(rank) {
		if needsRace, err := e.needsEarlierRace(rank, candidate, runProbe); err != nil || !needsRace {
			return candidate, err
		}
	}
	return nil, nil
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

// hasOtherCause reports whether one of the first end observations of rank has a race that candidate has not waited for.
// Of those before the loop, only the inputs of the error count. If the error tests the result of the loop, its inputs may only
// select that loop, so it leaves each race that a probe can reverse to needsEarlierRace. Other waits have their own timeouts.
func (e steppedExecution) hasOtherCause(rank *tracedRank, candidate *timeout, end int) bool {
	awaited := e.listAwaitedChanges(rank, candidate)
	limits := e.listFirstSteps(awaited)
	isAwaited := func(change int) bool { return !candidate.isRepetition && slices.Contains(awaited, change) }
	site := rank.getErrorSite()
	inputs := rank.failureInputs[Site{File: site.File, Line: site.Line}]
	isInput := func(index int) bool {
		return inputs != nil && slices.ContainsFunc(rank.observations[index].site.ListFrames(), func(frame Site) bool {
			return slices.Contains(inputs, Site{File: frame.File, Line: frame.Line})
		})
	}
	testsLoop := candidate.failsAtLimit || !candidate.isRepetition && slices.ContainsFunc(candidate.awaited, func(index int) bool {
		_, isIncidental := slices.BinarySearch(candidate.incidental, index)
		return !isIncidental && isInput(index)
	})
	phase := e.steps[rank.observations[candidate.end-1].steps[0]].Phase
	for index, observed := range rank.observations[:end] {
		_, isAttempt := slices.BinarySearch(candidate.attempts, index)
		_, isIndecisive := slices.BinarySearch(candidate.indecisive, index)
		isEarlier := index < candidate.start
		if isAttempt || !isEarlier && index < candidate.checkedStart || (isEarlier || isIndecisive && testsLoop) && !isInput(index) {
			continue
		}
		if slices.ContainsFunc(e.listReads(observed), func(read int) bool { return e.steps[read].Phase > phase }) {
			return true
		}
		if observed.isPolled {
			continue
		}
		changes := e.listRacingChanges(rank, candidate, index)
		isProbed := testsLoop && (isEarlier || isIndecisive) && slices.ContainsFunc(changes, func(change int) bool { return change < limits[e.steps[change].Rank] })
		if len(changes) > 0 && !isProbed && !slices.ContainsFunc(changes, isAwaited) {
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
	return false, nil
}

// findExcusedRanks returns the processes whose errors are timeouts or report one, if a timeout of the execution is
// premature or another error can be their cause.
func findExcusedRanks(r *recorder, runProbe probeFunction) (processes []int32, err error) {
	if !r.hasRankError {
		return nil, nil
	}
	e, causes, ended := newSteppedExecution(r), make([]*timeout, len(r.ranks)), make([]*timeout, len(r.ranks))
	for index, rank := range r.ranks {
		if err := e.removeConvergedTimeout(rank, runProbe); err != nil {
			return nil, err
		}
		if err := e.addHiddenTimeout(rank, runProbe); err != nil {
			return nil, err
		}
		if causes[index], err = e.findCausingTimeout(rank, runProbe); err != nil {
			return nil, err
		}
		ended[index] = cmp.Or(causes[index], findAbandonedWait(rank))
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
	if isPremature, err := e.hasPrematureTimeout(ended, runProbe); !isPremature {
		return nil, err
	}
	return processes, nil
}
