package oracle

import (
	"encoding/binary"
	"strconv"
	"sync/atomic"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// register is one value that updates overwrite: a range of bytes, a bound on a size or a directory
// entry. An update is live in a crash if its call started and no durable update supersedes it. A
// recovered value is legal if and only if a live update explains it.
type register struct {
	// id is unique among the registers of a history.
	id string
	// updates is in the order in which the calls began, initialUpdate first.
	updates         []*update
	findSuperseders func(index int) condition
	// superseders memoizes findSuperseders.
	superseders []atomic.Pointer[condition]
}

func (h *history) newRegister(updates []*update, findSuperseders func(index int) condition) register {
	h.registerCount++
	return register{
		id:              strconv.Itoa(h.registerCount),
		updates:         updates,
		findSuperseders: findSuperseders,
		superseders:     make([]atomic.Pointer[condition], len(updates)),
	}
}

// getSuperseders returns the condition under which updates[index] is superseded.
func (r *register) getSuperseders(index int) *condition {
	if r.superseders == nil {
		found := r.findSuperseders(index)
		return &found
	}
	if memoized := r.superseders[index].Load(); memoized != nil {
		return memoized
	}
	found := r.findSuperseders(index)
	r.superseders[index].Store(&found)
	return &found
}

// appendCandidates appends the indexes of the updates for which isCandidate is true.
func (r *register) appendCandidates(candidates []int, isCandidate func(*update) bool) []int {
	for index, current := range r.updates {
		if isCandidate(current) {
			candidates = append(candidates, index)
		}
	}
	return candidates
}

// judge evaluates conditions in one run of one task.
type judge struct {
	*history
	context task.Context
	// isCollecting selects one round of the causal contract, which derives survivors from the values
	// that it observes and reads only the table of the previous round.
	isCollecting bool
	round        int
	// decided, if not nil, replaces the survivor table.
	decided *decidedUpdates
}

// isMet evaluates a condition.
func (j judge) isMet(c *condition) (bool, error) {
	if c.isAlwaysMet || len(c.events) > 0 && j.context.HasExecutedAny(c.events...) {
		return true, nil
	}
	for _, pair := range c.pairs {
		if j.context.HasExecutedAny(pair[0]...) && j.context.HasExecutedAny(pair[1]...) {
			return true, nil
		}
	}
	return j.precedesSurvivor(c.callEnds)
}

func (j judge) hasStarted(u *update) bool {
	return u.isInitial() || j.context.HasExecutedAny(u.call.Begin)
}

func (j judge) isLive(r *register, index int) (bool, error) {
	isSuperseded, err := j.isMet(r.getSuperseders(index))
	return err == nil && !isSuperseded && j.hasStarted(r.updates[index]), err
}

// sequentialCandidateCount is the number of candidates that isExplained tests in the calling run.
// Each can be dead for two reasons, so a longer sequence would multiply the runs.
const sequentialCandidateCount = 3

// isExplained reports whether one of the candidates, which index r.updates, is live. The most
// likely candidate should be the first, and the others must be in ascending order.
func (j judge) isExplained(r *register, candidates []int) (bool, error) {
	if j.round > 0 {
		return j.refineSurvivors(r, candidates)
	}
	if j.isCollecting {
		return j.collectSurvivors(r, candidates)
	}
	for len(candidates) > 0 {
		if isLive, err := j.isLive(r, candidates[0]); isLive || err != nil {
			return isLive, err
		}
		candidates = candidates[1:]
		if len(candidates) >= sequentialCandidateCount {
			return j.isExplainedByAnyRank(r, candidates)
		}
	}
	return false, nil
}

// isExplainedByAnyRank tests each rank's candidates in a query of its own.
func (j judge) isExplainedByAnyRank(r *register, candidates []int) (bool, error) {
	key := []byte("oracle.dead/" + r.id + "/")
	if j.decided != nil {
		key = append(key, j.decided.key...)
	}
	var groups [][]int
	groupIndexes := map[int32]int{}
	for _, candidate := range candidates {
		key = binary.AppendUvarint(key, uint64(candidate))
		rank := int32(trace.None)
		if current := r.updates[candidate]; !current.isInitial() {
			rank = current.call.Rank
		}
		groupIndex, isKnown := groupIndexes[rank]
		if !isKnown {
			groupIndex = len(groups)
			groupIndexes[rank] = groupIndex
			groups = append(groups, nil)
		}
		groups[groupIndex] = append(groups[groupIndex], candidate)
	}
	areAllDead, err := j.context.HoldsForAll(string(key), len(groups), func(context task.Context, groupIndex int) (bool, error) {
		inner := judge{history: j.history, context: context, decided: j.decided}
		for _, candidate := range groups[groupIndex] {
			if !inner.hasStarted(r.updates[candidate]) {
				break
			}
			if isSuperseded, err := inner.isMet(r.getSuperseders(candidate)); !isSuperseded || err != nil {
				return false, err
			}
		}
		return true, nil
	})
	return err == nil && !areAllDead, err
}
