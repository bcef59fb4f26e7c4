package oracle

import (
	"errors"
	"slices"
	"sort"
	"strconv"

	"lakemoor.example/crashcut/sdk/task"
)

// The causal contract holds if some set of surviving calls explains all recovered values. Each
// inference round computes a lower bound on that set, and treats the calls before the previous round's
// survivors as durable. contractPhase fails a value that the last bound contradicts. The verification
// round requires an explanation of each value that makes no further call durable, which proves that the
// set exists. A crash with neither a contradiction nor a proof is unexplorable. See journal/oracle.md.

const (
	// inferenceRoundCount trades unexplorable crashes for solver time; journal/oracle.md compares 2 and 3.
	inferenceRoundCount = 2
	verificationRound   = inferenceRoundCount
)

// reasonAmbiguousSurvivors is the task.LimitError.Reason of the verification round.
const reasonAmbiguousSurvivors = "the recovered files do not determine which calls survived"

// getSurvivorPhase returns the name of a round's phase.
func getSurvivorPhase(round int) string { return "oracle-survivors-" + strconv.Itoa(round) }

// getSurvivorTable returns the table that an inference round fills. It maps a process to one more than
// the End event of its last update that happens before a call that survived the crash.
func getSurvivorTable(round int) string { return "oracle.survivors." + strconv.Itoa(round) }

// buildSurvivorPhases returns the phases of all rounds. The walk spawns their other tasks.
func (h *history) buildSurvivorPhases(vacancyKeys, existenceKeys []string) []task.Phase {
	var durableKeys, boundKeys []string
	for index := range h.tracedUpdates {
		durableKeys = append(durableKeys, encodeKey(durableTask, "", int64(index)))
	}
	for process, updates := range h.updatesByProcess {
		if len(updates) > 0 {
			boundKeys = append(boundKeys, encodeKey(boundTask, "", int64(process)))
		}
	}
	var phases []task.Phase
	for round := range verificationRound + 1 {
		keys := slices.Concat(vacancyKeys, existenceKeys, boundKeys)
		switch round {
		case 0:
			keys = slices.Concat(vacancyKeys, durableKeys)
		case verificationRound:
			keys = slices.Concat(vacancyKeys, existenceKeys)
		}
		phases = append(phases, task.Phase{Name: getSurvivorPhase(round), Layer: task.Filesystem, Keys: keys, Run: func(context task.Context, key string) error {
			err := judge{history: h, context: context, isCollecting: true, round: round}.runTask(decodeKey(key))
			if _, isFailure := errors.AsType[*task.Failure](err); isFailure && round > 0 {
				return nil // contractPhase reports it, under a bound that is at least as large.
			}
			return err
		}})
	}
	return phases
}

// precedesSurvivor reports whether a call that ends at one of callEnds happens before a survivor.
func (j judge) precedesSurvivor(callEnds []int32) (bool, error) {
	round := inferenceRoundCount - 1
	if j.isCollecting {
		round = j.round - 1
	}
	if round < 0 {
		return false, nil
	}
	for _, event := range callEnds {
		if j.decided != nil {
			if slices.Contains(j.decided.callEnds, event) {
				return true, nil
			}
			continue
		}
		table, process := getSurvivorTable(round), strconv.Itoa(int(j.trace.Events[event].Process))
		getBound := func(context task.Context) (int64, error) { return context.GetMaximum(table, process), nil }
		if isCovered, err := j.context.IsAtLeast(table+"/"+process, getBound, int64(event)+1); isCovered || err != nil {
			return isCovered, err
		}
	}
	return false, nil
}

// copyBound starts the bound of a process at that of the previous round.
func (j judge) copyBound(process int64) {
	key := strconv.FormatInt(process, 10)
	if bound := j.context.GetMaximum(getSurvivorTable(j.round-1), key); bound > 0 {
		j.context.RaiseMaximum(getSurvivorTable(j.round), key, bound)
	}
}

// hasAlternatives reports whether more than one of the candidates can be live. Otherwise round 0 has
// recorded all that the value implies.
func (r *register) hasAlternatives(candidates []int) bool {
	count := 0
	for _, candidate := range candidates {
		if !r.getSuperseders(candidate).isAlwaysMet {
			count++
		}
	}
	return count > 1
}

// collectSurvivors is isExplained for the rounds of the causal contract: one of the live candidates survived.
func (j judge) collectSurvivors(r *register, candidates []int) (bool, error) {
	survivors, err := j.findEarliestLive(r, candidates)
	if len(survivors) == 0 || err != nil {
		return false, err
	}
	var begins []int32
	for _, survivor := range survivors {
		if r.updates[survivor].isInitial() {
			return true, nil
		}
		begins = append(begins, r.updates[survivor].call.Begin)
	}
	return true, j.requireSurvivor(begins...)
}

