package explicit

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// levelWork bounds the work of planning one level of a sample, in operations on one word or node.
const levelWork = 200_000_000

// stratum is a part of the states with one top and one number of holes.
//
// A state's top is its latest micro-operation, and its holes are the minimal micro-operations
// before the top that it lacks. The two determine the state, so strata are disjoint.
type stratum struct {
	_ struct{} `cbor:",toarray"` // A payload can hold thousands of strata.
	// Top is -1 for the empty state.
	Top       persistence.Node
	HoleCount int
	// Size is the number of leading states, of which Quota evenly spaced ones are selected.
	Size  int64
	Quota int64
	// First and End delimit the selected states that belong to this part.
	First int64
	End   int64
}

// sample is a region of a state space that exceeds the state budget.
type sample struct {
	*closures
	strata []stratum
}

// planSample selects at most budget states: all with no hole, then all with one hole and so on,
// until a level does not fit. That level is spread evenly over the tops. The states with no hole
// get at most half of the budget, so that every sample tests lost operations. A level that is too
// expensive to count is cut short and is the last, so that planning takes a few seconds at most.
func planSample(c *closures, budget int64) *sample {
	s := &sample{closures: c}
	allTops := append([]persistence.Node{-1}, c.persistNodes...)
	for _, top := range selectEvenly(allTops, (budget+1)/2) {
		s.strata = append(s.strata, stratum{Top: top, Size: 1, Quota: 1, End: 1})
	}
	topCount := max(levelWork/4/int64(c.graph.GetNodeCount()+1), 1) // Each top needs a closure.
	budget -= int64(len(s.strata))
	tops := selectEvenly(c.persistNodes, min(topCount, budget))
	for holeCount, isComplete := 1, true; budget > 0 && len(tops) > 0 && isComplete; holeCount++ {
		var level []stratum
		workLimit := s.work + levelWork
		for index, top := range tops {
			size, isWhole := s.countStratum(top, holeCount, s.work+(workLimit-s.work)/int64(len(tops)-index))
			if isComplete = isComplete && isWhole; size > 0 {
				level = append(level, stratum{Top: top, HoleCount: holeCount, Size: size})
			}
		}
		// The smallest strata come first, so that what they leave of an equal share goes to the others.
		slices.SortStableFunc(level, func(a, b stratum) int { return cmp.Compare(a.Size, b.Size) })
		tops = tops[:0]
		for index, part := range level {
			tops = append(tops, part.Top)
			part.Quota = min(part.Size, budget/int64(len(level)-index))
			part.End = part.Quota
			budget -= part.Quota
			if part.Quota > 0 {
				s.strata = append(s.strata, part)
			}
		}
	}
	// Strata with near tops share most images, so they go to the same unit.
	slices.SortStableFunc(s.strata, func(a, b stratum) int { return cmp.Compare(a.Top, b.Top) })
	return s
}

// selectEvenIndexes returns at most limit evenly spaced indexes below count, including the last.
func selectEvenIndexes(count int, limit int64) []int {
	indexes := make([]int, min(int64(count), limit))
	for position := range indexes {
		indexes[position] = (position+1)*count/len(indexes) - 1
	}
	return indexes
}

func selectEvenly(nodes []persistence.Node, limit int64) []persistence.Node {
	var selected []persistence.Node
	for _, index := range selectEvenIndexes(len(nodes), limit) {
		selected = append(selected, nodes[index])
	}
	return selected
}

// getPrefix returns the state that holds all micro-operations up to top.
func (s *sample) getPrefix(top persistence.Node) persistence.Set {
	prefix := slices.Clone(s.persistSet)
	prefix.KeepPrefix(top + 1)
	return prefix
}

// visitHolePrefixes calls visit, in lexicographic order, for each choice of the first holeCount-1
// holes below top. visit receives the state with those holes and the candidates for the last hole.
func (s *sample) visitHolePrefixes(top persistence.Node, holeCount int, visit func(state, candidates persistence.Set) bool) {
	states, candidates := make([]persistence.Set, holeCount), make([]persistence.Set, holeCount)
	for depth := range holeCount {
		states[depth], candidates[depth] = s.getPrefix(top), s.getPrefix(top)
	}
	candidates[0].Subtract(s.getBelow(top))
	var descend func(depth int) bool
	descend = func(depth int) bool {
		if depth == holeCount-1 {
			return visit(states[depth], candidates[depth])
		}
		for hole := range candidates[depth].GetNodes() {
			candidates[depth].Remove(hole) // Later holes of a state are larger nodes.
			copy(states[depth+1], states[depth])
			copy(candidates[depth+1], candidates[depth])
			states[depth+1].Subtract(s.getAbove(hole))
			candidates[depth+1].Subtract(s.getAbove(hole))
			if !descend(depth + 1) {
				return false
			}
		}
		return true
	}
	descend(0)
}

