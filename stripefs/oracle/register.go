package oracle

import (
	"encoding/binary"
	"slices"
	"strconv"
	"sync/atomic"

	"lakemoor.example/crashcut/sdk/task"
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
	return false, nil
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
	for len(candidates) > 0 {
		if isLive, err := j.isLive(r, candidates[0]); isLive || err != nil {
			return isLive, err
		}
		candidates = candidates[1:]
		if len(candidates) >= sequentialCandidateCount {
			return j.isExplainedByAny(r, candidates)
		}
	}
	return false, nil
}

// liveInterval is the cuts in which first has started and superseded is not met.
type liveInterval struct {
	first      *update
	superseded *condition
}

// listLiveIntervals returns the cuts in which a candidate is live. It merges the overlapping intervals of each rank.
func (h *history) listLiveIntervals(r *register, candidates []int) (intervals []liveInterval) {
	lastIndexes := map[int32]int{}
	for _, candidate := range candidates {
		current := r.updates[candidate]
		if current.isInitial() {
			intervals = append(intervals, liveInterval{current, r.getSuperseders(candidate)})
			continue
		}
		index, hasLast := lastIndexes[current.call.Rank]
		if hasLast && !intervals[index].superseded.isPossible() && h.order.HappensBefore(intervals[index].first.call.Begin, current.call.Begin) {
			continue
		}
		next := liveInterval{current, r.getSuperseders(candidate)}
		if hasLast && h.extendsInterval(intervals[index], next) {
			intervals[index].superseded = next.superseded
		} else {
			lastIndexes[current.call.Rank], intervals = len(intervals), append(intervals, next)
		}
	}
	return intervals
}

// extendsInterval reports whether next starts within last, and ends no earlier.
func (h *history) extendsInterval(last, next liveInterval) bool {
	hasOnlyEvents := func(c *condition) bool { return !c.isAlwaysMet && len(c.pairs) == 0 }
	return hasOnlyEvents(last.superseded) && hasOnlyEvents(next.superseded) &&
		h.order.HappensBefore(last.first.call.Begin, next.first.call.Begin) &&
		h.impliesEvents(last.superseded.events, []int32{next.first.call.Begin}) && h.impliesEvents(next.superseded.events, last.superseded.events)
}

// isExplainedByAny tests each interval in a query of its own.
func (j judge) isExplainedByAny(r *register, candidates []int) (bool, error) {
	key := []byte("oracle.dead/" + r.id + "/")
	for _, candidate := range candidates {
		key = binary.AppendUvarint(key, uint64(candidate))
	}
	h, copied := j.history, slices.Clone(candidates)
	areAllDead, err := j.context.Evaluate(string(key), func(context task.Context) (string, error) {
		intervals := h.listLiveIntervals(r, copied)
		areAllDead, err := context.HoldsForAll(string(key), len(intervals), func(context task.Context, index int) (bool, error) {
			inner := judge{history: h, context: context}
			if !inner.hasStarted(intervals[index].first) {
				return true, nil
			}
			return inner.isMet(intervals[index].superseded)
		})
		return strconv.FormatBool(areAllDead), err
	})
	return err == nil && areAllDead == "false", err
}
