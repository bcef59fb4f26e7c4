package schedule

import "slices"

// sharedState is all that the ended phases contribute to later results and crash states.
type sharedState struct {
	// effects identifies the effects of each phase, and the order of those that conflict.
	effects Hash
	// residues has an element for each phase with a change that is not yet durable.
	residues []residue
}

// residue is the part of a phase whose order a later crash can expose: each change that no sync of the phase follows,
// and every effect after one.
type residue struct {
	order Hash
	// unsyncedObjects are the Step.ChangedObjects that no later phase has synced either.
	unsyncedObjects map[uint64]bool
}

func (s *sharedState) addPhase(effects *effectOrder) {
	steps, syncs := effects.steps, map[uint64][]int{}
	for index, step := range steps {
		if step.SyncedObject != 0 && !step.isErased {
			syncs[step.SyncedObject] = append(syncs[step.SyncedObject], index)
		}
	}
	for _, earlier := range s.residues {
		for object := range syncs {
			delete(earlier.unsyncedObjects, object)
		}
	}
	unsyncedObjects, isResidue := map[uint64]bool{}, make([]bool, len(steps))
	isIncluded := func(index int) bool { return index != none && isResidue[index] }
	for index, step := range steps {
		isResidue[index] = isIncluded(effects.getPreviousEffect(index)) ||
			slices.ContainsFunc(effects.predecessors[index], isIncluded)
		for _, object := range step.ChangedObjects {
			if !slices.ContainsFunc(syncs[object], func(sync int) bool { return steps.happensBefore(index, sync) }) {
				isResidue[index], unsyncedObjects[object] = true, true
			}
		}
	}
	s.effects = steps.hashConflicts(s.effects)
	s.residues = append(s.residues, residue{effects.hashEffects(s.effects, isIncluded), unsyncedObjects})
	s.residues = slices.DeleteFunc(s.residues, func(r residue) bool { return len(r.unsyncedObjects) == 0 })
}

// hashConflicts extends previous by each effect with its number of earlier conflicting changes. Those in-degrees
// determine the order of all conflicting changes.
func (o order) hashConflicts(previous Hash) Hash {
	var names []Hash
	changes := map[uint64][]Access{}
	for _, step := range o {
		if step.isErased || step.Effect == (Hash{}) {
			continue
		}
		count := 0
		for _, access := range step.Accesses {
			if !access.IsChange() {
				continue
			}
			for _, earlier := range changes[access.Location] {
				if earlier.conflictsWith(access) {
					count++
				}
			}
			changes[access.Location] = append(changes[access.Location], access)
		}
		names = append(names, HashBytes(appendIntegers(step.Effect[:], count)))
	}
	return hashSet(previous, names)
}

// hashWithRanks returns PhaseResult.Key for the given local states.
func (s *sharedState) hashWithRanks(states []Hash) Hash {
	data := slices.Clone(s.effects[:])
	for _, state := range states {
		data = append(data, state[:]...)
	}
	for _, pending := range s.residues {
		data = append(data, pending.order[:]...)
	}
	return HashBytes(data)
}
