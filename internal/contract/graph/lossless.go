package graph

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// Domain is the crashes in which some changes persist before their calls return.
type Domain struct {
	Condition guard.Guard
	// Rewrite returns a guard that equals its argument where Condition holds. The loss of a forced change there includes that its
	// call has not returned, so the order of the graph refutes it without a search over the clauses of Condition.
	Rewrite func(guard.Guard) guard.Guard
	// SyncedSites, in a result of ListSyncDomains, are those of the calls whose changes persist.
	SyncedSites []CallSite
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
		var syncedSites []CallSite
		isSynced := map[callSite]bool{}
		for _, other := range g.history.calls {
			isSameSync := len(other.changes) > 0 && other.group == lost.group &&
				slices.Equal(other.listSyncedIDs(), lost.listSyncedIDs())
			if isSameSync && other.Rank == lost.Rank && other.phase == lost.phase && !isSynced[callSite{other.Name, other.Site}] {
				syncedSites = append(syncedSites, GetCallSite(g.Trace, other.Call))
				isSynced[callSite{other.Name, other.Site}], isListed[other.Site] = true, true
			}
		}
		domains = append(domains, g.forceChanges(func(c *change) bool { return isSynced[callSite{c.call.Name, c.call.Site}] }))
		domains[len(domains)-1].SyncedSites = syncedSites
	}
	return domains
}

type callSite struct {
	name string
	site int32
}

// CallSite identifies the calls of one call stack in every execution.
type CallSite struct {
	name string
	site trace.Site
}

// GetCallSite returns the site of a call of t.
func GetCallSite(t *trace.Trace, call *trace.Call) CallSite {
	if call.Site == trace.None {
		return CallSite{name: call.Name}
	}
	return CallSite{call.Name, t.Sites[call.Site]}
}

// ListCallNodes returns the nodes of the changes of each element of Trace.Calls.
func (g *Graph) ListCallNodes() [][]persistence.Node {
	return g.selectCallNodes(func(*change) bool { return true })
}

func (g *Graph) selectCallNodes(isSelected func(*change) bool) [][]persistence.Node {
	callNodes := make([][]persistence.Node, len(g.history.calls))
	for index := range g.history.calls {
		for _, c := range g.history.calls[index].changes {
			if !c.call.isSetup() && isSelected(c) {
				callNodes[index] = append(callNodes[index], c.node)
			}
		}
	}
	return callNodes
}

// forceChanges returns the domain in which each selected change persists before its call returns.
func (g *Graph) forceChanges(isSelected func(*change) bool) Domain {
	callNodes := g.selectCallNodes(isSelected)
	hasReturned := slices.Repeat([]guard.Guard{guard.False}, len(callNodes))
	for index, nodes := range callNodes {
		if len(nodes) > 0 {
			hasReturned[index] = g.Table.NewLiteral(g.GetEventNode(g.Trace.Calls[index].End))
		}
	}
	return NewForcedDomain(g.Table, callNodes, hasReturned)
}

// NewForcedDomain returns the crashes of any graph in which callNodes[i] have persisted if isForced[i] holds.
func NewForcedDomain(table *guard.Table, callNodes [][]persistence.Node, isForced []guard.Guard) Domain {
	var clauses []guard.Guard
	nodeGuards := slices.Repeat([]guard.Guard{guard.False}, table.GetGraph().GetNodeCount())
	for index, nodes := range callNodes {
		if isForced[index] == guard.False {
			continue
		}
		var literals []guard.Guard
		for _, node := range nodes {
			literals, nodeGuards[node] = append(literals, table.NewLiteral(node)), isForced[index]
		}
		clauses = append(clauses, table.Or(isForced[index].Not(), table.And(literals...)))
	}
	rewrite := table.NewSubstitution(func(node persistence.Node) guard.Guard { return table.Or(table.NewLiteral(node), nodeGuards[node]) })
	return Domain{Condition: table.And(clauses...), Rewrite: rewrite}
}
