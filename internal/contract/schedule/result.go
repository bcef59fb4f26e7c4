package schedule

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
)

// OrderedStep is the position of a step in its class. Its indexes count all calls of AddStep, and refer to steps of
// other ranks in the same phase.
type OrderedStep struct {
	// IsErased is whether the step belongs to an idle iteration, and so not to the class.
	IsErased bool
	// HasCopiedEffect is whether the step has changed nothing, but makes a change in other schedules of the class.
	HasCopiedEffect bool
	// MayBeIncomplete is whether the step ends an exchange whose other requests can follow its successors.
	MayBeIncomplete bool
	// Predecessors are the steps that directly precede this one.
	Predecessors []int
	// CounterReads need not precede this step, but keep their results in each order in which they do.
	CounterReads []int
	// EffectPredecessors are, for an effect, the effects that precede it with no other effect between them.
	EffectPredecessors []int
}

// Finish ends the execution. It returns an element for each step if the execution is a class.
func (c *Controller) Finish() (Result, []OrderedStep) {
	result := Result{Task: c.task, StepCount: c.stepCount, SiteCounts: c.siteCounts, Loops: c.loops}
	if c.isAborted {
		return result, nil
	}
	c.endPhase(false)
	result.IsMergeable, result.Filters, result.IsRelaxed = c.isMergeable, c.filters, c.isRelaxed
	result.HasIncompleteExchange = c.hasIncompleteExchange
	for _, ended := range c.phases {
		if result.Phases = append(result.Phases, ended.result); ended.exploredNode != (Hash{}) {
			block := ended.nodes[ended.exploredDepth].Block
			block.Accesses = compactAccesses(block.Accesses)
			result.Explored = append(result.Explored, ExploredBranch{ended.exploredNode, block})
		}
	}
	if c.isRedundant || c.changesReductions() {
		return result, nil
	}
	result.Signature = HashBytes(strconv.AppendBool(c.signature[:], c.isRelaxed))
	return result, c.orderedSteps
}

// endPhase analyzes the current phase, if there is one.
func (c *Controller) endPhase(hasBarrier bool) {
	if c.phase == nil {
		return
	}
	order(c.steps).computeRaces(len(c.ranks))
	c.isRelaxed = order(c.steps).mergeCopies(c.isMergeable) || c.isRelaxed || slices.ContainsFunc(c.steps, c.readsCounter)
	maps.DeleteFunc(c.isMergeable, func(key uint64, isMergeable bool) bool {
		_, isKnown := c.task.IsMerged[key]
		return isMergeable && (isKnown || !c.task.MayReduce || c.task.IsExact)
	})
	if c.task.MayReduce && slices.ContainsFunc(c.steps, func(step transition) bool { return len(step.races) > 0 }) {
		c.filters = append(c.filters, c.requestedFilters...)
	}
	if c.task.Sample == nil && !c.changesReductions() {
		blocks := c.mergeBlocks()
		if c.result.Reorderings = c.listReorderings(blocks); c.forcedRanks == nil {
			isolation := c.newIsolationIndex(c.task)
			c.result.Reversals, c.result.IdleReads = c.listReversals(blocks, isolation), isolation.listIdleReads()
		}
		c.relaxExchanges()
	}
	if c.task.IsBounded {
		c.result.Candidates = c.listCandidates(len(c.phases) - 1)
	}
	effects := newEffectOrder(c.steps, func(index int) Hash { return c.steps[index].Effect })
	c.signature = effects.hashEffects(c.signature)
	c.orderedSteps = effects.appendSteps(c.orderedSteps)
	if hasBarrier {
		c.history = order(c.steps).hashClass(c.result.Key, len(c.ranks))
		c.shared.addPhase(c.steps, c.task.HasOneJournal)
	}
}

func (c *Controller) changesReductions() bool { return len(c.isMergeable)+len(c.filters) > 0 }

// HasFollowedTask reports whether the execution has reached each branch of its task. A deterministic program has.
func (c *Controller) HasFollowedTask() bool { return len(c.branches) == 0 || c.isAborted }

// compactAccesses returns a copy of accesses in which no two ranges of one location and mode touch.
func compactAccesses(accesses []Access) (compacted []Access) {
	compare := func(a, b Access) int {
		return cmp.Or(cmp.Compare(a.Location, b.Location), cmp.Compare(a.Mode, b.Mode), cmp.Compare(a.Start, b.Start))
	}
	for _, access := range slices.SortedFunc(slices.Values(accesses), compare) {
		if count := len(compacted); count > 0 {
			last := &compacted[count-1]
			if last.Location == access.Location && last.Mode == access.Mode && last.End >= access.Start {
				last.End = max(last.End, access.End)
				continue
			}
		}
		compacted = append(compacted, access)
	}
	return compacted
}

// mergeBlocks returns the order of the blocks. The erased end of a block is a transition of its own.
func (p *phase) mergeBlocks() order {
	var blocks order
	blockIndexes := make([]int, len(p.steps))
	for index, step := range p.steps {
		if index == 0 || step.node != p.steps[index-1].node || step.isErased != p.steps[index-1].isErased {
			added := transition{rank: step.rank, node: step.node, previous: none, isErased: step.isErased, firstStep: index}
			if step.previous != none {
				added.previous = blockIndexes[step.previous]
			}
			blocks = append(blocks, added)
		}
		last := &blocks[len(blocks)-1]
		blockIndexes[index], last.Accesses = len(blocks)-1, append(last.Accesses, step.Accesses...)
	}
	hasCounterReads := slices.ContainsFunc(p.steps, p.readsCounter)
	for index := range blocks {
		blocks[index].Accesses, blocks[index].hasCounterReads = compactAccesses(blocks[index].Accesses), hasCounterReads
	}
	blocks.computeRaces(len(p.states))
	return blocks
}

