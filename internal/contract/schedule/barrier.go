package schedule

import (
	"maps"
	"slices"
)

// sharedState is all that the ended phases contribute to later results and crash states.
type sharedState struct {
	// effects identifies the effects of each phase, and the order of those that conflict.
	effects Hash
	// residues has an element for each phase and journal with a change that is not yet durable.
	residues []residue
}

// residue is the part of one journal in one phase whose order a later crash can expose: each change that no sync of the
// phase follows, and every change after one.
type residue struct {
	order Hash
	// unsyncedObjects are the Step.ChangedObjects that no later phase has synced either.
	unsyncedObjects map[uint64]bool
}

func (s *sharedState) addPhase(steps order, hasOneJournal bool) {
	syncs := map[uint64][]int{}
	for index, step := range steps {
		hasOneJournal = hasOneJournal || slices.Contains(step.Journals, 0)
		if step.SyncedObject != 0 && !step.isErased {
			syncs[step.SyncedObject] = append(syncs[step.SyncedObject], index)
		}
	}
	s.residues = slices.DeleteFunc(s.residues, func(earlier residue) bool {
		maps.DeleteFunc(earlier.unsyncedObjects, func(object uint64, _ bool) bool { return syncs[object] != nil || syncs[AllObjects] != nil })
		return len(earlier.unsyncedObjects) == 0
	})
	// unsyncedSteps and unsyncedObjects are indexed by journal.
	unsyncedSteps, unsyncedObjects := map[uint64][]int{}, map[uint64]map[uint64]bool{}
	for index, step := range steps {
		for position, object := range step.ChangedObjects {
			isLater := func(sync int) bool { return steps.happensBefore(index, sync) }
			if slices.ContainsFunc(syncs[object], isLater) || slices.ContainsFunc(syncs[AllObjects], isLater) {
				continue
			}
			var journal uint64
			if !hasOneJournal {
				journal = step.Journals[position]
			}
			if unsyncedObjects[journal] == nil {
				unsyncedObjects[journal] = map[uint64]bool{}
			}
			unsyncedSteps[journal], unsyncedObjects[journal][object] = append(unsyncedSteps[journal], index), true
		}
	}
	s.effects = steps.hashConflicts(s.effects)
	for _, journal := range slices.Sorted(maps.Keys(unsyncedSteps)) {
		effects := steps.selectResidue(journal, unsyncedSteps[journal])
		s.residues = append(s.residues, residue{effects.hashEffects(s.effects), unsyncedObjects[journal]})
	}
}

// selectResidue returns the order of the ascending unsyncedSteps, and of the effects in journal that follow one.
func (o order) selectResidue(journal uint64, unsyncedSteps []int) *effectOrder {
	var earliest []int
	followsEarliest := func(index int) bool {
		return slices.ContainsFunc(earliest, func(earlier int) bool { return o.happensBefore(earlier, index) })
	}
	for _, index := range unsyncedSteps {
		if !followsEarliest(index) {
			earliest = append(earliest, index)
		}
	}
	return newEffectOrder(o, func(index int) Hash {
		if journal != 0 && !slices.Contains(o[index].Journals, journal) || !followsEarliest(index) {
			return Hash{}
		}
		if _, isUnsynced := slices.BinarySearch(unsyncedSteps, index); isUnsynced {
			return HashBytes(o[index].Effect[:])
		}
		return o[index].Effect
	})
}

// hashConflicts extends previous by each effect with its number of earlier conflicting changes. Those in-degrees
// determine the order of all conflicting changes. Equal effects without a change, such as marks, count once.
func (o order) hashConflicts(previous Hash) Hash {
	var names []Hash
	changes, isRepeatable := map[uint64][]Access{}, map[Hash]bool{}
	for _, step := range o {
		if step.isErased || step.Effect == (Hash{}) || isRepeatable[step.Effect] {
			continue
		}
		isRepeatable[step.Effect] = step.mergedAccesses == nil && !slices.ContainsFunc(step.Accesses, Access.IsChange)
		count := 0
		for _, access := range slices.Concat(step.Accesses, step.mergedAccesses) {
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
