package oracle

import (
	"math"
	"slices"
	"sort"
	"strconv"

	"lakemoor.example/crashcut/sdk/task"
)

// The causal contract holds if some set of surviving calls explains all observations, where the calls before a survivor are
// durable. The sets that do are closed under union, except in some races, so the largest one decides:
//
//   - A call is intact if each observation that it can supersede keeps a candidate that can survive.
//   - A call can survive if it has started and all calls before it are intact.
//
// Each such predicate is a cached query over others, so the formulas are shared and no task searches over sets. One pass
// from the last call to the first reaches the fixed point unless calls race. Then checkProof tests the set, and a crash
// with neither a contradiction nor a proof is unexplorable. See journal/cliffs.md.

// causalPhase has one task.
const causalPhase = "oracle-causal"

// reasonAmbiguousSurvivors is the task.LimitError.Reason of a crash with neither a contradiction nor a proof.
const reasonAmbiguousSurvivors = "the recovered files do not determine which calls survived"

// damageEarlierCallLost is the damage of a value that only calls after a lost one explain.
const damageEarlierCallLost = "earlier call lost"

// causalCall is a traced call that has updates.
type causalCall struct {
	*update
	process int
	// groups holds what the call can supersede, with one damage and path per group.
	groups [][]supersession
	// observations holds those in which the call can be a candidate.
	observations []*observation
}

// supersession is an update that can supersede candidates of an observation.
type supersession struct {
	*observation
	update *update
}

// causalHistory is immutable.
type causalHistory struct {
	*history
	observations []*observation
	// calls is in the order in which the calls began, and processes holds the calls of each process that has any.
	calls     []*causalCall
	processes [][]*causalCall
	// byIndex is keyed by update.callIndex.
	byIndex map[int]*causalCall
	// isSequential means that each call happens before the next, and hasRacingPath that checkRacingPath is needed.
	isSequential, hasRacingPath bool
}

func (h *history) buildCausalHistory() *causalHistory {
	c := &causalHistory{history: h, observations: h.listObservations(), byIndex: map[int]*causalCall{}, isSequential: true}
	processIndexes := map[int32]int{}
	for _, u := range h.tracedUpdates {
		if c.byIndex[u.callIndex] != nil {
			continue
		}
		process := h.trace.Events[u.call.End].Process
		if _, exists := processIndexes[process]; !exists {
			processIndexes[process], c.processes = len(c.processes), append(c.processes, nil)
		}
		added := &causalCall{update: u, process: processIndexes[process]}
		c.isSequential = c.isSequential && (len(c.calls) == 0 || c.returnsBefore(c.calls[len(c.calls)-1].update, u))
		c.calls, c.processes[added.process], c.byIndex[u.callIndex] = append(c.calls, added), append(c.processes[added.process], added), added
	}
	c.hasRacingPath = slices.ContainsFunc(h.objectList, func(target *object) bool { return len(h.listRacingPlacements(target)) > 0 })
	for _, o := range c.observations {
		for _, u := range o.superseders {
			if call := c.byIndex[u.callIndex]; call != nil {
				call.addSupersession(supersession{o, u})
			}
		}
		for _, u := range o.updates {
			if call := c.byIndex[u.callIndex]; call != nil {
				call.observations = append(call.observations, o)
			}
		}
	}
	return c
}

func (c *causalCall) addSupersession(s supersession) {
	index := slices.IndexFunc(c.groups, func(group []supersession) bool { return group[0].damage == s.damage && group[0].path == s.path })
	if index < 0 {
		index, c.groups = len(c.groups), append(c.groups, nil)
	}
	c.groups[index] = append(c.groups[index], s)
}

func (h *history) returnsBefore(first, second *update) bool {
	return h.order.HappensBefore(first.call.End, second.call.Begin)
}

// countPredecessors returns the number of calls of a process that happen before u.
func (c *causalHistory) countPredecessors(process int, u *update) int {
	calls := c.processes[process]
	return sort.Search(len(calls), func(index int) bool { return !c.returnsBefore(calls[index].update, u) })
}

// findSuccessor returns the index of the first call of a process that u happens before.
func (c *causalHistory) findSuccessor(process int, u *update) int {
	calls := c.processes[process]
	return sort.Search(len(calls), func(index int) bool { return c.returnsBefore(u, calls[index].update) })
}

// keepEarliestCandidates returns the candidates that begin after no other. A later one can survive only if one of them can.
func (c *causalHistory) keepEarliestCandidates(candidates []*update) (earliest []*update) {
	for _, u := range candidates {
		isEarlier := func(other *update) bool {
			if u.prefix != nil {
				return other.prefix.required.isSubsetOf(u.prefix.required)
			}
			return other.isInitial() || c.order.HappensBefore(other.call.Begin, u.call.Begin)
		}
		if !slices.ContainsFunc(earliest, isEarlier) {
			earliest = append(earliest, u)
		}
	}
	return earliest
}

