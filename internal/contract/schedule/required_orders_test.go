package schedule

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

const stripeCount = 3

type stripedOperation int

const (
	writeStripes stripedOperation = iota
	// readStripes skips the next call if all results are initial, and pollStripes is repeated until none is.
	readStripes
	pollStripes
	// claimStripes writes those stripes that are initial, and reads the others.
	claimStripes
	// clearStripes writes all of its stripes in one step.
	clearStripes
	// awaitRanks is a barrier.
	awaitRanks
)

type stripedCall struct {
	operation stripedOperation
	stripes   []int
	// label is the value that the call writes.
	label byte
}

// stripedProgram has the calls of each rank.
type stripedProgram [][]stripedCall

type stripedState struct {
	// writes has the labels of the writes of each stripe.
	writes [stripeCount]string
	ranks  [3]struct {
		counter int
		// results has the writes that each finished request of the current call has followed, after a prefix.
		results [stripeCount]string
		// history has the results of the earlier calls.
		history string
	}
}

func generateStripedProgram(random *rand.Rand) (generated stripedProgram) {
	rankCount, hasBarrier, label := 2+random.IntN(4)/3, random.IntN(5) == 0, byte('a')
	operations := []stripedOperation{writeStripes, writeStripes, readStripes, readStripes, claimStripes, clearStripes, clearStripes, pollStripes}
	for rank := range rankCount {
		var calls []stripedCall
		for range 1 + random.IntN(7-2*rankCount) + random.IntN(2)*(rank%2) {
			stripes := random.Perm(stripeCount)[:1+random.IntN(stripeCount)]
			if label++; random.IntN(4) > 0 {
				slices.Sort(stripes)
			}
			calls = append(calls, stripedCall{operations[random.IntN(len(operations))], stripes, label})
		}
		if hasBarrier {
			calls = slices.Insert(calls, random.IntN(len(calls)+1), stripedCall{operation: awaitRanks})
		}
		if rank > 0 && random.IntN(5) == 0 {
			calls = generated[0]
		}
		generated = append(generated, calls)
	}
	return generated
}

func (p stripedProgram) listReadyRanks(state *stripedState) (isReady []bool) {
	for rank, calls := range p {
		counter := state.ranks[rank].counter
		isReady = append(isReady, counter < len(calls) && calls[counter].operation != awaitRanks)
	}
	return isReady
}

// releaseBarrier reports whether all ranks were at a barrier.
func (p stripedProgram) releaseBarrier(state *stripedState) bool {
	if slices.Contains(p.listReadyRanks(state), true) || state.ranks[0].counter == len(p[0]) {
		return false
	}
	for rank := range p {
		state.ranks[rank].counter++
	}
	return true
}

// runRequest runs the request with that index in the current call of rank. isIdle means that the call has ended, and is repeated.
func (p stripedProgram) runRequest(state *stripedState, rank, index int) (step Step, hasEnded, isIdle bool) {
	own := &state.ranks[rank]
	call := p[rank][own.counter]
	stripes := call.stripes
	if call.operation != clearStripes {
		stripes = stripes[index : index+1]
	}
	for _, stripe := range stripes {
		access := Access{Location: uint64(stripe), End: 1}
		own.results[stripe] = "=" + state.writes[stripe]
		if call.operation == writeStripes || call.operation == clearStripes || call.operation == claimStripes && state.writes[stripe] == "" {
			access.Mode, step.Effect = Write, HashBytes([]byte{call.label, byte(stripe)})
			state.writes[stripe] += string(call.label)
		}
		step.Accesses = append(step.Accesses, access)
	}
	if slices.ContainsFunc(call.stripes, func(stripe int) bool { return own.results[stripe] == "" }) {
		return step, false, false
	}
	if isIdle = call.operation == pollStripes && slices.Contains(own.results[:], "="); !isIdle {
		own.counter, own.history = own.counter+1, fmt.Sprint(own.history, call.label, own.results)
	}
	isInitial := !slices.ContainsFunc(own.results[:], func(result string) bool { return len(result) > 1 })
	if rest := p[rank][own.counter:]; call.operation == readStripes && isInitial && len(rest) > 0 && rest[0].operation != awaitRanks {
		own.counter++
	}
	own.results = [stripeCount]string{}
	return step, true, isIdle
}

// describeOutcome returns the order of all conflicting requests, or "" if a rank has not ended.
func (p stripedProgram) describeOutcome(state *stripedState) string {
	var histories []string
	for rank, calls := range p {
		if histories = append(histories, state.ranks[rank].history); state.ranks[rank].counter < len(calls) {
			return ""
		}
	}
	slices.Sort(histories)
	return fmt.Sprint(state.writes, histories)
}

