package recorder

import (
	"errors"
	"slices"
)

// The interpreter does not recognize every limit, for example the length of a list of delays. If the last attempt of such a loop
// has a new result, only another execution tells whether the limit or that result has ended it.

// listLastRetries returns the indexes of the last observation that a loop or a recursion has repeated, in ascending order, or nil.
func (a *awaitState) listLastRetries() (retries []int) {
	type retryKey struct {
		observationKey
		call string
	}
	indexes := map[retryKey][]int{}
	for index, observed := range a.observations {
		key := retryKey{observed.observationKey, describeAttempt(observed)}
		if indexes[key] = append(indexes[key], index); len(indexes[key]) > 1 {
			retries = indexes[key]
		}
	}
	return retries
}

// getErrorSite returns the zero value if t has no error of a script.
func (t *tracedRank) getErrorSite() Site {
	if located, isLocated := errors.AsType[errorWithSite](t.result); isLocated && t.hasReturned {
		return located.GetSiteWithCallers()
	}
	return Site{}
}

// addHiddenTimeout adds a timeout for the last retries of rank if a probe in which their results stay the same has a timeout after
// no more attempts, and then the same error. One probe keeps the results of the first retry, and one has the last results at once.
func (e steppedExecution) addHiddenTimeout(rank *tracedRank, runProbe probeFunction) error {
	if isRefusedCall, isExplicit := rank.classifyError(); !isRefusedCall && !isExplicit {
		return nil
	}
	retries := rank.listLastRetries()
	if retries == nil {
		return nil
	}
	first, last := retries[0], retries[len(retries)-1]
	isChange := func(step ClassStep) bool { return step.isChange && step.Rank != rank.index }
	pauseStep, lastSteps := rank.observations[first].steps[0], rank.observations[len(rank.observations)-1].steps
	endStep := lastSteps[len(lastSteps)-1]
	endsRetries := func(known timeout) bool {
		hasGoneOn := known.recursionDepth > 0 && known.end < len(rank.observations) && rank.observations[known.end].recursion.depth >= known.recursionDepth
		return known.end > last && !known.hasSucceeded && !hasGoneOn
	}
	if slices.ContainsFunc(rank.timeouts, endsRetries) || !slices.ContainsFunc(e.steps[pauseStep:endStep], isChange) {
		return nil
	}
	for _, current := range []reversal{{rank.index, pauseStep, 0}, {rank.index, pauseStep, endStep}} {
		probed, err := runProbe(pauseStep, e.newReversalRestriction(current, e.listFirstSteps(nil), newPreferenceRestriction(rank.index)))
		if err != nil {
			return err
		}
		repeated := probed.ranks[rank.index]
		// A recursion that gets further in its last attempt has the error at a greater depth.
		if describeFrames(repeated.getErrorSite()) != describeFrames(rank.getErrorSite()) {
			continue
		}
		for cause := range newSteppedExecution(probed).listCausingTimeouts(repeated) {
			end := len(rank.observations) - (len(repeated.observations) - cause.end)
			if end <= last {
				continue
			} else if !rank.hasUsedLimit(repeated, cause, first) {
				return nil
			}
			added := timeout{start: min(cause.start, first), lastStart: last, end: end, isInferred: true, isIdle: cause.isIdle, isRepetition: cause.isRepetition}
			if cause.loop != nil {
				added.loop = rank.findLoop(cause.loop)
			}
			if added = rank.copyAttempts(added, last, repeated, cause); len(added.awaited) > 0 {
				rank.timeouts = append(rank.timeouts, added)
				return nil
			}
		}
	}
	return nil
}

// hasUsedLimit reports whether cause, a timeout of repeated, belongs to the loop or the recursion of the observation of t at
// firstRetry, and has no more attempts than t has made.
func (t *tracedRank) hasUsedLimit(repeated *tracedRank, cause *timeout, firstRetry int) bool {
	if cause.loop != nil {
		loop := t.findLoop(cause.loop)
		return loop != nil && loop.firstObservation <= firstRetry && cause.end > firstRetry && loop.attemptCount >= cause.loop.attemptCount
	}
	firstStep := t.observations[firstRetry].steps[0]
	depth := repeated.findGreatestDepth(firstStep)
	return cause.end > firstRetry && repeated.observations[cause.end-1].recursion.depth <= depth && t.findGreatestDepth(firstStep) >= depth
}

// hasReachedLimit is false for a repeated round of a recursion that has then ended by a result. If further rounds follow candidate,
// a probe in which the results stay the same must have the error of t, and must not reach a greater depth.
func (t *tracedRank) hasReachedLimit(candidate *timeout, runProbe probeFunction) (bool, error) {
	if candidate.recursionDepth == 0 {
		return true, nil
	}
	lastAttempt := t.observations[candidate.end-1]
	depth := t.findGreatestDepth(lastAttempt.steps[0])
	if depth <= lastAttempt.recursion.depth {
		return true, nil
	}
	probed, err := runProbe(lastAttempt.steps[0], newPreferenceRestriction(t.index))
	if err != nil {
		return false, err
	}
	repeated := probed.ranks[t.index]
	return describeFrames(repeated.getErrorSite()) == describeFrames(t.getErrorSite()) && repeated.findGreatestDepth(lastAttempt.steps[0]) <= depth, nil
}

// findGreatestDepth returns the greatest depth of the steps of t from firstStep on, until one has a lower depth than the first.
func (t *tracedRank) findGreatestDepth(firstStep int) (depth int) {
	firstDepth := -1
	for _, step := range t.recorder.stepper.steps[firstStep:] {
		if step.Rank != t.index {
			continue
		}
		if step.recursionDepth < firstDepth {
			break
		} else if firstDepth < 0 {
			firstDepth = step.recursionDepth
		}
		depth = max(depth, step.recursionDepth)
	}
	return depth
}

// copyAttempts completes added, whose observation at lastRetry is in its last iteration, with the attempts that cause, a timeout
// of repeated, has. Those after lastRetry are attempts that have got further.
func (t *tracedRank) copyAttempts(added timeout, lastRetry int, repeated *tracedRank, cause *timeout) timeout {
	hasKey := func(indexes []int, key observationKey) bool {
		return slices.ContainsFunc(indexes, func(index int) bool { return repeated.observations[index].observationKey == key })
	}
	added.checkedStart, added.changeCount = added.end, t.observations[lastRetry].changeCount
	if cause.checkedStart < cause.end {
		added.checkedStart = added.start
	}
	isListed := map[observationKey]bool{}
	for index := added.end - 1; index >= added.start; index-- {
		key := t.observations[index].observationKey
		isNew := index > lastRetry && !slices.ContainsFunc(repeated.observations, func(other observation) bool { return other.observationKey == key })
		if isNew || hasKey(cause.attempts, key) {
			added.attempts = append(added.attempts, index)
		}
		if !isListed[key] && (isNew || hasKey(cause.awaited, key)) {
			if added.awaited = append(added.awaited, index); hasKey(cause.incidental, key) {
				added.incidental = append(added.incidental, index)
			}
		}
		isListed[key] = true
	}
	slices.Reverse(added.attempts)
	slices.Reverse(added.awaited)
	slices.Reverse(added.incidental)
	return added
}

func countMatches(observations []observation, isMatch func(observation) bool) (count int) {
	for _, observed := range observations {
		if isMatch(observed) {
			count++
		}
	}
	return count
}
