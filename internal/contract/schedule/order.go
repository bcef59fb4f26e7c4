package schedule

import "slices"

// transition is a step, or consecutive steps of one block.
type transition struct {
	Step
	rank int
	// node indexes phase.nodes.
	node int
	// previous is the index of the transition before it in its rank's program, or none. sequence counts those steps.
	previous, sequence int
	// isErased means that only the later steps of its idle iteration happen after the transition.
	isErased bool
	// mergedAccesses replaces Accesses in a step that is merged with its copies. See idempotence.go.
	mergedAccesses  []Access
	hasCopiedEffect bool
	// hasCounterReads is whether any step of the phase reads a counter. Only a block has it.
	hasCounterReads bool
	// firstStep indexes phase.steps. Only a block has it.
	firstStep int
	// exchange is nil unless the step has a RequestNumber.
	exchange *RequestOrder
	// mayBeIncomplete is that of OrderedStep.
	mayBeIncomplete bool

	// clock[r] is 1 plus the index of the last transition of rank r that is this one or happens before it.
	clock []int32
	// races are the earlier transitions that race with this one. counterReads are those that only read a counter that
	// it increments, and so do not happen before it.
	races, counterReads []int
}

// order is the transitions of one phase, in the order of their execution.
type order []transition

func (o order) happensBefore(earlier, later int) bool {
	return int(o[later].clock[o[earlier].rank]) > earlier
}

// accessList holds the accesses of one rank to one location in one mode.
type accessList struct {
	rank     int
	isErased bool
	accesses []Access
	// indexes has the transition of each access.
	indexes []int
}

// accessIndex is indexed by location and mode.
type accessIndex map[uint64]*[Write + 1][]accessList

func (x accessIndex) addTransition(added *transition, index int) {
	for _, access := range added.Accesses {
		if x[access.Location] == nil {
			x[access.Location] = new([Write + 1][]accessList)
		}
		lists, position := &x[access.Location][access.Mode], 0
		for position < len(*lists) &&
			((*lists)[position].rank != added.rank || (*lists)[position].isErased != added.isErased) {
			position++
		}
		if position == len(*lists) {
			*lists = append(*lists, accessList{rank: added.rank, isErased: added.isErased})
		}
		list := &(*lists)[position]
		list.accesses, list.indexes = append(list.accesses, access), append(list.indexes, index)
	}
}

// listConflicts returns the conflicting transitions that clock does not include, in ascending order: all that are
// erased, and of the others at least the last one of each rank. It considers either the increments or the other accesses.
func (x accessIndex) listConflicts(accesses []Access, clock []int32, selectsIncrements bool) (indexes []int) {
	for _, access := range accesses {
		if isIncrement(access) != selectsIncrements {
			continue
		}
		byMode := x[access.Location]
		for mode := Read; byMode != nil && mode <= Write; mode++ {
			if !mode.conflictsWith(access.Mode) {
				continue
			}
			for _, list := range byMode[mode] {
				indexes = list.appendConflicts(indexes, access, int(clock[list.rank]))
			}
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (l accessList) appendConflicts(indexes []int, access Access, firstIndex int) []int {
	for position := len(l.indexes) - 1; position >= 0 && l.indexes[position] >= firstIndex; position-- {
		if l.accesses[position].conflictsWith(access) {
			if indexes = append(indexes, l.indexes[position]); !l.isErased {
				break
			}
		}
	}
	return indexes
}

// computeRaces sets clock and races of all transitions.
func (o order) computeRaces(rankCount int) {
	accesses, clocks, hasLaterRace := accessIndex{}, make([]int32, len(o)*rankCount), make([]bool, len(o))
	for index := range o {
		current := &o[index]
		if current.clock = clocks[index*rankCount:][:rankCount]; current.previous != none {
			copy(current.clock, o[current.previous].clock)
		}
		current.clock[current.rank] = int32(index + 1)
		for _, earlier := range slices.Backward(accesses.listConflicts(current.Accesses, current.clock, false)) {
			if o.happensBefore(earlier, index) {
				continue
			}
			current.races, hasLaterRace[earlier] = append(current.races, earlier), true
			for rank := 0; rank < rankCount && !o[earlier].isErased; rank++ {
				current.clock[rank] = max(current.clock[rank], o[earlier].clock[rank])
			}
		}
		for _, earlier := range accesses.listConflicts(current.Accesses, current.clock, true) {
			if !slices.Contains(current.races, earlier) {
				current.races, hasLaterRace[earlier] = append(current.races, earlier), true
				current.counterReads = append(current.counterReads, earlier)
			}
		}
		accesses.addTransition(current, index)
	}
	// An idle iteration is repeated after the change that it races with. That repetition stands for the reversal,
	// unless an earlier read of the iteration can have changed by then too.
	isRepeated := func(earlier int) bool {
		for index := o[earlier].previous; index != none && o[index].isErased; index = o[index].previous {
			if hasLaterRace[index] {
				return false
			}
		}
		return o[earlier].isErased
	}
	for index := range o {
		o[index].races = slices.DeleteFunc(o[index].races, isRepeated)
	}
}

// listInitials returns the ranks that can run first in the reversal of a race, that of later first. The reversal is
// later, after the transitions between the two that do not happen after earlier. Unless isExact, one of those is
// in a block that can continue in the reversal, because it ends with a wait.
func (o order) listInitials(earlier, later int) (ranks []int, isExact bool) {
	isSeen := make([]bool, len(o[later].clock))
	isCandidate := o.selectCandidates(earlier, later)
	addFirstTransition := func(index int) {
		isSeen[o[index].rank] = true
		for rank, value := range o[index].clock {
			if rank != o[index].rank && int(value) > earlier+1 {
				return
			}
		}
		if slices.ContainsFunc(o[index].counterReads, func(read int) bool {
			return read > earlier && !o[read].isErased && !o.happensBefore(earlier, read)
		}) {
			return
		}
		if index == later || !o.happensBefore(earlier, index) && isCandidate(index) {
			ranks = append(ranks, o[index].rank)
		}
	}
	first := later
	for o[first].previous > earlier {
		first = o[first].previous
	}
	addFirstTransition(first)
	isExact = true
	for index := earlier + 1; index < later; index++ {
		if o[index].node == o[index-1].node && o.happensBefore(earlier, index) && !o.happensBefore(earlier, index-1) {
			isExact = false
		}
		if !isSeen[o[index].rank] && !o[index].isErased {
			addFirstTransition(index)
		}
	}
	return ranks, isExact
}

// listWakers returns the transitions after start that conflict with accesses, if neither earlier runs nor what happens
// after it: the first of each rank but that of later.
func (o order) listWakers(earlier, start, later int, accesses []Access) (indexes []int) {
	isSeen := make([]bool, len(o[later].clock))
	isSeen[o[later].rank], accesses = true, compactAccesses(accesses)
	for index := earlier; index < len(o); index++ {
		if o.happensBefore(earlier, index) {
			raiseThresholds(accesses, o[index].Accesses)
			continue
		}
		if delayIncrements(accesses, o[index].Accesses); index > start && !isSeen[o[index].rank] && hasConflict(o[index].Accesses, accesses) {
			isSeen[o[index].rank], indexes = !o[index].isErased, append(indexes, index)
		}
	}
	return indexes
}
