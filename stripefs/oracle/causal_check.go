package oracle

import (
	"slices"
	"strconv"

	"lakemoor.example/crashcut/sdk/task"
)

func (h *history) buildCausalPhase() task.Phase {
	c := h.buildCausalHistory()
	racingObjects := slices.DeleteFunc(slices.Clone(h.objectList), func(target *object) bool { return !h.hasRacingRemoval(target) })
	run := func(context task.Context, _ string) error {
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
		if len(racingObjects) > 0 {
			context.ForEach(len(racingObjects), func(context task.Context, index int) error {
				return causalJudge{c, context}.checkRacingRemoval(racingObjects[index])
			})
		}
		return nil
	}
	return task.Phase{Name: causalPhase, Layer: task.Filesystem, SharesQueries: true, Keys: []string{""}, Run: run}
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
	isUnstarted := o.file != nil && !j.hasAnyStarted(earliest)
	if isUnstarted && o.requiresCandidate(j.context) {
		return &task.LimitError{Reason: reasonAmbiguousSurvivors, Source: o.file.source}
	}
	if isUnstarted && len(earliest) > 0 {
		return newFailure(damageForeignData, o.path, "data of calls that had started", j.describeUpdate(earliest[0]))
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
	if len(candidates) > 0 && candidates[0].prefix != nil {
		return j.holdsForAny(newCandidateKey("started", candidates), len(candidates), func(j causalJudge, index int) bool {
			return j.holdsForAllParts("began", candidates[index], 0, func(j causalJudge, part *update) bool { return j.hasAnyStarted([]*update{part}) })
		})
	}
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
	if j.hasLiveCandidate(o, candidates, largestSet) || j.isSmallestSetSufficient() {
		return nil
	}
	return &task.LimitError{Reason: reasonAmbiguousSurvivors, Source: j.getSource(candidates[len(candidates)-1].call)}
}

// durableSet names a bound on the durable calls. Either is a proof if it explains all observations.
type durableSet int

const (
	smallestSet durableSet = iota
	largestSet
)

func (j causalJudge) isDurableIn(set durableSet, u *update) bool {
	if set == largestSet {
		return j.mayBeDurable(u)
	}
	return u.isInitial() || j.mustBeDurable(u)
}

// survivesIn reports whether u has started, and all calls before it are in set.
func (j causalJudge) survivesIn(set durableSet, u *update) bool {
	if set == largestSet || u.isInitial() {
		return j.canAnySurvive([]*update{u}, initialUpdate)
	}
	if u.prefix != nil {
		return j.holdsForAllParts("smallest", u, 0, func(j causalJudge, part *update) bool { return j.survivesIn(set, part) })
	}
	return j.holdsForAll(newCausalKey("follows", u.callIndex), len(j.processes)+1, func(j causalJudge, process int) bool {
		if process == len(j.processes) {
			return j.context.HasExecutedAny(u.call.Begin)
		}
		count := j.countPredecessors(process, u)
		return count == 0 || j.mustBeDurable(j.processes[process][count-1].update)
	})
}

func (j causalJudge) isSmallestSetSufficient() bool {
	return j.holdsForAll(newCausalKey("smallest"), len(j.observations)+len(j.objectList), func(j causalJudge, index int) bool {
		if index >= len(j.observations) {
			return j.isRacingPathExplained(j.objectList[index-len(j.observations)], smallestSet)
		}
		candidates := j.observations[index].listCandidates(j.context)
		return len(candidates) < 2 || j.hasLiveCandidate(j.observations[index], candidates, smallestSet)
	})
}

// hasLiveCandidate reports whether a candidate survives in set, and no call in set supersedes it.
func (j causalJudge) hasLiveCandidate(o *observation, candidates []*update, set durableSet) bool {
	return j.holdsForAny(newCandidateKey("proof", candidates, o.index, int(set)), len(candidates), func(j causalJudge, index int) bool {
		candidate := candidates[index]
		key := newCandidateKey("live", candidates[index:index+1], o.index, int(set))
		return j.holdsForAll(key, len(o.superseders)+1, func(j causalJudge, index int) bool {
			if index == len(o.superseders) {
				return j.survivesIn(set, candidate)
			}
			u := o.superseders[index]
			return u.isInitial() || !o.supersedes(candidate, u) || o.isCompatible != nil && o.isCompatible(j.context, u) || !j.isDurableIn(set, u)
		})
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
	if j.isRacingPathExplained(target, largestSet) || j.isSmallestSetSufficient() {
		return nil
	}
	return &task.LimitError{Reason: reasonAmbiguousSurvivors, Source: target.source}
}

func (j causalJudge) isRacingPathExplained(target *object, set durableSet) bool {
	racing := j.listRacingPlacements(target)
	if len(racing) == 0 || target.removals.isAlwaysMet || (judge{history: j.history, context: j.context}).isReached(target) {
		return true
	}
	removals := j.listRemovals(target.removals.events)
	return !j.holdsForAny(newCausalKey("racing", target.index, int(set)), len(racing), func(j causalJudge, index int) bool {
		return j.isDurableIn(set, racing[index])
	}) || j.holdsForAny(newCausalKey("removed", target.index, int(set)), len(removals), func(j causalJudge, index int) bool {
		return j.survivesIn(set, removals[index])
	})
}

func (h *history) listRacingPlacements(target *object) []*update {
	return slices.DeleteFunc(slices.Clone(target.placements), func(placement *update) bool {
		return h.hasPathBefore(placement.destination.directory, placement, map[*object]bool{})
	})
}

// hasRacingRemoval reports whether a removal of target races with the rename that moves target to the removed name.
func (h *history) hasRacingRemoval(target *object) bool {
	return !target.removals.isAlwaysMet && slices.ContainsFunc(target.placements, func(placement *update) bool {
		isRacing := func(removal *update) bool { return !h.precedesUpdate(placement, removal) }
		return placement.source != nil && slices.ContainsFunc(h.listRemovals(h.findRemovals(placement).events), isRacing)
	})
}

// checkRacingRemoval completes observeAbsence: a removal explains the absence of target only if the placement at the
// removed name can survive too.
func (j causalJudge) checkRacingRemoval(target *object) error {
	// Other checks report an absence for which no removal can survive.
	if (judge{history: j.history, context: j.context}).isReached(target) || !j.canAnySurvive(j.listRemovals(target.removals.events), initialUpdate) {
		return nil
	}
	if j.holdsForAny(newCausalKey("placed-and-removed", target.index), len(target.placements), func(j causalJudge, index int) bool {
		placement := target.placements[index]
		return j.canAnySurvive(j.listRemovals(j.findRemovals(placement).events), initialUpdate) && j.survivesIn(largestSet, placement)
	}) || !j.holdsForAny(newCausalKey("durable-path", target.index), len(target.placements), func(j causalJudge, index int) bool {
		placement := target.placements[index]
		return j.hasPathBefore(placement.destination.directory, placement, map[*object]bool{}) && j.isDurableIn(smallestSet, placement)
	}) {
		return nil
	}
	j.context.SetSource(target.source)
	return newFailure(damageNameLost, target.path, "one of its names, because it had a durable one", "no such file or directory")
}
