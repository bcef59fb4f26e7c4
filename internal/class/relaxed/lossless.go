package relaxed

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// NewLosslessGuard returns the condition that the changes of every call that has returned have persisted.
// With isDataIncluded false, it is about names and sizes only.
func (g *Graph) NewLosslessGuard(isDataIncluded bool) guard.Guard {
	return g.forceChanges(func(c *change) bool { return isDataIncluded || c.journalIDs != nil })
}

// ListSyncGuards returns one condition for each sync call that a line of the program could add against the loss of
// one of nodes. It holds for the crashes that remain with that call.
func (g *Graph) ListSyncGuards(nodes []persistence.Node) (guards []guard.Guard) {
	isLost, isListed := g.NewSet(), map[int32]bool{}
	for _, node := range nodes {
		isLost.Add(node)
	}
	for index := range g.history.calls {
		lost := &g.history.calls[index]
		if lost.isSetup() || isListed[lost.Site] || !slices.ContainsFunc(lost.changes, func(c *change) bool { return isLost.Contains(c.node) }) {
			continue
		}
		isSynced, first := map[callSite]bool{}, lost.changes[0]
		for _, other := range g.history.calls {
			isSameSync := len(other.changes) > 0 && other.changes[0].group == first.group &&
				slices.Equal(other.changes[0].syncedIDs, first.syncedIDs)
			if isSameSync && other.Rank == lost.Rank && other.phase == lost.phase {
				isSynced[callSite{other.Name, other.Site}], isListed[other.Site] = true, true
			}
		}
		guards = append(guards, g.forceChanges(func(c *change) bool { return isSynced[callSite{c.call.Name, c.call.Site}] }))
	}
	return guards
}

type callSite struct {
	name string
	site int32
}

// forceChanges returns the condition that each selected change persists before its call returns.
func (g *Graph) forceChanges(isSelected func(*change) bool) guard.Guard {
	var clauses []guard.Guard
	for index := range g.history.calls {
		for _, c := range g.history.calls[index].changes {
			if !c.call.isSetup() && isSelected(c) {
				hasReturned := g.Table.NewLiteral(g.GetEventNode(g.Trace.Calls[index].End))
				clauses = append(clauses, g.Table.Or(hasReturned.Not(), c.getGuard(g.Table)))
			}
		}
	}
	return g.Table.And(clauses...)
}
