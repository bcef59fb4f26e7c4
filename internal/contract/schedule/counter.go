package schedule

import (
	"math"
	"slices"
)

// A counter is a location that only has the modes Increment and Read. The increment number n of a phase, from 0, has
// the range from n to n+1. A read from n on says that its rank gets one result after any n or fewer increments. It
// races with the further ones, but does not happen before them: any other increment could take their position. A read
// from 0 to n says that its result needs n increments.

// CountIncrements returns the number of increments of a counter in the current phase.
func (c *Controller) CountIncrements(location uint64) int64 { return c.counters[location] }

func isIncrement(access Access) bool { return access.Mode == Increment }

// numberIncrements sets the ranges of the increments among accesses.
func (p *phase) numberIncrements(accesses []Access) {
	for index := range accesses {
		if access := &accesses[index]; isIncrement(*access) {
			access.Start, access.End = p.counters[access.Location], p.counters[access.Location]+1
			p.counters[access.Location]++
		}
	}
}

// renumberIncrements returns a superset of the compacted accesses of a sleeping block, if that ran after counters
// increments. Its reads tolerate fewer increments of other ranks, by the number of its own.
func renumberIncrements(accesses []Access, counters map[uint64]int64) []Access {
	renumbered := slices.Clip(accesses)
	for _, increment := range accesses {
		for index := 0; isIncrement(increment) && index < len(accesses); index++ {
			switch added, count := accesses[index], increment.End-increment.Start; {
			case added == increment:
				added.End = counters[added.Location] + count
				renumbered = append(renumbered, added)
			case added.Location == increment.Location:
				added.Start -= count
				renumbered = append(renumbered, added)
			}
		}
	}
	return renumbered
}

// raiseThresholds makes each element of reads that tolerates increments also tolerate those in omitted.
func raiseThresholds(reads, omitted []Access) {
	for _, increment := range omitted {
		for index := 0; isIncrement(increment) && index < len(reads); index++ {
			if read := &reads[index]; read.Location == increment.Location && read.Mode == Read && read.End == math.MaxInt64 {
				read.Start += increment.End - increment.Start
			}
		}
	}
}

// delayIncrements extends each increment in accesses by the number of those in preceding.
func delayIncrements(accesses, preceding []Access) {
	for _, increment := range preceding {
		for index := 0; isIncrement(increment) && index < len(accesses); index++ {
			if delayed := &accesses[index]; delayed.Location == increment.Location && isIncrement(*delayed) {
				delayed.End += increment.End - increment.Start
			}
		}
	}
}

// countIncrements returns the number of increments of each location in o.
func (o order) countIncrements() map[uint64]int64 {
	counters := map[uint64]int64{}
	for index := range o {
		for _, access := range o[index].Accesses {
			if isIncrement(access) {
				counters[access.Location] = access.End
			}
		}
	}
	return counters
}

// readsCounter reports whether step reads a counter that p increments.
func (p *phase) readsCounter(step transition) bool {
	return slices.ContainsFunc(step.Accesses, func(a Access) bool { return a.Mode == Read && p.counters[a.Location] > 0 })
}

// selectCandidates says which transitions between earlier and later may begin the reversal of their race. Moving an
// increment can change the result of a read that it commutes with, so with counters only those that later needs may.
func (o order) selectCandidates(earlier, later int) func(index int) bool {
	if !o[later].hasCounterReads {
		return func(int) bool { return true }
	}
	isNeeded := make([]bool, later+1-earlier)
	isNeeded[later-earlier] = true
	for index := later; index > earlier; index-- {
		if !isNeeded[index-earlier] {
			continue
		}
		for _, other := range append(slices.Clip(o[index].races), o[index].previous) {
			if other > earlier && !o.happensBefore(earlier, other) && (other == o[index].previous || !o[other].isErased) {
				isNeeded[other-earlier] = true
			}
		}
	}
	return func(index int) bool { return isNeeded[index-earlier] }
}

// isAwaited reports whether accesses increment a counter that a waiting rank has read.
func (c *Controller) isAwaited(accesses []Access) bool {
	return slices.ContainsFunc(accesses, func(increment Access) bool {
		isRead := func(read Access) bool { return read.Location == increment.Location }
		return isIncrement(increment) && slices.ContainsFunc(c.ranks, func(state rankState) bool {
			return state.wait != nil && slices.ContainsFunc(state.wait.accesses, isRead)
		})
	})
}
