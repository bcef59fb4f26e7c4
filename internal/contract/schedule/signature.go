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
	// getEffect replaces Step.Effect.
	getEffect func(index int) Hash
	// predecessors has OrderedStep.EffectPredecessors for each step.
	predecessors [][]int
	// lastEffects has, for each step, the last effect of its rank up to and including it, or none.
	lastEffects []int
}

func newEffectOrder(steps order, getEffect func(index int) Hash) *effectOrder {
	e := &effectOrder{steps, getEffect, make([][]int, len(steps)), make([]int, len(steps))}
	for index := range steps {
		if e.lastEffects[index] = e.getPreviousEffect(index); !steps[index].isErased && getEffect(index) != (Hash{}) {
			e.predecessors[index], e.lastEffects[index] = e.listPredecessors(index, e.lastEffects[index]), index
		}
	}
	return e
}

// getPreviousEffect returns the last effect before a step in its rank's program, or none.
func (e *effectOrder) getPreviousEffect(index int) int {
	if previous := e.steps[index].previous; previous != none {
		return e.lastEffects[previous]
	}
	return none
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

// hashEffects extends previous by the effects. It names each by its direct predecessors, whichever ranks have made
// them, and numbers equal names, so equal results imply isomorphic orders.
func (e *effectOrder) hashEffects(previous Hash) Hash {
	names, counts, all := make([]Hash, len(e.steps)), map[Hash]int{}, []Hash{}
	for index := range e.steps {
		if e.lastEffects[index] != index {
			continue
		}
		var predecessors []Hash
		own := e.getPreviousEffect(index)
		for _, earlier := range e.predecessors[index] {
			if predecessors = append(predecessors, names[earlier]); own != none && e.steps.happensBefore(own, earlier) {
				own = none
			}
		}
		if own != none {
			predecessors = append(predecessors, names[own])
		}
		name := hashSet(e.getEffect(index), slices.DeleteFunc(predecessors, func(other Hash) bool { return other == Hash{} }))
		counts[name]++
		names[index] = HashBytes(appendIntegers(name[:], counts[name]))
		all = append(all, names[index])
	}
	return hashSet(previous, all)
}

// hashSet sorts elements.
func hashSet(prefix Hash, elements []Hash) Hash {
	slices.SortFunc(elements, func(a, b Hash) int { return bytes.Compare(a[:], b[:]) })
	data := prefix[:]
	for _, element := range elements {
		data = append(data, element[:]...)
	}
	return HashBytes(data)
}

// appendSteps appends the steps of the phase to those of the earlier phases.
func (e *effectOrder) appendSteps(steps []OrderedStep) []OrderedStep {
	offset := len(steps)
	for index, step := range e.steps {
		added := OrderedStep{IsErased: step.isErased, HasCopiedEffect: step.hasCopiedEffect, MayBeIncomplete: step.mayBeIncomplete}
		for _, earlier := range step.races {
			switch {
			case e.steps[earlier].isErased:
			case slices.Contains(step.counterReads, earlier):
				added.CounterReads = append(added.CounterReads, offset+earlier)
			default:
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
