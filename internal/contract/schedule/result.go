package schedule

import (
	"cmp"
	"slices"
)

// OrderedStep is the position of a step in its class. Its indexes count all calls of AddStep, and refer to steps of
// other ranks in the same phase.
type OrderedStep struct {
	// IsErased is whether the step belongs to an idle iteration, and so not to the class.
	IsErased bool
	// Predecessors are the steps that directly precede this one.
	Predecessors []int
	// EffectPredecessors are, for an effect, the effects that precede it with no other effect between them.
	EffectPredecessors []int
}

// Finish ends the execution. It returns an element for each step if the execution is a class.
func (c *Controller) Finish() (Result, []OrderedStep) {
	result := Result{Task: c.task, StepCount: c.stepCount, Loops: c.loops}
	if c.isAborted {
		return result, nil
	}
	var steps []OrderedStep
	// history identifies the class so far, and signature the order of its effects.
	history, signature := Hash{}, HashBytes(nil)
	for index, current := range c.phases {
		start := PhaseResult{Key: current.hashStart(history, signature), Groups: current.groups}
		order(current.steps).computeRaces(len(c.ranks))
		if c.task.Sample == nil {
			start.Reversals = current.listReversals(current.mergeBlocks())
		}
		if c.task.IsBounded {
			start.Candidates = current.listCandidates(index)
		}
		effects := newEffectOrder(current.steps, len(c.ranks))
		history, signature = order(current.steps).hashClass(start.Key, len(c.ranks)), effects.hashEffects(signature)
		result.Phases, steps = append(result.Phases, start), effects.appendSteps(steps)
	}
	if count := len(c.task.Branches); count > 0 && len(c.branches) == 0 {
		last := c.task.Branches[count-1]
		result.BranchAccesses = compactAccesses(c.phases[last.Phase].nodes[last.Depth].Accesses)
	}
	if c.isRedundant {
		return result, nil
	}
	result.Signature = signature
	return result, steps
}

// HasFollowedTask reports whether the execution has reached each branch of its task. A deterministic program has.
func (c *Controller) HasFollowedTask() bool { return len(c.branches) == 0 || c.isAborted }

// hashStart returns PhaseResult.Key. The effects determine the shared state, and the class also the local ones.
func (p *phase) hashStart(history, signature Hash) Hash {
	if slices.Contains(p.states, Hash{}) {
		return history
	}
	data := signature[:]
	for _, state := range p.states {
		data = append(data, state[:]...)
	}
	return HashBytes(data)
}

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
			added := transition{rank: step.rank, node: step.node, previous: none, isErased: step.isErased}
			if step.previous != none {
				added.previous = blockIndexes[step.previous]
			}
			blocks = append(blocks, added)
		}
		last := &blocks[len(blocks)-1]
		blockIndexes[index], last.Accesses = len(blocks)-1, append(last.Accesses, step.Accesses...)
	}
	for index := range blocks {
		blocks[index].Accesses = compactAccesses(blocks[index].Accesses)
	}
	blocks.computeRaces(len(p.states))
	return blocks
}

func (p *phase) listReversals(transitions order) (reversals []Reversal) {
	for later := range transitions {
		for _, earlier := range transitions[later].races {
			depth := transitions[earlier].node
			start := &p.nodes[depth]
			if initials := start.listAlternatives(transitions, earlier, later); len(initials) > 0 {
				reversals = append(reversals, Reversal{
					Depth: depth, Executed: Block{Rank: start.Rank, Accesses: compactAccesses(start.Accesses)},
					Initials: initials, IsUnfair: start.options[transitions[later].rank].hasYielded,
				})
			}
		}
	}
	return reversals
}

// listAlternatives returns the ranks of which one must run at n to reverse a race, or nil if that is covered.
func (n *node) listAlternatives(transitions order, earlier, later int) (ranks []int) {
	if waiting := n.options[transitions[later].rank].wait; waiting != nil &&
		!transitions.canEndWait(earlier, later, waiting) {
		return nil
	}
	for _, rank := range transitions.listInitials(earlier, later) {
		switch current := n.options[rank]; {
		case current.isAsleep || int(current.representative) == n.Rank:
			return nil
		case current.wait == nil:
			ranks = append(ranks, int(current.representative))
		}
	}
	return ranks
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
