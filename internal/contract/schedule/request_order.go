package schedule

import (
	"cmp"
	"slices"
)

// An exchange is the requests that a rank sends together, such as the stripes of a write. They arrive in any order, but
// the steps of a rank have one. The search begins with the ascending order. That orders a request before a conflicting
// step of another rank without cause if the step only follows a later request of the exchange. The search then repeats
// the phase with an order in which the first request comes after the second. The unbounded search mostly needs only
// one execution for that: see required_orders.go.
//
// A sync of another rank conflicts with no request, but makes only those durable that have arrived. Unless Task.IsExact,
// that adds no order. The class is relaxed instead, and does not claim that the exchange is complete. The order of an exchange
// can also put a change that one request has observed before a sync that follows another. That adds an order.

// RequestOrder permutes the exchange that Rank begins after StepCount steps in Phase, if it has len(Indexes) requests.
type RequestOrder struct {
	_                      struct{} `cbor:",toarray"`
	Phase, Rank, StepCount int
	Indexes                []int
	// ForcedRanks, which only the first order of a phase can have, run at its first nodes. The search then adds no branch
	// to that phase: see required_orders.go.
	ForcedRanks []int
}

// Reordering is a RequestOrder that can lead to another class. Candidate preempts its rank before the delayed requests.
type Reordering struct {
	_         struct{} `cbor:",toarray"`
	Order     RequestOrder
	Candidate Candidate
	// RequiredOrders, unless nil, replaces the other fields, and all Task.Orders of its phase.
	RequiredOrders []RequestOrder
	// PrefixKey identifies the order of conflicts in the steps of ForcedRanks. It is zero without those.
	PrefixKey Hash
}

func compareExchanges(a, b RequestOrder) int {
	return cmp.Or(a.Phase-b.Phase, a.Rank-b.Rank, a.StepCount-b.StepCount, len(a.Indexes)-len(b.Indexes))
}

// BeginExchange returns the indexes of the next requestCount requests of the selected rank, in the order of their delivery.
func (c *Controller) BeginExchange(requestCount int) []int {
	rank := c.getLastNode().Rank
	exchange := &RequestOrder{Phase: len(c.phases) - 1, Rank: rank, StepCount: len(c.ranks[rank].steps), Indexes: make([]int, requestCount)}
	for index := range exchange.Indexes {
		exchange.Indexes[index] = index
	}
	if position, isPresent := slices.BinarySearchFunc(c.task.Orders, *exchange, compareExchanges); isPresent {
		exchange.Indexes = c.task.Orders[position].Indexes
	} else if c.priorities != nil {
		c.priorities.random.Shuffle(requestCount, func(a, b int) {
			exchange.Indexes[a], exchange.Indexes[b] = exchange.Indexes[b], exchange.Indexes[a]
		})
	}
	c.ranks[rank].exchange = exchange
	return exchange.Indexes
}

// wakeAfterIdleExchange lets the last read of an idle iteration wake ranks too if it is part of an exchange. In another
// order it is an earlier read, and only the race with the woken rank leads to that order.
func (c *Controller) wakeAfterIdleExchange() {
	for _, step := range c.steps[c.getLastNode().firstStep:] {
		if step.isErased && step.exchange != nil {
			c.wakeRanks(step.Accesses)
		}
	}
}

// listDelays requires that computeRaces has run, and takes the result of mergeBlocks. It also sets mayBeIncomplete and hasDelayForSync.
func (p *phase) listDelays(blocks order, task Task) (reorderings []Reordering, hasRacingExchange bool) {
	var racing []*RequestOrder
	requests := map[*RequestOrder][]int{}
	for index, step := range p.steps {
		if step.exchange != nil {
			requests[step.exchange] = append(requests[step.exchange], index)
		}
		for _, earlier := range step.races {
			if exchange := p.steps[earlier].exchange; exchange != nil && !slices.Contains(racing, exchange) {
				racing = append(racing, exchange)
			}
		}
	}
	for _, exchange := range racing {
		reorderings = p.appendReorderings(reorderings, requests[exchange], blocks, task)
	}
	return reorderings, len(racing) > 0
}

