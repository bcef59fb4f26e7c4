package recorder

import (
	"slices"
	"sync"
)

// A limit is a timeout only if its loop ends earlier once it has the awaited result. A work loop is a loop or a recursion that
// makes all of its attempts in any case: its limit is the amount of its work, and each missing result loses a part of that work.
// With the result missing both make the same calls, so only executions with that result tell them apart.

// delayedProbe returns a rank in the probe in which the other ranks precede one of its observations. It runs that probe once.
type delayedProbe func() (*tracedRank, error)

func (t *tracedRank) newDelayedProbe(observationIndex int, runProbe probeFunction) delayedProbe {
	return sync.OnceValues(func() (*tracedRank, error) {
		probed, err := runProbe(t.observations[observationIndex].steps[0], newDelayRestriction(t.index))
		if err != nil {
			return nil, err
		}
		return probed.ranks[t.index], nil
	})
}

// endsByResult reports whether the loop of ended makes fewer attempts, and has no timeout, if the other ranks precede it. Stages of a
// recursion can have equal results, so that is compared with a probe in which its first results stay the same.
func (t *tracedRank) endsByResult(ended *timeout, runEarly delayedProbe, runProbe probeFunction) (bool, error) {
	early, err := runEarly()
	if err != nil {
		return false, err
	}
	if ended.loop != nil {
		loop := early.findLoop(ended.loop)
		return loop != nil && loop.attemptCount < ended.loop.attemptCount &&
			!slices.ContainsFunc(early.timeouts, func(other timeout) bool { return other.loop == loop }), nil
	}
	first := t.findFirstAttempt(ended)
	probed, err := runProbe(t.observations[first].steps[0], newPreferenceRestriction(t.index))
	if err != nil {
		return false, err
	}
	counters := t.listAttemptCounters(ended, first)
	return len(counters) > 0 && !slices.ContainsFunc(counters, func(countAttempts attemptCounter) bool {
		return countAttempts(early) >= countAttempts(probed.ranks[t.index])
	}), nil
}

// isWorkLoop runs two probes in which the other ranks precede the first, or the last, attempt of candidate. The attempts that miss
// the result add to those of a wait, whereas a work loop makes equally many in both. If the first probe has the error of t too,
// it shows nothing, and the search judges that schedule.
func (t *tracedRank) isWorkLoop(candidate *timeout, runEarly delayedProbe, runProbe probeFunction) (bool, error) {
	first := t.findFirstAttempt(candidate)
	early, err := runEarly()
	if err != nil || early.getErrorSite() == t.getErrorSite() {
		return false, err
	}
	if candidate.loop != nil {
		loop := early.findLoop(candidate.loop)
		// A poll may store its result and keep reading, or accept a partial one. The result then changes no file, and the last iteration
		// nothing, so it has no work to lose. No such stored result guards a refused call.
		_, isExplicit := t.classifyError()
		if loop == nil || isExplicit && loop.wasUnchanged && loop.changeCount <= candidate.loop.changeCount {
			return false, nil
		}
		if loop.attemptCount < candidate.loop.attemptCount {
			return t.endsByCounter(candidate, loop, runProbe)
		}
		// The other ranks may only answer the first attempt, so that the result needs all of them.
		if !candidate.isInferred && !loop.hasReachedLimit && loop.hasSameFirstResults(candidate.loop) {
			return false, nil
		}
	}
	counters := slices.DeleteFunc(t.listAttemptCounters(candidate, first), func(countAttempts attemptCounter) bool {
		return countAttempts(early) < countAttempts(t)
	})
	if len(counters) == 0 {
		return false, nil
	}
	late, err := t.newDelayedProbe(candidate.lastStart, runProbe)()
	return err == nil && slices.ContainsFunc(counters, func(countAttempts attemptCounter) bool {
		return countAttempts(late) == countAttempts(early)
	}), err
}