// wakerCache holds results of listWakers, which the iterations of one loop have in common.
type wakerCache map[[3]int][]int

func (p *phase) listReversals(transitions order, isolation *isolationIndex) (reversals []Reversal) {
	cache := wakerCache{}
	for later := range transitions {
		for _, earlier := range transitions[later].races {
			depth := transitions[earlier].node
			start, read := &p.nodes[depth], isolation.findReversedRead(&transitions[earlier], &transitions[later])
			sets, otherSets := p.listAlternatives(transitions, earlier, later, cache)
			for index, initials := range append(sets, otherSets...) {
				if index >= len(sets) {
					read = nil
				}
				reversals = append(reversals, Reversal{
					Depth: depth, Executed: Block{Rank: start.Rank, Accesses: compactAccesses(start.Accesses)},
					Initials: initials, IsUnfair: start.options[transitions[later].rank].hasYielded, Read: read,
				})
			}
		}
	}
	return reversals
}

// listAlternatives returns sets of ranks. One of each must run at the node of earlier to reverse a race. The otherSets
// are those for a waker outside the causal past of later, after which its rank can make other steps.
func (p *phase) listAlternatives(transitions order, earlier, later int, cache wakerCache) (sets, otherSets [][]int) {
	n, rank := &p.nodes[transitions[earlier].node], transitions[later].rank
	racing, waitStart := n.options[rank], earlier
	// The reversal repeats each idle iteration that does not happen after earlier, so its rank needs another waker.
	for index := later - 1; index > waitStart; index-- {
		if idle := &transitions[index]; idle.rank == rank && idle.isErased && !transitions.happensBefore(earlier, index) {
			if next := idle.node + 1; next < len(p.nodes) && p.nodes[next].options[rank].wait != nil {
				racing.wait, waitStart = p.nodes[next].options[rank].wait, index
			}
		}
	}
	var wakers []int
	if racing.wait != nil {
		key := [3]int{earlier, waitStart, rank}
		if _, isCached := cache[key]; !isCached {
			cache[key] = slices.Clip(transitions.listWakers(earlier, waitStart, later, racing.wait.accesses))
		}
		wakers = cache[key]
	}
	isEnabled := racing.wait == nil || len(wakers) > 0 && wakers[0] < later
	// A footprint depends on what its block reads. At n, the rank of later can therefore conflict with transitions that
	// later commutes with, and the reverse. No execution shows those races while that rank is asleep or waiting.
	if racing.sleeping != nil {
		accesses := renumberIncrements(racing.sleeping.Accesses, transitions[:earlier].countIncrements())
		added := transitions.listWakers(earlier, earlier, later, accesses)
		wakers, isEnabled = append(wakers, added...), isEnabled && len(added) > 0
	}
	if isEnabled {
		sets = n.selectInitials(transitions, earlier, later)
	}
	for _, waker := range wakers {
		if initials := n.selectInitials(transitions, earlier, waker); transitions.happensBefore(waker, later) {
			sets = append(sets, initials...)
		} else {
			otherSets = append(otherSets, initials...)
		}
	}
	return sets, otherSets
}

// selectInitials returns sets of ranks. One of each must run at n so that later can precede earlier.
func (n *node) selectInitials(transitions order, earlier, later int) [][]int {
	var ranks []int
	isCovered := false
	initials, isExact := transitions.listInitials(earlier, later)
	for _, rank := range initials {
		current := n.options[rank]
		// The subtree of a replaced rank is omitted, and with it the races that would add the other initials.
		isExact = isExact && int(current.representative) == rank
		switch {
		case current.sleeping != nil || int(current.representative) == n.Rank:
			isCovered = true
		case current.wait == nil && !slices.Contains(ranks, int(current.representative)):
			ranks = append(ranks, int(current.representative))
		}
	}
	if !isExact {
		return slices.Collect(slices.Chunk(ranks, 1))
	}
	if isCovered || len(ranks) == 0 {
		return nil
	}
	return [][]int{ranks}
}

// listCandidates returns a point before each step that races with a later one, and the timeouts. A preemption before
// any other step can move behind that step.
func (p *phase) listCandidates(phaseIndex int) (candidates []Candidate) {
	hasLaterRace, blockEnds := make([]bool, len(p.steps)), make([]int, len(p.nodes))
	for _, step := range p.steps {
		blockEnds[step.node] = step.sequence + 1
		for _, earlier := range step.races {
			hasLaterRace[earlier] = true
		}
	}
	for index, step := range p.steps {
		if hasLaterRace[index] && index > p.nodes[step.node].firstStep {
			point := Point{Phase: phaseIndex, Rank: step.rank, StepCount: step.sequence}
			candidates = append(candidates, Candidate{Point: point, BlockEnd: blockEnds[step.node]})
		}
	}
	for _, point := range p.timeouts {
		candidates = append(candidates, Candidate{Point: point, BlockEnd: none})
	}
	return candidates
}
