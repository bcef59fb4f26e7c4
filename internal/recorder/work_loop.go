package recorder

import "slices"

// A work loop is a loop or a recursion that tests a result in each iteration, but does not wait for it. With the missing result
// it looks like a poll without break, so only an execution with that result tells them apart.

// isWorkLoop reports whether the loop of candidate goes on in a probe in which the other ranks precede it, and in which t has not
// its error. Before a fail, it must make changes in several iterations, since a poll may set a flag and keep reading. No flag
// guards a refused call, so there it suffices that the loop retries all of its attempts.
func (t *tracedRank) isWorkLoop(candidate *timeout, runProbe probeFunction) (bool, error) {
	isRefusedCall, _ := t.classifyError()
	isRepetition := candidate.isRepetition && candidate.loop != nil
	if !isRepetition && (!isRefusedCall || candidate.recursionDepth == 0) {
		return false, nil
	}
	probed, err := runProbe(t.observations[candidate.start].steps[0], newDelayRestriction(t.index))
	if err != nil {
		return false, err
	}
	delayed := probed.ranks[t.index]
	if delayed.getErrorSite() == t.getErrorSite() {
		return false, nil
	}
	var repeated *Loop
	if isRepetition {
		index := slices.IndexFunc(delayed.repetitions, func(other *Loop) bool {
			return other.id == candidate.loop.id && other.firstStepCount == candidate.loop.firstStepCount
		})
		if index < 0 {
			return false, nil
		}
		if repeated = delayed.repetitions[index]; repeated.changingCount > candidate.loop.changingCount+1 {
			return true, nil
		}
	}
	later := delayed.observations[min(candidate.start, len(delayed.observations)):]
	return isRefusedCall && retriesAfterNewResult(t.observations[candidate.lastStart:candidate.end], later, repeated), nil
}

// retriesAfterNewResult reports whether observations, which begin with those of loop, retry each of attempts, although one has
// another result at once. loop is nil for a recursion.
func retriesAfterNewResult(attempts, observations []observation, loop *Loop) (hasNewResult bool) {
	for _, attempt := range attempts {
		hasKey := func(observed observation) bool { return observed.observationKey == attempt.observationKey }
		index := slices.IndexFunc(observations, hasKey)
		if index < 0 {
			return false
		}
		first, rest := observations[index], observations[index+1:]
		if loop != nil {
			if !loop.isRetried[attempt.observationKey] {
				return false
			}
		} else if next := slices.IndexFunc(rest, hasKey); next < 0 || rest[next].recursion.depth <= first.recursion.depth {
			return false
		}
		hasNewResult = hasNewResult || first.resultHash != attempt.resultHash
	}
	return hasNewResult
}