// relaxExchanges makes the steps with mayBeIncomplete part of the signature.
func (c *Controller) relaxExchanges() {
	var effects []Hash
	for index := range c.steps {
		if c.steps[index].mayBeIncomplete {
			effects = append(effects, c.steps[index].Effect)
		}
	}
	if len(effects) > 0 {
		c.isRelaxed, c.hasIncompleteExchange, c.signature = true, true, hashSet(c.signature, effects)
		c.shared.effects = hashSet(c.shared.effects, effects)
	}
}

// appendReorderings takes the indexes of the steps of one exchange. It compares them with whole blocks, because another
// order can save the preemptions that would split one.
func (p *phase) appendReorderings(reorderings []Reordering, requests []int, blocks order, task Task) []Reordering {
	last := requests[len(requests)-1]
	rank := p.steps[last].rank
	// successors has, for each request, the conflicting blocks of other ranks that follow no other such block.
	successors := make([][]int, len(requests))
	// With a delayed request, a block can go on to any read of its rank without a preemption, even if it now waits.
	isRead := make([]bool, len(requests)*len(p.states))
	for index := 0; task.IsBounded && index < len(blocks); index++ {
		for position, request := range requests {
			if p.steps[request].conflictsWith(&blocks[index]) {
				isRead[position*len(p.states)+blocks[index].rank] = true
			}
		}
	}
	for later := range blocks {
		start, end := blocks[later].firstStep, len(p.steps)
		if later+1 < len(blocks) {
			end = blocks[later+1].firstStep
		}
		if start < requests[0] || blocks[later].rank == rank || !p.steps[last].isErased && int(p.steps[start].clock[rank]) > last+1 {
			continue
		}
		// Without a bound, an earlier idle iteration can be omitted from the schedule, so it has observed nothing.
		precedesLater := func(earlier int) bool {
			return blocks.happensBefore(earlier, later) && (task.IsBounded || !blocks[earlier].isErased || blocks.sharesIteration(earlier, later))
		}
		var movable, syncedObservers []int
		firstSynced := len(requests)
		lastObserved := none
		for position, request := range requests {
			isSync := func(step transition) bool { return step.syncsAny(p.steps[request].ChangedObjects) }
			switch {
			case request > start:
			case slices.ContainsFunc(successors[position], precedesLater):
				lastObserved = position
			case p.steps[request].conflictsWith(&blocks[later]):
				lastObserved, movable = position, append(movable, position)
				successors[position] = append(successors[position], later)
			case position < len(requests)-1 && p.syncsObservedChange(request, start, end):
				movable, syncedObservers = append(movable, position), append(syncedObservers, position)
			case !slices.ContainsFunc(p.steps[start:end], isSync):
			case task.IsExact:
				movable = append(movable, position)
			default:
				firstSynced = min(firstSynced, position)
			}
			if request < start && isRead[position*len(p.states)+blocks[later].rank] {
				lastObserved = position
			}
		}
		p.steps[last].mayBeIncomplete = p.steps[last].mayBeIncomplete || firstSynced < lastObserved
		p.hasDelayForSync = p.hasDelayForSync || len(syncedObservers) > 0 && syncedObservers[0] < lastObserved
		// The rest of its block stays before the preemption, which the search can move only backwards.
		count := lastObserved + 1
		for count > 0 && count < len(requests) && p.steps[requests[count]].node == p.steps[requests[lastObserved]].node {
			count++
		}
		for _, position := range movable {
			if position < lastObserved {
				reorderings = append(reorderings, p.delayRequest(requests[:count], position))
			}
		}
	}
	return reorderings
}