// endsByCounter takes early, the loop of candidate in the probe in which the other ranks precede it. It reports whether that loop has
// worked and gone on with the awaited result, and makes equally many attempts if its first one misses that result.
func (t *tracedRank) endsByCounter(candidate *timeout, early *Loop, runProbe probeFunction) (bool, error) {
	missed := candidate.loop
	hasWorked := early.changeCount > missed.changeCount || len(early.futileIterations) < early.endedCount
	if !hasWorked || early.attemptCount < 2 || missed.secondStart <= candidate.start || missed.secondStart >= candidate.end {
		return false, nil
	}
	first := early.getFirstObservations()
	if !early.hasRepeatedResults(first) || early.hasSameFirstResults(missed) {
		return false, nil
	}
	late, err := t.newDelayedProbe(missed.secondStart, runProbe)()
	if err != nil {
		return false, err
	}
	loop := late.findLoop(missed)
	return loop != nil && loop.attemptCount == early.attemptCount && loop.hasRepeatedResults(first), nil
}

// getFirstObservations returns those of the first ended iteration that has any.
func (l *Loop) getFirstObservations() []observation {
	return l.rank.observations[l.firstObservation:max(l.firstObservation, l.secondStart)]
}

func (l *Loop) hasSameFirstResults(other *Loop) bool {
	return slices.EqualFunc(l.getFirstObservations(), other.getFirstObservations(), observation.hasSameResult)
}

// hasRepeatedResults reports whether the last iteration of l has the results of first.
func (l *Loop) hasRepeatedResults(first []observation) bool {
	return len(first) > 0 && slices.EqualFunc(first, l.lastObservations, observation.hasSameResult)
}

// attemptCounter returns the number of attempts that one loop or recursion makes in the execution of rank.
type attemptCounter func(rank *tracedRank) int

// findFirstAttempt returns the index of the first observation of the loop of candidate. The timeout of a recursion lacks the rounds
// that have other results, so this adds those with a call of its last round.
func (t *tracedRank) findFirstAttempt(candidate *timeout) int {
	first, lastRound := candidate.start, t.observations[candidate.lastStart:candidate.end]
	for index := first - 1; candidate.loop == nil && index >= 0; index-- {
		current, nextDepth := t.observations[index], t.observations[index+1].recursion.depth
		isRetried := slices.ContainsFunc(lastRound, current.hasSameCall)
		if nextDepth == 0 && !isRetried || current.recursion.depth > nextDepth {
			break
		}
		if isRetried {
			first = index
		}
	}
	return first
}

// listAttemptCounters returns one counter for a loop. A recursion has no iterations, so it gets one for each call that it has
// retried since the observation at first.
func (t *tracedRank) listAttemptCounters(candidate *timeout, first int) (counters []attemptCounter) {
	if candidate.loop != nil {
		return []attemptCounter{func(rank *tracedRank) int {
			if loop := rank.findLoop(candidate.loop); loop != nil {
				return loop.attemptCount
			}
			return 0
		}}
	}
	earlier := t.observations[first:candidate.lastStart]
	for _, attempt := range t.observations[candidate.lastStart:candidate.end] {
		if slices.ContainsFunc(earlier, attempt.hasSameCall) {
			counters = append(counters, func(rank *tracedRank) int { return rank.countCalls(attempt, earlier[0].steps[0]) })
		}
	}
	return counters
}

// findLoop returns the ended loop that has begun at the same point as other, which belongs to another execution, or nil.
func (a *awaitState) findLoop(other *Loop) *Loop {
	for _, loop := range slices.Backward(a.loops) {
		if loop.hasSameStart(other) {
			return loop
		}
	}
	return nil
}

// countCalls returns the number of calls of t with the line, name and path of observed from firstStep on, whatever their results.
func (t *tracedRank) countCalls(observed observation, firstStep int) (count int) {
	steps, lastID := t.recorder.stepper.steps, -1
	for index := firstStep; index < len(steps); index++ {
		step := &steps[index]
		if step.Rank != t.index || step.operationID == lastID || step.Site.Line != observed.line || step.Site.File != observed.file {
			continue
		}
		if step.Name == observed.name && t.recorder.getStepPath(*step) == observed.path {
			count, lastID = count+1, step.operationID
		}
	}
	return count
}