// causalJudge evaluates predicates in one run of one query. They return no errors, and a limit is a panic.
type causalJudge struct {
	*causalHistory
	context task.Context
}

func (j causalJudge) holdsForAll(key string, count int, predicate func(causalJudge, int) bool) bool {
	if count <= 1 {
		return count <= 0 || predicate(j, 0)
	}
	holds, _ := j.context.HoldsForAll(key, count, func(context task.Context, index int) (bool, error) {
		return predicate(causalJudge{j.causalHistory, context}, index), nil
	})
	return holds
}

func (j causalJudge) holdsForAny(key string, count int, predicate func(causalJudge, int) bool) bool {
	return !j.holdsForAll(key, count, func(j causalJudge, index int) bool { return !predicate(j, index) })
}

// holdsInRange is holdsForAll from start to below end. All ranges under one name share aligned blocks, as in a segment tree.
func (j causalJudge) holdsInRange(name string, start, end int, predicate func(causalJudge, int) bool) bool {
	if end-start <= 1 {
		return end <= start || predicate(j, start)
	}
	bounds := []int{start}
	for position := start; position < end; bounds = append(bounds, position) {
		length := 1
		for position%(2*length) == 0 && position+2*length <= end && 2*length < end-start {
			length *= 2
		}
		position += length
	}
	return j.holdsForAll(newCausalKey(name, start, end), len(bounds)-1, func(j causalJudge, index int) bool {
		return j.holdsInRange(name, bounds[index], bounds[index+1], predicate)
	})
}

func newCausalKey(name string, numbers ...int) string {
	key := append(append(make([]byte, 0, 64), "oracle.causal/"...), name...)
	for _, number := range numbers {
		key = strconv.AppendInt(append(key, ','), int64(number), 10)
	}
	return string(key)
}

func newCandidateKey(name string, candidates []*update, numbers ...int) string {
	key := []byte(newCausalKey(name, numbers...))
	for _, u := range candidates {
		key = append(key, ';')
		for _, part := range u.listParts() {
			key = strconv.AppendInt(append(key, ','), int64(part.callIndex), 10)
		}
		if u.prefix != nil {
			key = append(append(key, '/'), u.prefix.key...)
		}
	}
	return string(key)
}

// maxEnumeratedUpdateCount is the number of updates up to which each predicate branches on all values of an observation.
const maxEnumeratedUpdateCount = 8

// isCandidateAtLeast reports whether selectIndex returns at least callIndex for the candidates, or there is none. All
// calls share one exploration of the values.
func (j causalJudge) isCandidateAtLeast(name string, o *observation, callIndex int, selectIndex func([]*update) int) bool {
	isAtLeast, _ := j.context.IsAtLeast(newCausalKey(name, o.index), func(context task.Context) (int64, error) {
		if candidates := o.listCandidates(context); len(candidates) > 0 {
			return int64(selectIndex(candidates)), nil
		}
		return math.MaxInt64, nil
	}, int64(callIndex))
	return isAtLeast
}

func selectFirst(candidates []*update) int     { return candidates[0].callIndex }
func selectLast(candidates []*update) int      { return candidates[len(candidates)-1].callIndex }
func selectFirstPart(candidates []*update) int { return candidates[0].listParts()[0].callIndex }

// keepsCandidate reports whether an observation has a started candidate that the update does not supersede. If isExact, that
// candidate must be able to survive.
func (j causalJudge) keepsCandidate(s supersession, isExact bool) bool {
	u := s.update
	if s.isCompatible != nil && s.isCompatible(j.context, u) {
		return true
	}
	switch {
	case s.isSelective || len(s.updates) <= maxEnumeratedUpdateCount:
	case s.sector != nil:
		if j.isCandidateAtLeast("excluded", s.observation, u.callIndex+1, s.sector.findFirstExcluded) {
			return true
		}
		if !j.isCandidateAtLeast("allowed", s.observation, u.callIndex, s.sector.findLastAllowed) {
			return false
		}
	default:
		// A name update also supersedes what precedes the creation of its object.
		end := u.callIndex
		if u.object != nil {
			end = max(end, u.object.getCreation().callIndex)
		}
		if j.isCandidateAtLeast("first", s.observation, end, selectFirst) {
			return true
		}
		if !j.isCandidateAtLeast("last", s.observation, j.findFirstConcurrent(u), selectLast) {
			return false
		}
	}
	candidates := s.listCandidates(j.context)
	remaining := slices.DeleteFunc(slices.Clone(candidates), func(candidate *update) bool { return s.supersedes(candidate, u) })
	// checkObservation requires that one of all candidates can survive.
	if len(remaining) == len(candidates) || slices.Contains(remaining, u) {
		return true
	}
	if remaining = j.keepEarliestCandidates(remaining); !isExact {
		return j.hasAnyStarted(remaining)
	}
	return j.canAnySurvive(remaining, u)
}

