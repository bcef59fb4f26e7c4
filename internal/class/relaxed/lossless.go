package relaxed

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// Domain is the crashes in which some changes persist before their calls return.
type Domain struct {
	Condition guard.Guard
	// Rewrite returns a guard that equals its argument where Condition holds. The loss of a forced change there includes that its
	// call has not returned, so the order of the graph refutes it without a search over the clauses of Condition.
	Rewrite func(guard.Guard) guard.Guard
}

// NewLosslessDomain returns the crashes in which the changes of every call that has returned have persisted.
// With isDataIncluded false, it is about names and sizes only.
func (g *Graph) NewLosslessDomain(isDataIncluded bool) Domain {
	return g.forceChanges(func(c *change) bool { return isDataIncluded || c.journalIDs != nil })
}

// ListSyncDomains returns one domain for each sync call that a line of the program could add against the loss of
// one of nodes. It has the crashes that remain with that call.
func (g *Graph) ListSyncDomains(nodes []persistence.Node) (domains []Domain) {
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
		domains = append(domains, g.forceChanges(func(c *change) bool { return isSynced[callSite{c.call.Name, c.call.Site}] }))
	}
	return domains
}

type callSite struct {
	name string
	site int32
}

// forceChanges returns the domain in which each selected change persists before its call returns.
func (g *Graph) forceChanges(isSelected func(*change) bool) Domain {
	var clauses []guard.Guard
	returnGuards := slices.Repeat([]guard.Guard{guard.False}, g.GetNodeCount())
	for index := range g.history.calls {
		current := &g.history.calls[index]
		if current.isSetup() || len(current.changes) == 0 {
			continue
		}
		var selected []guard.Guard
		hasReturned := g.Table.NewLiteral(g.GetEventNode(g.Trace.Calls[index].End))
		for _, c := range current.changes {
			if isSelected(c) {
				selected, returnGuards[c.node] = append(selected, c.getGuard(g.Table)), hasReturned
			}
		}
		clauses = append(clauses, g.Table.Or(hasReturned.Not(), g.Table.And(selected...)))
	}
	rewrite := g.Table.NewSubstitution(func(node persistence.Node) guard.Guard {
		return g.Table.Or(g.Table.NewLiteral(node), returnGuards[node])
	})
	return Domain{g.Table.And(clauses...), rewrite}
}