// syncsObservedChange reports whether one of the steps from start to before end syncs a change of another rank that request
// is the first step of its rank to follow.
func (p *phase) syncsObservedChange(request, start, end int) bool {
	observer := &p.steps[request]
	return len(observer.races) > 0 && slices.ContainsFunc(p.steps[start:end], func(sync transition) bool {
		for index := 0; sync.SyncedObject != 0 && index < request; index++ {
			if sync.syncsAny(p.steps[index].ChangedObjects) && p.steps[index].rank != sync.rank &&
				order(p.steps).happensBefore(index, request) && (observer.previous == none || !order(p.steps).happensBefore(index, observer.previous)) {
				return true
			}
		}
		return false
	})
}

// sharesIteration reports whether later belongs to the idle iteration of the erased transition earlier.
func (o order) sharesIteration(earlier, later int) bool {
	for later > earlier && o[later].isErased {
		later = o[later].previous
	}
	return later == earlier
}

// conflictsWith includes the merged accesses of t, whose copies only the order of its exchange may keep from a race.
func (t *transition) conflictsWith(block *transition) bool {
	return hasConflict(t.Accesses, block.Accesses) || hasConflict(t.mergedAccesses, block.Accesses)
}

// delayRequest returns an order that begins with the steps in requests, apart from that at delayedPosition. It ascends
// wherever no other rank has run in between, so that n requests with one preemption have 2^n orders and not n!.
func (p *phase) delayRequest(requests []int, delayedPosition int) Reordering {
	last := &p.steps[requests[len(requests)-1]]
	reordered, runStart := *last.exchange, 0
	reordered.Indexes = nil
	for position, request := range requests {
		if position > 0 && request != requests[position-1]+1 {
			runStart = len(reordered.Indexes)
		}
		if position != delayedPosition {
			reordered.Indexes = append(reordered.Indexes, p.steps[request].RequestNumber-1)
			slices.Sort(reordered.Indexes[runStart:])
		}
	}
	point := Point{Phase: reordered.Phase, Rank: reordered.Rank, StepCount: reordered.StepCount + len(reordered.Indexes)}
	blockEnd := last.sequence + 1
	for index := requests[len(requests)-1] + 1; index < len(p.steps) && p.steps[index].node == last.node; index++ {
		blockEnd = p.steps[index].sequence + 1
	}
	return Reordering{Order: last.exchange.completeOrder(reordered.Indexes), Candidate: Candidate{Point: point, BlockEnd: blockEnd}}
}

// completeOrder returns the order of the exchange of o that begins with firstIndexes, and then ascends.
func (o RequestOrder) completeOrder(firstIndexes []int) RequestOrder {
	for index := range o.Indexes {
		if !slices.Contains(firstIndexes, index) {
			firstIndexes = append(firstIndexes, index)
		}
	}
	o.Indexes = firstIndexes
	return o
}

// addReordering adds the tasks that repeat the phase after prefix with another order of one exchange.
func (s *Search) addReordering(prefix Task, start PhaseResult, reordering Reordering) {
	if reordering.RequiredOrders != nil {
		s.addRequiredOrders(prefix, start, reordering)
		return
	}
	added := reordering.Order
	prefix.Orders = slices.DeleteFunc(slices.Clone(prefix.Orders), func(other RequestOrder) bool { return compareExchanges(other, added) == 0 })
	if !slices.IsSorted(added.Indexes) {
		position, _ := slices.BinarySearchFunc(prefix.Orders, added, compareExchanges)
		prefix.Orders = slices.Insert(prefix.Orders, position, added)
	}
	switch {
	case prefix.IsBounded && !slices.Contains(prefix.Points, reordering.Candidate.Point):
		s.addCandidate(prefix, start, reordering.Candidate)
	case prefix.IsBounded || slices.ContainsFunc(prefix.Orders, func(other RequestOrder) bool { return other.Phase == added.Phase }):
		s.addRoot(prefix, added.Phase, start)
	}
}