// findFirstConcurrent returns the callIndex of the first call that does not happen before u.
func (c *causalHistory) findFirstConcurrent(u *update) int {
	first := u.callIndex
	for process, calls := range c.processes {
		if count := c.countPredecessors(process, u); count < len(calls) {
			first = min(first, calls[count].callIndex)
		}
	}
	return first
}

func (j causalJudge) isGroupIntact(call *causalCall, group int, isExact bool) bool {
	key := newCausalKey("group-"+strconv.FormatBool(isExact), call.callIndex, group)
	holds, _ := j.context.HoldsForAll(key, len(call.groups[group]), func(context task.Context, index int) (bool, error) {
		return causalJudge{j.causalHistory, context}.keepsCandidate(call.groups[group][index], isExact), nil
	})
	return holds
}

// areIntact reports whether the calls of a process from start to below end are.
func (j causalJudge) areIntact(process, start, end int, isExact bool) bool {
	name := "intact-" + strconv.FormatBool(isExact) + strconv.Itoa(process)
	return j.holdsInRange(name, start, end, func(j causalJudge, index int) bool {
		call := j.processes[process][index]
		return j.holdsForAll(newCausalKey(name, index), len(call.groups), func(j causalJudge, group int) bool {
			return j.isGroupIntact(call, group, isExact)
		})
	})
}

// canAnySurvive reports whether one of the candidates can survive, given that durable is. It does not ask whether a call
// that began before durable is exactly intact, because that can depend on durable.
func (j causalJudge) canAnySurvive(candidates []*update, durable *update) bool {
	return j.holdsForAny(newCandidateKey("any", candidates, durable.callIndex), len(candidates), func(j causalJudge, index int) bool {
		u := candidates[index]
		if u.prefix != nil {
			return j.holdsForAllParts("parts", u, durable.callIndex, func(j causalJudge, part *update) bool {
				return j.canAnySurvive([]*update{part}, durable)
			})
		}
		key := newCausalKey("survives", durable.callIndex, u.callIndex)
		return u.isInitial() || j.holdsForAll(key, 2*len(j.processes)+1, func(j causalJudge, index int) bool {
			process, isExact := index/2, index%2 == 1
			if process == len(j.processes) {
				return j.context.HasExecutedAny(u.call.Begin)
			}
			calls, end := j.processes[process], j.countPredecessors(process, u)
			middle := sort.Search(end, func(index int) bool { return calls[index].callIndex > durable.callIndex })
			if isExact {
				return j.areIntact(process, middle, end, true)
			}
			return middle == 0 || calls[middle-1].callIndex == durable.callIndex ||
				j.areIntact(process, j.countPredecessors(process, durable), middle, false)
		})
	})
}

// holdsForAllParts is holdsForAll on the parts of u. name and number identify predicate.
func (j causalJudge) holdsForAllParts(name string, u *update, number int, predicate func(causalJudge, *update) bool) bool {
	parts := u.listParts()
	return j.holdsForAll(newCandidateKey(name, parts, number), len(parts), func(j causalJudge, index int) bool { return predicate(j, parts[index]) })
}

func (j causalJudge) isSynced(u *update) bool {
	isMet, _ := judge{history: j.history, context: j.context}.isMet(&u.durability)
	return isMet
}

// isEvident reports whether the calls before call are durable because it is synced, or in the only earliest candidate of an observation.
func (j causalJudge) isEvident(call *causalCall) bool {
	return j.holdsForAny(newCausalKey("evident", call.callIndex), len(call.observations)+1, func(j causalJudge, index int) bool {
		if index == len(call.observations) {
			return j.isSynced(call.update)
		}
		o := call.observations[index]
		if len(o.updates) > maxEnumeratedUpdateCount &&
			(!j.isCandidateAtLeast("first", o, call.callIndex, selectFirst) || j.isCandidateAtLeast("part", o, call.callIndex+1, selectFirstPart)) {
			return false
		}
		earliest := j.keepEarliestCandidates(o.listCandidates(j.context))
		isCall := func(u *update) bool { return u.callIndex == call.callIndex }
		return len(earliest) == 1 && slices.ContainsFunc(earliest[0].listParts(), isCall) && j.context.HasExecutedAny(call.call.Begin)
	})
}

// mustBeDurable reports whether u is synced, or happens before an evident call.
func (j causalJudge) mustBeDurable(u *update) bool {
	return j.holdsForAny(newCausalKey("must", u.callIndex), len(j.processes)+1, func(j causalJudge, process int) bool {
		if process == len(j.processes) {
			return j.isSynced(u)
		}
		calls := j.processes[process]
		return !j.holdsInRange("hidden"+strconv.Itoa(process), j.findSuccessor(process, u), len(calls), func(j causalJudge, index int) bool {
			return !j.isEvident(calls[index])
		})
	})
}
