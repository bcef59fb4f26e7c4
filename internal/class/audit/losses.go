package audit

import (
	"math/rand/v2"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// Prediction is what the classes say about pairs.
type Prediction struct {
	PredictFailure func(pair persistence.Set) bool
	// FailingPairs are the starting points of the search for verdict boundaries. Those that pass are ignored.
	FailingPairs []persistence.Set
}

// SelectPairs yields up to limit distinct pairs: all states if there are at most limit, and otherwise the other selections in turn.
func (s *Selector) SelectPairs(limit int, prediction Prediction) Pairs {
	if states, isComplete := s.listStates(limit); isComplete {
		return s.takeDistinct(s.selectAllStates(states), limit)
	}
	losses := interleavePairs(
		s.selectRandomLosses(), s.selectSingleLosses(), s.selectCallLosses(), s.selectSyncLosses(), s.selectVerdictBoundaries(prediction))
	return s.takeDistinct(interleavePairs(losses, s.selectKills(s.callCuts)), limit)
}

// SelectWholeImages yields up to limit distinct pairs, of which already the first few lose operations in different ways.
func (s *Selector) SelectWholeImages(limit int) Pairs {
	losses := interleavePairs(s.selectRandomLosses(), s.selectSingleLosses(), s.selectSyncLosses(), s.selectCallLosses())
	return s.takeDistinct(losses, limit)
}

func (s *Selector) drawCall(random *rand.Rand) []persistence.Node {
	return drawElement(random, drawElement(random, s.sites).calls)
}

// selectSingleLosses yields the latest crashes that lose one node: first the last and the first sector of the last call of
// each site, where an error in a range shows, and then any.
func (s *Selector) selectSingleLosses() Pairs {
	random := s.newRandom(1)
	return func(yield func(persistence.Set) bool) {
		for _, index := range random.Perm(len(s.sites)) {
			calls := s.sites[index].calls
			sectors := s.listSectors(calls[len(calls)-1])
			if len(sectors) > 0 && (!yield(s.BuildLatestPair(sectors[len(sectors)-1])) || !yield(s.BuildLatestPair(sectors[0]))) {
				return
			}
		}
		interleavePairs(
			s.repeatDraw(func() persistence.Set { return s.BuildLatestPair(drawElement(random, s.drawCall(random))) }),
			permuteElements(random, s.persistNodes, func(lost persistence.Node) persistence.Set { return s.BuildLatestPair(lost) }),
		)(yield)
	}
}

// selectSyncLosses yields kills, and one or two losses, at the cuts next to marks, syncs and renames.
func (s *Selector) selectSyncLosses() Pairs {
	random := s.newRandom(2)
	return interleavePairs(
		s.repeatDraw(func() persistence.Set {
			cut := drawElement(random, s.syncCuts)
			unforced := s.listUnforced(s.buildPair(cut))
			var lost []persistence.Node
			for range min(len(unforced), 1+random.IntN(2)) {
				lost = append(lost, drawElement(random, unforced))
			}
			return s.buildPair(cut, lost...)
		}),
		s.selectKills(s.syncCuts))
}

// selectKills yields the crash without a loss at each of cuts.
func (s *Selector) selectKills(cuts []persistence.Node) Pairs {
	return permuteElements(s.newRandom(0), cuts, func(cut persistence.Node) persistence.Set { return s.buildPair(cut) })
}

// selectCallLosses yields losses of all sectors or all micro-operations of calls.
func (s *Selector) selectCallLosses() Pairs {
	random := s.newRandom(3)
	return s.repeatDraw(func() persistence.Set {
		var lost []persistence.Node
		for range 1 + random.IntN(3) {
			nodes := s.drawCall(random)
			if random.IntN(4) > 0 {
				nodes = s.listSectors(nodes)
			}
			lost = append(lost, nodes...)
		}
		return s.buildPair(drawElement(random, []persistence.Node{drawElement(random, s.callCuts), s.getFinalCut()}), lost...)
	})
}

// selectRandomLosses yields random subsets of the unforced nodes, at the latest cut at which a random call is not durable.
func (s *Selector) selectRandomLosses() Pairs {
	random, class := s.newRandom(4), s.graph.NewClass()
	return s.repeatDraw(func() persistence.Set {
		var excluded []persistence.Node
		node := drawElement(random, s.drawCall(random))
		if sync := s.graph.GetForcingEvent(node); sync != trace.None {
			excluded = append(excluded, s.graph.GetEventNode(sync))
		}
		if event := s.graph.GetEvent(node); random.IntN(4) == 0 {
			excluded = append(excluded, s.graph.GetEventNode(event+random.Int32N(int32(len(s.graph.Trace.Events))-event)))
		}
		return s.drawLosses(random, class, s.BuildLatestPair(excluded...))
	})
}

// drawLosses removes a random subset of the unforced nodes from pair, with the nodes that they precede, and returns pair.
func (s *Selector) drawLosses(random *rand.Rand, class *persistence.Class, pair persistence.Set) persistence.Set {
	class.Undo(0)
	unforced := s.listUnforced(pair)
	lossProbability := drawElement(random, []float64{0.5, 0.25, 0.875, 3 / float64(len(unforced)+3)})
	random.Shuffle(len(unforced), func(i, j int) { unforced[i], unforced[j] = unforced[j], unforced[i] })
	// A node that is kept also keeps those below it. Otherwise every long chain would end near its start.
	lost := slices.DeleteFunc(unforced, func(node persistence.Node) bool {
		return (random.Float64() >= lossProbability || !class.Exclude(node)) && class.Include(node)
	})
	pair.Intersect(s.BuildLatestPair(lost...))
	return pair
}

// selectVerdictBoundaries yields pairs that differ in one node and in their predicted verdict. It bisects between a
// random pair and one with the other prediction.
func (s *Selector) selectVerdictBoundaries(prediction Prediction) Pairs {
	return func(yield func(persistence.Set) bool) {
		predictFailure := prediction.PredictFailure
		failing := slices.DeleteFunc(slices.Clone(prediction.FailingPairs), func(pair persistence.Set) bool {
			return !predictFailure(pair)
		})
		if len(failing) == 0 || predictFailure(s.graph.NewSet()) {
			return
		}
		random, passing := s.newRandom(5), s.graph.NewSet()
		for pair := range s.selectRandomLosses() {
			other := passing
			if !predictFailure(pair) {
				passing, other = pair, drawElement(random, failing)
			}
			lower, upper := pair, slices.Clone(pair)
			upper.AddAll(other)
			if predictFailure(upper) == predictFailure(lower) {
				lower = other
			}
			lower, upper = bisectPairs(lower, upper, predictFailure)
			if !yield(slices.Clone(lower)) || !yield(slices.Clone(upper)) {
				return
			}
		}
	}
}

// bisectPairs requires that lower is a subset of upper, and that predictFailure differs on them.
func bisectPairs(lower, upper persistence.Set, predictFailure func(persistence.Set) bool) (_, _ persistence.Set) {
	difference := slices.Clone(upper)
	difference.Subtract(lower)
	lowerFails := predictFailure(lower)
	for nodes := slices.Collect(difference.GetNodes()); len(nodes) > 1; {
		middle := slices.Clone(lower)
		for _, node := range nodes[:len(nodes)/2] {
			middle.Add(node)
		}
		if predictFailure(middle) == lowerFails {
			lower, nodes = middle, nodes[len(nodes)/2:]
		} else {
			upper, nodes = middle, nodes[:len(nodes)/2]
		}
	}
	return lower, upper
}