// enumerateOutcomes runs the requests in every order. It returns nil for more than stateLimit states.
func (p stripedProgram) enumerateOutcomes(stateLimit int) map[string]bool {
	outcomes, isVisited := map[string]bool{}, map[stripedState]bool{}
	for pending := []stripedState{{}}; len(pending) > 0; {
		state := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; isVisited[state] {
			continue
		}
		if isVisited[state] = true; len(isVisited) > stateLimit {
			return nil
		}
		if outcomes[p.describeOutcome(&state)] = true; p.releaseBarrier(&state) {
			pending = append(pending, state)
			continue
		}
		for rank, isReady := range p.listReadyRanks(&state) {
			for index := 0; isReady && index < len(p[rank][state.ranks[rank].counter].stripes); index++ {
				if next := state; state.ranks[rank].results[p[rank][state.ranks[rank].counter].stripes[index]] == "" {
					p.runRequest(&next, rank, index)
					pending = append(pending, next)
				}
			}
		}
	}
	delete(outcomes, "")
	return outcomes
}

func (p stripedProgram) runTask(task Task) (Result, string) {
	var state stripedState
	controller, loops, remaining := NewController(task, len(p)), make([]*LoopRun, len(p)), make([][]int, len(p))
	for isRunning, phase := true, 0; isRunning; isRunning, phase = isRunning && p.releaseBarrier(&state), phase+1 {
		var states []Hash
		for rank, calls := range p {
			own := state.ranks[rank]
			states = append(states, HashBytes(fmt.Append(nil, calls[own.counter:], own.history)))
		}
		controller.BeginPhase(states)
		for isRunning && slices.Contains(p.listReadyRanks(&state), true) {
			var rank int
			if rank, isRunning = controller.SelectRank(p.listReadyRanks(&state)); !isRunning {
				break
			}
			call := p[rank][state.ranks[rank].counter]
			if loops[rank] == nil {
				loops[rank] = controller.BeginLoop(rank, 0, Poll)
			}
			index, isExchange := -1, call.operation != clearStripes && len(call.stripes) > 1
			if isExchange && len(remaining[rank]) == 0 {
				remaining[rank] = controller.BeginExchange(len(call.stripes))
			}
			if isExchange {
				index, remaining[rank] = remaining[rank][0], remaining[rank][1:]
			}
			step, hasEnded, isIdle := p.runRequest(&state, rank, max(0, index))
			step.RequestNumber = index + 1
			if controller.AddStep(step); isIdle {
				loops[rank].EndIteration(true, Unlimited)
			} else if hasEnded {
				loops[rank] = nil
			}
		}
	}
	result, _ := controller.Finish()
	return result, p.describeOutcome(&state)
}

// searchOutcomes returns nil if the unbounded search needs more than executionLimit executions.
func (p stripedProgram) searchOutcomes(executionLimit int) (outcomes map[string]bool) {
	outcomes = map[string]bool{}
	for search := NewSearch(0); !search.GetBound().IsComplete; {
		search.Lead = -1
		for _, task := range search.TakeTasks() {
			if executionLimit--; executionLimit < 0 {
				return nil
			}
			result, outcome := p.runTask(task)
			search.AddResult(result)
			outcomes[outcome] = true
		}
	}
	return outcomes
}

func TestUnboundedSearchFindsEveryOrderOfConflictingRequests(t *testing.T) {
	comparedCount := uint64(0)
	// The first seeds are regression tests.
	seeds := []uint64{498, 1313, 1580, 1675, 2351, 2654}
	for index := range *programCount {
		seeds = append(seeds, *firstSeed+index)
	}
	for _, seed := range seeds {
		p := generateStripedProgram(rand.New(rand.NewPCG(seed, 1)))
		expected := p.enumerateOutcomes(10_000)
		if expected == nil {
			continue
		}
		found := p.searchOutcomes(5000)
		if found == nil {
			continue
		}
		comparedCount++
		for outcome := range expected {
			if !found[outcome] {
				t.Errorf("seed %d, %v: the search lacks %s", seed, p, outcome)
				break
			}
		}
	}
	if t.Logf("%d programs were compared", comparedCount); comparedCount < *programCount*2/3 {
		t.Errorf("expected at least two thirds of %d", *programCount)
	}
}

func TestOrdersOfRequestsNeedFewExecutionsPerOutcome(t *testing.T) {
	all := []int{0, 1, 2}
	for name, p := range map[string]stripedProgram{
		"writes": {{{writeStripes, all, 'a'}, {writeStripes, all, 'b'}}, {{clearStripes, all, 'c'}, {writeStripes, all, 'd'}}},
		"poll":   {{{writeStripes, all, 'a'}}, {{pollStripes, all, 'b'}}},
	} {
		if limit := 30 + 3*len(p.enumerateOutcomes(100_000)); p.searchOutcomes(limit) == nil {
			t.Errorf("the search of the %s needs more than %d executions", name, limit)
		}
	}
}