// refineSurvivors is collectSurvivors for the rounds after the first. If the only survivor of the previous
// round is still live, the calls before it are durable already. Recording and verifying them again would
// not change the verdict, but the solver would have to prove that.
func (j judge) refineSurvivors(r *register, candidates []int) (bool, error) {
	if !r.hasAlternatives(candidates) {
		return true, nil
	}
	survivors, err := j.getPreviousRound().findEarliestLive(r, candidates)
	if len(survivors) == 0 || err != nil {
		return false, err
	}
	if len(survivors) == 1 {
		if isLive, err := j.isLive(r, survivors[0]); isLive || err != nil {
			return isLive, err
		}
	}
	return j.collectSurvivors(r, candidates)
}

// findEarliestLive returns the live candidates that begin after no other live one.
func (j judge) findEarliestLive(r *register, candidates []int) ([]int, error) {
	isEarlier := func(first, second int) bool {
		return !r.updates[second].isInitial() && j.order.HappensBefore(r.updates[first].call.Begin, r.updates[second].call.Begin)
	}
	var earliest []int
	for index, candidate := range candidates {
		if j.round < verificationRound && index == len(candidates)-1 && len(earliest) == 0 {
			// The only remaining explanation survived. contractPhase tests it against the bound, and
			// without that test here the next bound stays monotone in this one.
			j.round = 0
		}
		if slices.ContainsFunc(earliest, func(other int) bool { return isEarlier(other, candidate) }) {
			continue
		}
		isLive, err := j.isLive(r, candidate)
		switch {
		case err != nil:
			return nil, err
		case isLive && r.updates[candidate].isInitial():
			return []int{candidate}, nil
		case isLive:
			earliest = append(slices.DeleteFunc(earliest, func(other int) bool { return isEarlier(candidate, other) }), candidate)
		}
	}
	return earliest, nil
}

// collectRemovals is checkExistence for the rounds after the first: if target had a durable path and
// has no name, one of the calls that can remove it survived.
func (j judge) collectRemovals(target *object) error {
	if len(target.removals.events) == 0 || j.isReached(target) {
		return nil
	}
	started := slices.DeleteFunc(slices.Clone(target.removals.events), func(begin int32) bool { return !j.context.HasExecutedAny(begin) })
	if len(started) == 0 {
		return nil
	}
	if j.round > 1 && len(started) == 1 {
		// As in refineSurvivors, do not repeat what an earlier round has recorded.
		if isRecorded, err := j.getPreviousRound().hasDurablePath(target, map[*object]bool{}); isRecorded || err != nil {
			return err
		}
	}
	if isDurable, err := j.hasDurablePath(target, map[*object]bool{}); !isDurable || err != nil {
		return err
	}
	return j.requireSurvivor(started...)
}

// collectDurableUpdate records that u survived if a sync covers it, whether or not a value shows it.
func (j judge) collectDurableUpdate(u *update) error {
	if isDurable, err := j.isMet(&u.durability); !isDurable || err != nil {
		return err
	}
	return j.requireSurvivor(u.call.Begin)
}

// requireSurvivor handles the fact that one of the calls with these Begin events survived. An inference
// round records the calls before all of them. The verification round returns a *task.LimitError unless
// the calls before one of them are durable already.
func (j judge) requireSurvivor(begins ...int32) error {
	if j.round < verificationRound {
		for process := range j.updatesByProcess {
			if last := j.findLastPredecessor(process, begins...); last != nil {
				j.context.RaiseMaximum(getSurvivorTable(j.round), strconv.Itoa(process), int64(last.call.End)+1)
			}
		}
		return nil
	}
	for _, begin := range begins {
		if isDurable, err := j.hasDurablePredecessors(begin); isDurable || err != nil {
			return err
		}
	}
	return &task.LimitError{Reason: reasonAmbiguousSurvivors, Source: j.getSource(&j.trace.Calls[j.trace.Events[begins[0]].Call])}
}

// hasDurablePredecessors reports whether all updates before the event begin are durable. A durable
// update is a survivor, so the last one of each process decides.
func (j judge) hasDurablePredecessors(begin int32) (bool, error) {
	h, round := j.history, j.round
	return j.context.HoldsForAll(encodeKey('p', "oracle.predecessors", int64(begin)), len(h.updatesByProcess), func(context task.Context, process int) (bool, error) {
		last := h.findLastPredecessor(process, begin)
		if last == nil {
			return true, nil
		}
		return judge{history: h, context: context, isCollecting: true, round: round}.isMet(&last.durability)
	})
}

// findLastPredecessor returns the last update of process that happens before all of begins, or nil.
func (h *history) findLastPredecessor(process int, begins ...int32) *update {
	updates := h.updatesByProcess[process]
	count := sort.Search(len(updates), func(i int) bool { return !h.impliesEvents(begins, []int32{updates[i].call.End}) })
	if count == 0 {
		return nil
	}
	return updates[count-1]
}

// getPreviousRound returns the judge of the round before j's, in the same run.
func (j judge) getPreviousRound() judge {
	j.round--
	return j
}
