package relaxed

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// FindSimilarCrash returns a small crash of recorded, the ordinary graph of the same execution, that has the ranks'
// progress and the changes that cube includes. It need not lack those that cube excludes.
func (g *Graph) FindSimilarCrash(recorded *persistence.Graph, cube guard.Cube) persistence.Set {
	included, pair, t := g.CloseCube(cube), recorded.NewSet(), recorded.Trace
	hasEvent := func(event int32) bool { return included.Contains(g.GetEventNode(event)) }
	for index := range int32(len(t.Events)) {
		event := &t.Events[index]
		if event.Call == trace.None {
			continue
		}
		first, end := recorded.GetPersistNodes(index)
		relaxedCall, changes := &g.Trace.Calls[event.Call], g.history.calls[event.Call].changes
		isIncluded := func(c *change) bool {
			return included.Contains(c.node) && (c.journalIDs == nil) == (event.Op == trace.Write)
		}
		switch {
		case event.Op == trace.CallBegin && hasEvent(relaxedCall.Begin),
			event.Op == trace.CallEnd && hasEvent(relaxedCall.End),
			event.Op == trace.Mark && hasEvent(relaxedCall.Begin):
			pair.Add(recorded.GetEventNode(index))
		case first < end && slices.ContainsFunc(changes, isIncluded):
			for node := first; node < end; node++ {
				pair.Add(node)
			}
		}
	}
	recorded.CloseDownward(pair)
	return pair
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
