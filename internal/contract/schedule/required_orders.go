package schedule

import (
	"cmp"
	"slices"
)

// The unbounded search needs one execution for each order of conflicting steps, whichever orders of requests that has. It has
// them all if, for each race of each execution, another one begins with the reversal: the later step, after all steps that
// do not happen after the earlier one. The search with ascending requests has each reversal that such requests permit. Any
// other becomes the ForcedRanks of one task, whose races are treated alike.
//
// That holds only where the order of conflicts determines the execution. Elsewhere the search repeats the whole phase with
// the other orders of requests. journal/bugs/schedules-quick-suite-is-bounded.md has the argument.

// forcedStepLimit is the number of steps in a phase above which it gets no ForcedRanks, which take quadratic space.
const forcedStepLimit = 512

// requestGraph is the order of the steps of a phase in which the requests of an exchange are concurrent.
type requestGraph struct {
	// transitions has the steps, and a fork before each exchange. The requests of a rank have one further transition.rank
	// for each RequestNumber, and read a location that its other transitions write. races includes transition.previous.
	transitions order
	// stepIndexes and senders are parallel to transitions. A fork has the step index none.
	stepIndexes, senders []int
	// exchanges has the indexes in transitions of the requests of each exchange, by ascending RequestNumber.
	exchanges map[*RequestOrder][]int
	// isChanged has the locations that any step changes.
	isChanged map[uint64]bool
}

func newRequestGraph(p *phase) *requestGraph {
	g := &requestGraph{exchanges: map[*RequestOrder][]int{}, isChanged: map[uint64]bool{}}
	// threads has each transition.rank by sender and RequestNumber, and lastIndexes its last transition.
	threads, lastIndexes := map[[2]int]int{}, []int(nil)
	addTransition := func(step transition, stepIndex int) {
		key, program := [2]int{step.rank, step.RequestNumber}, Access{Location: ^uint64(step.rank), Mode: Write, End: 1}
		if _, isKnown := threads[key]; !isKnown {
			threads[key], lastIndexes = len(lastIndexes), append(lastIndexes, none)
		}
		if step.exchange != nil {
			program.Mode, g.exchanges[step.exchange] = Read, append(g.exchanges[step.exchange], len(g.transitions))
		}
		added := transition{Step: step.Step, rank: threads[key], previous: lastIndexes[threads[key]], exchange: step.exchange}
		added.Accesses, lastIndexes[added.rank] = append(slices.Clip(step.Accesses), program), len(g.transitions)
		g.transitions, g.stepIndexes, g.senders = append(g.transitions, added), append(g.stepIndexes, stepIndex), append(g.senders, step.rank)
	}
	for index, step := range p.steps {
		if step.exchange != nil && g.exchanges[step.exchange] == nil {
			addTransition(transition{rank: step.rank}, none)
		}
		addTransition(step, index)
		for _, access := range step.Accesses {
			g.isChanged[access.Location] = g.isChanged[access.Location] || access.IsChange()
		}
	}
	g.transitions.computeRaces(len(threads))
	for index := range g.transitions {
		if current := &g.transitions[index]; current.previous != none {
			current.races = append(current.races, current.previous)
		}
	}
	for _, requests := range g.exchanges {
		slices.SortFunc(requests, g.compareRequests)
	}
	return g
}

// compareRequests is an order of the concurrent requests that does not depend on their schedule.
func (g *requestGraph) compareRequests(a, b int) int {
	return cmp.Or(g.transitions[a].RequestNumber-g.transitions[b].RequestNumber, g.senders[a]-g.senders[b])
}

// listReorderings returns those of the current phase. It has the preconditions of listDelays.
func (c *Controller) listReorderings(blocks order) []Reordering {
	delays, hasRacingExchange := c.listDelays(blocks, c.task)
	if c.forcedRanks == nil && (!hasRacingExchange || c.task.IsBounded || c.task.IsExact) {
		return delays
	}
	if c.isDeterminedByConflicts() {
		if g := newRequestGraph(c.phase); !g.hasRaceInExchange() {
			return g.listReversals(c.phase)
		}
	}
	if c.forcedRanks == nil {
		return delays
	}
	orders := slices.Clone(c.task.getPrefix(len(c.phases)-1, 0).Orders[len(c.task.getPrefix(len(c.phases)-2, 0).Orders):])
	orders[0].ForcedRanks = nil
	return []Reordering{{RequiredOrders: orders}}
}

