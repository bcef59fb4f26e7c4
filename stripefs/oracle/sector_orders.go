package oracle

import (
	"cmp"
	"math/big"
	"slices"
)

// A sector persists as a whole, so it holds the result of a prefix of one linearization of its updates. A prefix gives the
// recovered content if each range has a witness, which wrote its bytes, after all contradictions, which wrote others.
// prefixSearch selects the witnesses, and so enumerates no linearizations.

// prefixSearchBudget limits the prefixSearch.stepCount of one content of a sector.
const prefixSearchBudget = 1 << 22

// updateSet is an immutable set of indexes of sectorOrder.updates.
type updateSet struct{ bits *big.Int }

func (s updateSet) unite(other updateSet) updateSet {
	return updateSet{new(big.Int).Or(s.bits, other.bits)}
}

func (s updateSet) intersect(other updateSet) updateSet {
	return updateSet{new(big.Int).And(s.bits, other.bits)}
}

func (s updateSet) subtract(other updateSet) updateSet {
	return updateSet{new(big.Int).AndNot(s.bits, other.bits)}
}

func (s updateSet) contains(index int) bool         { return s.bits.Bit(index) == 1 }
func (s updateSet) isEmpty() bool                   { return s.bits.Sign() == 0 }
func (s updateSet) isSubsetOf(other updateSet) bool { return s.subtract(other).isEmpty() }
func (s updateSet) getFirst() int                   { return int(s.bits.TrailingZeroBits()) }
func (s updateSet) getLast() int                    { return s.bits.BitLen() - 1 }

// sectorOrder is happens-before on the updates of one sector. It is immutable.
type sectorOrder struct {
	// updates is in the order in which the calls began.
	updates []*update
	// downSets and upSets hold each update with its predecessors, and with its successors.
	downSets, upSets []updateSet
	// coveringSets holds the updates of each range.
	coveringSets []updateSet
	initial, all updateSet
}

func compareCallIndexes(first, second *update) int {
	return cmp.Compare(first.callIndex, second.callIndex)
}

func (h *history) newSectorOrder(ranges []sectorRange) *sectorOrder {
	o := &sectorOrder{updates: listSectorUpdates(ranges)}
	for _, u := range o.updates {
		o.downSets = append(o.downSets, o.selectSet(o.updates, func(other *update) bool { return other == u || h.precedesUpdate(other, u) }))
		o.upSets = append(o.upSets, o.selectSet(o.updates, func(other *update) bool { return other == u || h.precedesUpdate(u, other) }))
	}
	for _, r := range ranges {
		o.coveringSets = append(o.coveringSets, o.selectSet(r.segment.updates, nil))
	}
	o.initial, o.all = o.selectSet(o.updates, (*update).isInitial), o.selectSet(o.updates, nil)
	return o
}

func (o *sectorOrder) findIndex(u *update) int {
	index, _ := slices.BinarySearchFunc(o.updates, u, compareCallIndexes)
	return index
}

// selectSet returns those of updates for which isSelected holds, or all if it is nil.
func (o *sectorOrder) selectSet(updates []*update, isSelected func(*update) bool) updateSet {
	bits := new(big.Int)
	for _, u := range updates {
		if isSelected == nil || isSelected(u) {
			bits.SetBit(bits, o.findIndex(u), 1)
		}
	}
	return updateSet{bits}
}

// removeUpward returns set without the elements of removed and their successors.
func (o *sectorOrder) removeUpward(set, removed updateSet) updateSet {
	for removed = removed.intersect(set); !removed.isEmpty(); removed = removed.intersect(set) {
		set = set.subtract(o.upSets[removed.getFirst()])
	}
	return set
}

// listLatest returns the updates of set that precede no other, in the order in which they began.
func (o *sectorOrder) listLatest(set updateSet) (latest []*update) {
	for ; !set.isEmpty(); set = set.subtract(o.downSets[set.getLast()]) {
		latest = append(latest, o.updates[set.getLast()])
	}
	slices.Reverse(latest)
	return latest
}

// prefixInterval is all down-closed sets that contain required and lie within allowed.
type prefixInterval struct{ required, allowed updateSet }

func (i prefixInterval) covers(other prefixInterval) bool {
	return i.required.isSubsetOf(other.required) && other.allowed.isSubsetOf(i.allowed)
}

func (i prefixInterval) String() string {
	return i.required.bits.Text(big.MaxBase) + "-" + i.allowed.bits.Text(big.MaxBase)
}

// race means that those of contradictions which are in a prefix precede witness, although no message orders them.
type race struct {
	witness        int
	contradictions updateSet
}

// prefixSearch finds the intervals of the prefixes that give one content.
type prefixSearch struct {
	*sectorOrder
	// ranges has the fewest witnesses first.
	ranges    []rangeMatches
	intervals []prefixInterval
	stepCount int64
}

type rangeMatches struct {
	witnesses      []int
	contradictions updateSet
}

