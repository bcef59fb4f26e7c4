package schedule

import (
	"bytes"
	"slices"
)

// hashClass returns a hash that identifies the class of a phase that began in the state with the key start.
func (o order) hashClass(start Hash, rankCount int) Hash {
	histories := make([][]byte, rankCount)
	for _, step := range o {
		if step.isErased {
			continue
		}
		var predecessors []int
		for _, earlier := range step.races {
			if !o[earlier].isErased {
				predecessors = append(predecessors, o[earlier].sequence*rankCount+o[earlier].rank)
			}
		}
		slices.Sort(predecessors)
		histories[step.rank] = appendIntegers(appendIntegers(histories[step.rank], ^step.rank), predecessors...)
	}
	return HashBytes(append(slices.Concat(histories...), start[:]...))
}

// effectOrder is the order of the steps of one phase, restricted to the effects.
type effectOrder struct {
	steps order
	// effects has the indexes of each rank's effects.
	effects [][]int
	// predecessors has OrderedStep.EffectPredecessors for each step.
	predecessors [][]int
	// lastEffects has, for each step, the last effect of its rank up to it, or none. sequences numbers each rank's effects.
	lastEffects, sequences []int
}

func newEffectOrder(steps order, rankCount int) *effectOrder {
	e := &effectOrder{
		steps: steps, effects: make([][]int, rankCount), predecessors: make([][]int, len(steps)),
		lastEffects: make([]int, len(steps)), sequences: make([]int, len(steps)),
	}
	for index, step := range steps {
		if e.lastEffects[index] = none; step.previous != none {
			e.lastEffects[index] = e.lastEffects[step.previous]
		}
		if !step.isErased && step.Effect != (Hash{}) {
			e.predecessors[index] = e.listPredecessors(index, e.lastEffects[index])
			e.lastEffects[index], e.sequences[index] = index, len(e.effects[step.rank])
			e.effects[step.rank] = append(e.effects[step.rank], index)
		}
	}
	return e
}

func (e *effectOrder) listPredecessors(index, previousEffect int) (predecessors []int) {
	var candidates []int
	for rank, value := range e.steps[index].clock {
		if rank == e.steps[index].rank || value == 0 {
			continue
		}
		effect := e.lastEffects[value-1]
		if effect != none && (previousEffect == none || !e.steps.happensBefore(effect, previousEffect)) {
			candidates = append(candidates, effect)
		}
	}
	slices.Sort(candidates)
	for _, effect := range slices.Backward(candidates) {
		if !slices.ContainsFunc(predecessors, func(later int) bool { return e.steps.happensBefore(effect, later) }) {
			predecessors = append(predecessors, effect)
		}
	}
	return predecessors
}

// hashEffects extends the signature of the earlier phases. It numbers the ranks by their effects, so equal results imply
// isomorphic orders.
func (e *effectOrder) hashEffects(previous Hash) Hash {
	numbers, ranks := make([]int, len(e.effects)), make([]int, len(e.effects))
	anonymous := make([][]byte, len(e.effects))
	for rank := range ranks {
		ranks[rank], anonymous[rank] = rank, e.appendEffects(nil, rank, numbers)
	}
	slices.SortStableFunc(ranks, func(a, b int) int { return bytes.Compare(anonymous[a], anonymous[b]) })
	for number, rank := range ranks {
		numbers[rank] = number
	}
	data := previous[:]
	for _, rank := range ranks {
		data = e.appendEffects(data, rank, numbers)
	}
	return HashBytes(data)
}

// appendEffects encodes the effects of rank with their predecessors, in which numbers replaces each rank.
func (e *effectOrder) appendEffects(data []byte, rank int, numbers []int) []byte {
	data = appendIntegers(data, len(e.effects[rank]))
	for _, index := range e.effects[rank] {
		var predecessors []int
		for _, earlier := range e.predecessors[index] {
			predecessors = append(predecessors, e.sequences[earlier]*len(numbers)+numbers[e.steps[earlier].rank])
		}
		slices.Sort(predecessors)
		data = appendIntegers(append(data, e.steps[index].Effect[:]...), len(predecessors))
		data = appendIntegers(data, predecessors...)
	}
	return data
}

// appendSteps appends the steps of the phase to those of the earlier phases.
func (e *effectOrder) appendSteps(steps []OrderedStep) []OrderedStep {
	offset := len(steps)
	for index, step := range e.steps {
		added := OrderedStep{IsErased: step.isErased}
		for _, earlier := range step.races {
			if !e.steps[earlier].isErased {
				added.Predecessors = append(added.Predecessors, offset+earlier)
			}
		}
		for _, earlier := range e.predecessors[index] {
			added.EffectPredecessors = append(added.EffectPredecessors, offset+earlier)
		}
		steps = append(steps, added)
	}
	return steps
}