// isDeterminedByConflicts reports whether the phase has followed its forcedRanks, and has no step whose absence, footprint or
// order depends on more than the earlier conflicting steps.
func (c *Controller) isDeterminedByConflicts() bool {
	if c.hasDelayForSync || len(c.steps) > forcedStepLimit || len(c.nodes) < len(c.forcedRanks) {
		return false
	}
	for depth, current := range c.nodes {
		if depth < len(c.forcedRanks) && (current.Rank != c.forcedRanks[depth] || len(current.Accesses) == 0) ||
			slices.ContainsFunc(current.options, func(state option) bool { return state.hasYielded }) {
			return false
		}
	}
	for _, observed := range c.loops {
		if observed.IsShortened {
			return false
		}
	}
	return !slices.ContainsFunc(c.steps, func(step transition) bool {
		return step.isErased || step.exchange != nil && step.mergedAccesses != nil || c.readsCounter(step)
	})
}

// followForcedRank returns the element of forcedRanks for the next node, or none.
func (c *Controller) followForcedRank(isReady []bool) int {
	if depth := len(c.nodes); depth < len(c.forcedRanks) && !c.task.IsBounded {
		if rank := c.forcedRanks[depth]; isReady[rank] && c.ranks[rank].wait == nil {
			return rank
		}
	}
	return none
}

// hasRaceInExchange reports whether two requests of one exchange conflict.
func (g *requestGraph) hasRaceInExchange() bool {
	return slices.ContainsFunc(g.transitions, func(later transition) bool {
		return later.exchange != nil && slices.ContainsFunc(later.races, func(earlier int) bool { return g.transitions[earlier].exchange == later.exchange })
	})
}

// listReversals returns those reversals of the races in p that ascending requests do not permit.
func (g *requestGraph) listReversals(p *phase) (reorderings []Reordering) {
	names := g.hashTransitions()
	for later, step := range g.stepIndexes {
		for _, earlier := range g.transitions[later].races {
			if g.senders[earlier] == g.senders[later] {
				continue
			}
			sorted := g.sortTransitions(g.reverseRace(earlier, later))
			orders := g.listOrders(sorted)
			if len(orders) == 0 {
				continue
			}
			for _, index := range sorted {
				if forced := g.stepIndexes[index]; forced != none && len(p.steps[forced].Accesses) > 0 {
					orders[0].ForcedRanks = append(orders[0].ForcedRanks, p.steps[forced].rank)
				}
			}
			var prefix []Hash
			for index, name := range names {
				if !g.transitions.happensBefore(earlier, index) {
					prefix = append(prefix, name)
				}
			}
			last := HashBytes(appendIntegers(nil, p.steps[step].rank, p.steps[step].RequestNumber))
			reorderings = append(reorderings, Reordering{RequiredOrders: orders, PrefixKey: hashSet(last, prefix)})
		}
	}
	return reorderings
}

// hashTransitions names each transition by its sender, its RequestNumber and the names of its direct predecessors.
func (g *requestGraph) hashTransitions() []Hash {
	names := make([]Hash, len(g.transitions))
	for index, current := range g.transitions {
		var predecessors []Hash
		for _, earlier := range current.races {
			predecessors = append(predecessors, names[earlier])
		}
		names[index] = hashSet(HashBytes(appendIntegers(nil, g.senders[index], current.RequestNumber, min(0, g.stepIndexes[index]))), predecessors)
	}
	return names
}