// searchPrefixes takes the witnesses of the first ranges. It is complete unless the stepCount exceeds prefixSearchBudget.
func (o *sectorOrder) searchPrefixes(matches [][]*update) *prefixSearch {
	s := &prefixSearch{sectorOrder: o}
	for position, witnesses := range matches {
		r := rangeMatches{contradictions: o.coveringSets[position].subtract(o.selectSet(witnesses, nil))}
		for _, u := range witnesses {
			r.witnesses = append(r.witnesses, o.findIndex(u))
		}
		// Ranges with equal witnesses are one, because the last witness serves them all.
		if index := slices.IndexFunc(s.ranges, func(other rangeMatches) bool { return slices.Equal(other.witnesses, r.witnesses) }); index >= 0 {
			s.ranges[index].contradictions = s.ranges[index].contradictions.unite(r.contradictions)
		} else {
			s.ranges = append(s.ranges, r)
		}
	}
	slices.SortStableFunc(s.ranges, func(a, b rangeMatches) int { return len(a.witnesses) - len(b.witnesses) })
	s.selectWitnesses(s.ranges, prefixInterval{o.initial, o.all}, nil)
	return s
}

func (s *prefixSearch) chargeSteps(count int) (isWithinBudget bool) {
	s.stepCount += int64(count)
	return s.stepCount <= prefixSearchBudget
}

// selectWitnesses tries each witness of the first of ranges, unless another one constrains the prefix less.
func (s *prefixSearch) selectWitnesses(ranges []rangeMatches, interval prefixInterval, races []race) {
	if len(ranges) == 0 {
		s.breakCycles(interval, races)
		return
	}
	// A choice adds the race between its witness and the contradictions that are not yet ordered.
	type choice struct {
		prefixInterval
		race
	}
	isWeaker := func(first, second choice) bool {
		return first.covers(second.prefixInterval) && first.contradictions.intersect(second.allowed).isEmpty()
	}
	var choices []choice
	contradictions := ranges[0].contradictions
	for _, witness := range ranges[0].witnesses {
		if !interval.allowed.contains(witness) || !s.chargeSteps(1+len(races)+len(choices)) {
			continue
		}
		next := choice{race: race{witness, contradictions.subtract(s.downSets[witness])}}
		next.required = interval.required.unite(s.downSets[witness])
		next.allowed = s.removeUpward(interval.allowed, contradictions.intersect(s.upSets[witness]))
		next.contradictions = next.contradictions.intersect(next.allowed)
		for _, known := range races {
			if s.downSets[witness].contains(known.witness) {
				next.contradictions = next.contradictions.subtract(known.contradictions)
			}
		}
		if next.required.isSubsetOf(next.allowed) && !slices.ContainsFunc(choices, func(other choice) bool { return isWeaker(other, next) }) {
			choices = append(slices.DeleteFunc(choices, func(other choice) bool { return isWeaker(next, other) }), next)
		}
	}
	for _, next := range choices {
		extended := races
		if !next.contradictions.isEmpty() {
			extended = append(slices.Clip(races), next.race)
		}
		if s.findCycle(extended, next.required) == nil {
			s.selectWitnesses(ranges[1:], next.prefixInterval, extended)
		}
	}
}

// findCycle returns the links of a cycle of races and happens-before within prefix, or nil. A link holds the contradictions
// of one race that are, or follow, the witness of the previous one.
func (s *prefixSearch) findCycle(races []race, prefix updateSet) []updateSet {
	depths, isDone := make([]int, len(races)), make([]bool, len(races))
	var visitRace func(index int, path []updateSet) []updateSet
	visitRace = func(index int, path []updateSet) []updateSet {
		if isDone[index] || !s.chargeSteps(len(races)) {
			return nil
		}
		if depths[index] > 0 {
			return path[depths[index]-1:]
		}
		depths[index] = len(path) + 1
		later := s.upSets[races[index].witness].intersect(prefix)
		for next := range races {
			if link := races[next].contradictions.intersect(later); !link.isEmpty() {
				if cycle := visitRace(next, append(path, link)); cycle != nil {
					return cycle
				}
			}
		}
		isDone[index] = true
		return nil
	}
	for index := range races {
		if cycle := visitRace(index, nil); cycle != nil {
			return cycle
		}
	}
	return nil
}

// breakCycles adds the largest intervals within interval that have no cycle.
func (s *prefixSearch) breakCycles(interval prefixInterval, races []race) {
	// An update that closes a cycle by itself needs no branch.
	if s.findCycle(races, interval.allowed) != nil {
		for index := range s.updates {
			isOptional := interval.allowed.contains(index) && !interval.required.contains(index)
			if isOptional && s.findCycle(races, interval.required.unite(s.downSets[index])) != nil {
				interval.allowed = interval.allowed.subtract(s.upSets[index])
			}
		}
	}
	isCovered := slices.ContainsFunc(s.intervals, func(known prefixInterval) bool { return known.covers(interval) })
	if isCovered || !s.chargeSteps(1+len(s.intervals)) {
		return
	}
	cycle := s.findCycle(races, interval.allowed)
	if cycle == nil {
		s.intervals = append(slices.DeleteFunc(s.intervals, interval.covers), interval)
	}
	for _, link := range cycle {
		if link.intersect(interval.required).isEmpty() {
			s.breakCycles(prefixInterval{interval.required, s.removeUpward(interval.allowed, link)}, races)
		}
	}
}
