package graph

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	tracefile "lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/trace"
)

// FindSimilarCrash returns a small crash of recorded that has the ranks' progress and the changes that cube includes. It need not
// lack those that cube excludes. recorded is the ordinary graph of an execution in which each rank makes the calls of g.
func (g *Graph) FindSimilarCrash(recorded *persistence.Graph, cube guard.Cube) persistence.Set {
	included, pair, t := g.CloseCube(cube), recorded.NewSet(), recorded.Trace
	hasEvent := func(event int32) bool { return included.Contains(g.GetEventNode(event)) }
	callIndexes, finders := g.matchCalls(t), make([]tracefile.SliceFinder, len(t.Servers))
	for index := range int32(len(t.Events)) {
		event := &t.Events[index]
		if event.Call == trace.None {
			continue
		}
		first, end := recorded.GetPersistNodes(index)
		relaxedCall, current := &g.Trace.Calls[callIndexes[event.Call]], &g.history.calls[callIndexes[event.Call]]
		isIncluded := func(c *change) bool {
			return included.Contains(c.node) && (c.journalIDs == nil) == (event.Op == trace.Write || event.Op == trace.Truncate)
		}
		switch {
		case event.Op == trace.CallBegin && hasEvent(relaxedCall.Begin),
			event.Op == trace.CallEnd && hasEvent(relaxedCall.End),
			event.Op == trace.Mark && hasEvent(relaxedCall.Begin):
			pair.Add(recorded.GetEventNode(index))
		case first < end && hasEvent(relaxedCall.Begin) && slices.ContainsFunc(current.changes, isIncluded):
			position, isInCall := finders[event.Process].FindInCall(t, event.Call, event.Data)
			isLost := func(effect persistence.Effect) bool {
				if !isInCall || effect.Kind != persistence.SetSector {
					return false
				}
				// The changes of a write start with one per sector.
				offset := current.Offset%g.history.sectorSize + int64(position) + max(0, effect.Offset-event.Offset)
				return !included.Contains(current.changes[min(int(offset/g.history.sectorSize), len(current.changes)-1)].node)
			}
			for node := first; node < end; node++ {
				if !slices.ContainsFunc(recorded.GetEffects(node), isLost) {
					pair.Add(node)
				}
			}
		}
	}
	recorded.CloseDownward(pair)
	return pair
}

// matchCalls returns the index in g of each call of t.
func (g *Graph) matchCalls(t *trace.Trace) []int {
	rankCalls, indexes := map[int32][]int{}, make([]int, len(t.Calls))
	for index := range g.Trace.Calls {
		rank := g.Trace.Calls[index].Rank
		rankCalls[rank] = append(rankCalls[rank], index)
	}
	for index := range indexes {
		rank := t.Calls[index].Rank
		indexes[index], rankCalls[rank] = rankCalls[rank][0], rankCalls[rank][1:]
	}
	return indexes
}

// CloseCube returns the smallest pair that satisfies cube.
func (g *Graph) CloseCube(cube guard.Cube) persistence.Set {
	pair := g.NewSet()
	for _, node := range cube.In {
		pair.Add(node)
	}
	g.CloseDownward(pair)
	return pair
}
