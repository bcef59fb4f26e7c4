package schedule

import (
	"math"
	"slices"
)

// The steps of one phase with one Step.IdempotenceKey are copies of each other: the first makes the change, and no rank
// can tell which that is. Merged copies conflict with nothing, and each has the effect of the first. That is sound
// while no other step races with them, which each execution verifies. A counterexample restarts the search without
// merging that key. The earliest counterexample has a prefix that the merged search explores, so none is missed.

// copySet holds the merged steps of one key.
type copySet struct {
	// indexes are those of the steps, and accesses the union of their footprints.
	indexes  []int
	accesses []Access
}

// mergeCopies gives each merged step the effect of its first copy. It adds to isMergeable the keys of racing copies,
// and with false those whose merging is unsound. It reports whether a step is merged. computeRaces must have run.
func (o order) mergeCopies(isMergeable map[uint64]bool) bool {
	sets, keysByLocation := map[uint64]*copySet{}, map[uint64][]uint64{}
	for index, step := range o {
		key := step.IdempotenceKey
		if step.mergedAccesses != nil {
			if sets[key] == nil {
				sets[key] = &copySet{}
			}
			sets[key].indexes = append(sets[key].indexes, index)
			sets[key].accesses = compactAccesses(append(sets[key].accesses, step.mergedAccesses...))
		}
		isCopy := func(earlier int) bool { return o[earlier].IdempotenceKey == key }
		if _, isKnown := isMergeable[key]; key != 0 && !isKnown && slices.ContainsFunc(step.races, isCopy) {
			isMergeable[key] = true
		}
	}
	for key, set := range sets {
		for index, access := range set.accesses {
			if isIncrement(access) { // Its number depends on which copy is first.
				set.accesses[index].End = math.MaxInt64
				if o.sharesCounter(access.Location, key) {
					isMergeable[key] = false
				}
			}
			keysByLocation[access.Location] = append(keysByLocation[access.Location], key)
		}
		o.shareEffect(set.indexes)
	}
	for index := 0; index < len(o) && len(sets) > 0; index++ {
		for _, access := range slices.Concat(o[index].Accesses, o[index].mergedAccesses) {
			for _, key := range keysByLocation[access.Location] {
				if o.observesOrder(index, access, sets[key]) {
					isMergeable[key] = false
				}
			}
		}
	}
	return len(sets) > 0
}

// sharesCounter reports whether a step reads the counter at location, and one without key increments it. A merged step
// hides its increment, so the search could not renumber the others when it reverses their races with that read.
func (o order) sharesCounter(location, key uint64) bool {
	hasRead, hasOtherIncrement := false, false
	for index := range o {
		for _, access := range slices.Concat(o[index].Accesses, o[index].mergedAccesses) {
			if access.Location == location {
				hasRead, hasOtherIncrement = hasRead || access.Mode == Read, hasOtherIncrement || isIncrement(access) && o[index].IdempotenceKey != key
			}
		}
	}
	return hasRead && hasOtherIncrement
}

func (o order) shareEffect(indexes []int) {
	first := &o[indexes[0]]
	for _, index := range indexes[1:] {
		if step := &o[index]; step.Effect == (Hash{}) && first.Effect != (Hash{}) {
			step.Step, step.hasCopiedEffect = first.Step, true
		}
	}
}

// observesOrder reports whether the order of copies can matter to access, which the step at index makes.
func (o order) observesOrder(index int, access Access, copies *copySet) bool {
	if o[index].IdempotenceKey == o[copies.indexes[0]].IdempotenceKey {
		return o[index].isErased // The iteration of the first copy would not be idle.
	}
	if !slices.ContainsFunc(copies.accesses, access.conflictsWith) {
		return false
	}
	earlierCount, laterCount := 0, 0
	for _, other := range copies.indexes {
		if other < index && o.happensBefore(other, index) {
			earlierCount++
		} else if other > index && o.happensBefore(index, other) {
			laterCount++
		}
	}
	return max(earlierCount, laterCount) < len(copies.indexes) && (access.IsChange() || earlierCount == 0)
}
