package oracle

import (
	"slices"
	"strconv"

	"lakemoor.example/crashcut/sdk/task"
)

func (h *history) buildCausalPhase() task.Phase {
	c := h.buildCausalHistory()
	return task.Phase{Name: causalPhase, Layer: task.Filesystem, Keys: []string{""}, Run: func(context task.Context, _ string) error {
		// A call depends on later ones, so this order keeps the queries from nesting deeply.
		context.ForEach(len(c.calls), func(context task.Context, index int) error {
			return causalJudge{c, context}.checkCall(c.calls[len(c.calls)-1-index])
		})
		context.ForEach(len(c.observations), func(context task.Context, index int) error {
			return causalJudge{c, context}.checkObservation(c.observations[index])
		})
		if c.hasRacingPath {
			context.ForEach(len(c.objectList)-1, func(context task.Context, index int) error {
				return causalJudge{c, context}.checkRacingPath(c.objectList[index+1])
			})
		}
		return nil
	}}
}

// checkCall requires that a call which must be durable is intact.
func (j causalJudge) checkCall(call *causalCall) error {
	j.context.SetSource(j.getSource(call.call))
	for index, group := range call.groups {
		if j.isGroupIntact(call, index, true) {
			continue
		}
		if !j.mustBeDurable(call.update) {
			return nil
		}
		if j.isGroupIntact(call, index, false) {
			return newFailure(damageEarlierCallLost, group[0].path, "the calls before the one that undid "+j.describeUpdate(call.update),
				"its effect without them")
		}
		return newFailure(group[0].damage, group[0].path, j.describeUpdate(call.update)+" or a later change", "the state before that call")
	}
	return nil
}

// checkObservation requires that a candidate can survive. checkCall has done so for a single earliest one.
func (j causalJudge) checkObservation(o *observation) error {
	candidates := o.listCandidates(j.context)
	earliest := j.keepEarliestCandidates(candidates)
	if o.file != nil && !j.hasAnyStarted(earliest) {
		// contractPhase accepts single bytes of several calls, which have no observation.
		if _, hasName := findHandle(j.context, o.file); hasName {
			return &task.LimitError{Reason: reasonAmbiguousSurvivors, Source: o.file.source}
		}
		return nil
	}
	if len(earliest) > 1 && !j.canAnySurvive(earliest, initialUpdate) {
		expected := "the calls before " + j.describeUpdate(earliest[0]) + ", or those before another call with that effect"
		return newFailure(damageEarlierCallLost, o.path, expected, "that effect without them")
	}
	if j.isSequential || len(candidates) < 2 {
		return nil
	}
	return j.checkProof(o, candidates)
}

func (j causalJudge) hasAnyStarted(candidates []*update) bool {
	var begins []int32
	for _, u := range candidates {
		if u.isInitial() {
			return true
		}
		begins = append(begins, u.call.Begin)
	}
	return len(begins) > 0 && j.context.HasExecutedAny(begins...)
}

// listPartialSupersessions returns the candidates that each update of another value supersedes, unless those are none or all.
func (o *observation) listPartialSupersessions(candidates []*update) (sets [][]*update) {
	isCandidate := map[*update]bool{}
	for _, u := range candidates {
		isCandidate[u] = true
	}
	for _, u := range o.superseders {
		if len(candidates) < 2 || u.isInitial() || isCandidate[u] {
			continue
		}
		set := slices.DeleteFunc(slices.Clone(candidates), func(candidate *update) bool { return !o.supersedes(candidate, u) })
		if len(set) > 0 && len(set) < len(candidates) {
			sets = append(sets, set)
		}
	}
	return sets
}

// areNested reports whether each of two sets is a subset of the other, or contains it. The sets are sublists of one list.
func areNested(sets [][]*update) bool {
	slices.SortFunc(sets, func(a, b []*update) int { return len(a) - len(b) })
	for index := 1; index < len(sets); index++ {
		rest := sets[index-1]
		for _, u := range sets[index] {
			if len(rest) > 0 && rest[0] == u {
				rest = rest[1:]
			}
		}
		if len(rest) > 0 {
			return false
		}
	}
	return true
}