// countStratum returns the number of states of a stratum, or of the leading ones that it has
// counted when s.work reaches workLimit.
func (s *sample) countStratum(top persistence.Node, holeCount int, workLimit int64) (size int64, isWhole bool) {
	isWhole = true
	s.visitHolePrefixes(top, holeCount, func(_, candidates persistence.Set) bool {
		size += int64(candidates.CountNodes())
		s.work += int64(len(candidates))
		isWhole = holeCount == 1 || s.work < workLimit
		return isWhole
	})
	return size, isWhole
}

// getRank returns the position in the stratum of its selected state with the given index. The
// phase depends on the top, so that neighbouring strata select different holes.
func (t stratum) getRank(index int64) int64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	phase, _ := bits.Mul64(uint64(t.Top)*goldenRatio, uint64(t.Size))
	high, low := bits.Mul64(uint64(index), uint64(t.Size))
	low, carry := bits.Add64(low, phase, 0)
	rank, _ := bits.Div64(high+carry, low, uint64(t.Quota))
	return int64(rank)
}

func (s *sample) iterateStates() iter.Seq[persistence.Set] {
	return func(yield func(persistence.Set) bool) {
		for _, part := range s.strata {
			if !s.visitStratum(part, yield) {
				return
			}
		}
	}
}

// visitStratum yields the selected states of part, and returns false as soon as yield does.
func (s *sample) visitStratum(part stratum, yield func(persistence.Set) bool) bool {
	if part.HoleCount == 0 {
		return yield(s.getPrefix(part.Top))
	}
	result := s.graph.NewSet()
	proceed, index, rank, selectedRank := true, part.First, int64(0), part.getRank(part.First)
	s.visitHolePrefixes(part.Top, part.HoleCount, func(state, candidates persistence.Set) bool {
		if candidateCount := int64(candidates.CountNodes()); rank+candidateCount <= selectedRank {
			rank += candidateCount
			return true
		}
		for hole := range candidates.GetNodes() {
			if rank++; rank <= selectedRank {
				continue
			}
			copy(result, state)
			result.Subtract(s.getAbove(hole))
			proceed = yield(result)
			if index++; !proceed || index == part.End {
				return false
			}
			selectedRank = part.getRank(index)
		}
		return true
	})
	return proceed
}

func (s *sample) getStateCount() int64 {
	var stateCount int64
	for _, part := range s.strata {
		stateCount += part.End - part.First
	}
	return stateCount
}

func (s *sample) isExclusive() bool { return false }

func (s *sample) getPayload() payload { return payload{Strata: s.strata} }

// removePilot moves one state of each of at most stateCount evenly spaced strata to a new sample.
func (s *sample) removePilot(stateCount int64) *sample {
	pilot := &sample{closures: s.closures}
	for _, index := range selectEvenIndexes(len(s.strata), stateCount) {
		part := s.strata[index]
		part.End = part.First + 1
		pilot.strata = append(pilot.strata, part)
		s.strata[index].First++
	}
	s.strata = slices.DeleteFunc(s.strata, func(part stratum) bool { return part.First == part.End })
	return pilot
}

// splitRegion returns at most partCount samples of equal size.
func (s *sample) splitRegion(partCount int, _ int64) []region {
	partSize := (s.getStateCount() + int64(partCount) - 1) / int64(partCount)
	var parts []region
	var current *sample
	var freeCount int64
	for _, rest := range s.strata {
		for rest.First < rest.End {
			if freeCount == 0 {
				current, freeCount = &sample{closures: s.closures}, partSize
				parts = append(parts, current)
			}
			part := rest
			part.End = min(rest.End, rest.First+freeCount)
			current.strata = append(current.strata, part)
			freeCount -= part.End - part.First
			rest.First = part.End
		}
	}
	return parts
}