// reverseRace selects later and all transitions that do not happen after earlier. It adds the other requests of their
// exchanges, which follow each of those transitions that they may conflict with. predecessors is set for the selected ones.
func (g *requestGraph) reverseRace(earlier, later int) (isSelected []bool, predecessors [][]int) {
	isSelected, predecessors = make([]bool, len(g.transitions)), make([][]int, len(g.transitions))
	var prefix []int
	for index := range g.transitions {
		if !g.transitions.happensBefore(earlier, index) {
			isSelected[index], predecessors[index], prefix = true, g.transitions[index].races, append(prefix, index)
		}
	}
	// The footprint of added can grow with the reversal. That of a request keeps its locations.
	selectTransition := func(added int) {
		isSelected[added] = true
		accesses := slices.Clone(g.transitions[added].Accesses)
		for index := range accesses {
			if g.isChanged[accesses[index].Location] {
				accesses[index].Mode = Write
			}
		}
		for _, index := range prefix {
			if g.transitions[added].exchange == nil || hasConflict(g.transitions[index].Accesses, accesses) {
				predecessors[added] = append(predecessors[added], index)
			}
		}
	}
	selectTransition(later)
	prefix = append(prefix, later)
	for _, requests := range g.exchanges {
		if slices.ContainsFunc(requests, func(request int) bool { return isSelected[request] }) {
			for _, request := range requests {
				if !isSelected[request] {
					selectTransition(request)
				}
			}
		}
	}
	return isSelected, predecessors
}

// sortTransitions returns a topological order of the pending transitions. A request precedes one of its exchange with
// a lower RequestNumber only to break a cycle.
func (g *requestGraph) sortTransitions(isPending []bool, predecessors [][]int) (sorted []int) {
	findFirstPending := func(candidates []int) int {
		first := none
		for _, index := range candidates {
			if isPending[index] && (first == none || g.compareRequests(index, first) < 0) {
				first = index
			}
		}
		return first
	}
	// Each element of stack waits for the next one. positions has 1 plus the index in stack, or 0.
	stack, positions := []int(nil), make([]int, len(isPending))
	for start := 0; start < len(isPending); {
		if !isPending[start] {
			start++
			continue
		}
		if len(stack) == 0 {
			stack, positions[start] = append(stack, start), 1
		}
		ready := stack[len(stack)-1]
		awaited := findFirstPending(predecessors[ready])
		if awaited == none {
			awaited = findFirstPending(g.exchanges[g.transitions[ready].exchange])
		}
		switch {
		case awaited == none || awaited == ready:
		case positions[awaited] == 0:
			stack, positions[awaited] = append(stack, awaited), len(stack)+1
			continue
		default: // predecessors has no cycle, so a request of this one waits only for its exchange.
			ready = findFirstPending(slices.DeleteFunc(slices.Clone(stack[positions[awaited]-1:]), func(index int) bool {
				return findFirstPending(predecessors[index]) != none
			}))
		}
		for positions[ready] != 0 {
			positions[stack[len(stack)-1]], stack = 0, stack[:len(stack)-1]
		}
		isPending[ready], sorted = false, append(sorted, ready)
	}
	return sorted
}

// listOrders returns the orders of those exchanges that do not ascend in sorted.
func (g *requestGraph) listOrders(sorted []int) (orders []RequestOrder) {
	indexes := map[*RequestOrder][]int{}
	for _, index := range sorted {
		if request := &g.transitions[index]; request.exchange != nil {
			indexes[request.exchange] = append(indexes[request.exchange], request.RequestNumber-1)
		}
	}
	for exchange, first := range indexes {
		if completed := exchange.completeOrder(first); !slices.IsSorted(completed.Indexes) {
			orders = append(orders, completed)
		}
	}
	slices.SortFunc(orders, compareExchanges)
	return orders
}

// addRequiredOrders adds the task that repeats the phase after prefix with reordering.RequiredOrders in place of its own.
func (s *Search) addRequiredOrders(prefix Task, start PhaseResult, reordering Reordering) {
	phase := reordering.RequiredOrders[0].Phase
	prefix.Orders = slices.Concat(prefix.getPrefix(phase-1, 0).Orders, reordering.RequiredOrders)
	if reordering.PrefixKey == (Hash{}) {
		s.addRoot(prefix, phase, start)
	} else if key := hashSet(start.Key, []Hash{reordering.PrefixKey}); !s.PointSets[key] {
		s.PointSets[key] = true
		s.addTask(prefix)
	}
}