// checkProof requires a candidate that no call before a possible survivor supersedes. That follows from the other checks
// if the choice of a candidate does not matter, or if it matters only here and one choice is the best.
func (j causalJudge) checkProof(o *observation, candidates []*update) error {
	sets := o.listPartialSupersessions(candidates)
	hasNoChoice := func(j causalJudge, index int) bool {
		other := j.observations[index]
		result, _ := j.context.Evaluate(newCausalKey("choice", index), func(context task.Context) (string, error) {
			return strconv.FormatBool(len(other.listPartialSupersessions(other.listCandidates(context))) > 0), nil
		})
		return result == "false"
	}
	if len(sets) == 0 || !j.hasRacingPath && areNested(sets) && j.holdsInRange("choices", 0, o.index, hasNoChoice) &&
		j.holdsInRange("choices", o.index+1, len(j.observations), hasNoChoice) {
		return nil
	}
	numbers := []int{o.index}
	for _, u := range candidates {
		numbers = append(numbers, u.callIndex)
	}
	if j.holdsForAny(newCausalKey("proof", numbers...), len(candidates), func(j causalJudge, index int) bool {
		return j.isLiveInLargestSet(o, candidates[index])
	}) {
		return nil
	}
	return &task.LimitError{Reason: reasonAmbiguousSurvivors, Source: j.getSource(selectLast(candidates).call)}
}

func (j causalJudge) isLiveInLargestSet(o *observation, candidate *update) bool {
	// Each process's first superseder may be durable whenever a later one may.
	firsts := make([]*update, len(j.processes))
	for _, u := range o.superseders {
		if call := j.byIndex[u.callIndex]; call != nil {
			if first := &firsts[call.process]; (*first == nil || u.callIndex < (*first).callIndex) && o.supersedes(candidate, u) {
				*first = u
			}
		}
	}
	return j.holdsForAll(newCausalKey("live", o.index, candidate.callIndex), len(firsts)+1, func(j causalJudge, index int) bool {
		if index == len(firsts) {
			return j.canAnySurvive([]*update{candidate}, initialUpdate)
		}
		return firsts[index] == nil || !j.mayBeDurable(firsts[index])
	})
}

// mayBeDurable reports whether u is synced, or happens before a call that can survive.
func (j causalJudge) mayBeDurable(u *update) bool {
	return u.isInitial() || j.holdsForAny(newCausalKey("may", u.callIndex), len(j.processes)+1, func(j causalJudge, process int) bool {
		if process == len(j.processes) {
			return j.isSynced(u)
		}
		later := j.processes[process][j.findSuccessor(process, u):]
		return len(later) > 0 && j.canAnySurvive([]*update{later[0].update}, initialUpdate)
	})
}

// checkRacingPath covers an object whose placement races with those of its directory, so that no single call makes its path
// durable. Its absence is proved legal if no such placement may be durable, or if a removal can survive.
func (j causalJudge) checkRacingPath(target *object) error {
	racing := j.listRacingPlacements(target)
	if len(racing) == 0 || target.removals.isAlwaysMet || (judge{history: j.history, context: j.context}).isReached(target) {
		return nil
	}
	mayBeDurable := func(j causalJudge, index int) bool { return j.mayBeDurable(racing[index]) }
	if !j.holdsForAny(newCausalKey("racing", target.index), len(racing), mayBeDurable) || j.canAnySurvive(j.listRemovals(target), initialUpdate) {
		return nil
	}
	return &task.LimitError{Reason: reasonAmbiguousSurvivors, Source: target.source}
}

func (h *history) listRacingPlacements(target *object) []*update {
	return slices.DeleteFunc(slices.Clone(target.placements), func(placement *update) bool {
		return h.hasPathBefore(placement.destination.directory, placement, map[*object]bool{})
	})
}
