package confirm

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/sdk/task"
)

// CompleteAssumptions returns what Servers.ListAssumptions lacks to exclude suspect, which must be resolved.
func (c *Confirmer) CompleteAssumptions(suspect Suspect) explain.Proof {
	g, tails := c.index.graph, map[persistence.Node]explain.Tail{}
	if suspect.IsSecondCrash {
		return c.completeRestartAssumptions(suspect)
	}
	for _, tail := range c.index.tails {
		tails[tail.Node] = c.index.describeTail(tail)
	}
	rules := assumption.NewRules(c.servers.ListAssumptions()...)
	return explain.CompleteAssumptions(g.Table, tails, suspect.Leaves, c.getRefutedUnderRules(), rules)
}

// TestUnrefuted returns the crashes of suspect that real servers may have, also under Servers.ListAssumptions.
func (c *Confirmer) TestUnrefuted(suspect Suspect) guard.Guard {
	table := c.index.graph.Table
	return table.And(table.Or(suspect.Guards...), c.getRefutedUnderRules().Not())
}

// getRefutedUnderRules returns the union of the refuted cubes that stay refuted under Servers.ListAssumptions. A rule can
// make an unsynced write take effect, so the discard of such data by recovery then refutes nothing.
func (c *Confirmer) getRefutedUnderRules() guard.Guard {
	table, isDiscardable := c.index.graph.Table, map[persistence.Node]bool{}
	if slices.ContainsFunc(c.servers.ListAssumptions(), func(text string) bool {
		a, _ := assumption.ParseText(text)
		return a.Relation == assumption.Before && a.First.Call == "write"
	}) {
		for _, change := range slices.Concat(c.index.callChanges...) {
			isDiscardable[change.node] = change.needsSyncedLength
		}
	}
	return table.Or(slices.DeleteFunc(slices.Clone(c.refutedCubes), func(cube guard.Guard) (needsData bool) {
		table.VisitLiterals(cube, func(node persistence.Node, isIn bool) { needsData = needsData || isIn && isDiscardable[node] })
		return needsData
	})...)
}

// describeTail attributes tail to the first write that extends it, and its loss to the last truncate that cuts data there.
func (x *classIndex) describeTail(tail graph.Change) explain.Tail {
	calls, hasData := x.graph.Trace.Calls, false
	described := explain.Tail{Extension: tail.Node, Begin: x.graph.GetEventNode(calls[tail.Call].Begin), Truncate: finding.NoNode}
	for _, index := range slices.Backward(tail.ExtendingCalls) {
		if nodes := x.callNodes[index]; len(nodes) > 0 {
			described.Extension = nodes[0]
		}
	}
	for index := range calls[:tail.Call+1] {
		switch call := &calls[index]; {
		case call.FileID != tail.FileID:
		case call.Name == "write":
			hasData = hasData || call.Offset+int64(len(call.Data)) > tail.Offset
		case hasData && (call.Name == "truncate" || call.Name == "create") && call.Offset <= tail.Offset && len(x.callNodes[index]) > 0:
			described.Truncate = x.callNodes[index][0]
		}
	}
	return described
}

func (c *Confirmer) completeRestartAssumptions(suspect Suspect) explain.Proof {
	table, failures, texts := c.index.graph.Table, []task.Failure(nil), c.servers.ListAssumptions()
	for _, leaf := range suspect.Leaves {
		failures = append(failures, *leaf.Failure)
	}
	damage := assumption.MoveToRestart(finding.NewOperationIndex(table.GetGraph(), suspect.Layer).DescribeEdges(nil, failures))
	added := suspect.Pairs.CompleteRules(suspect.Guards, c.getRefutedUnderRules().Not(), texts)
	return explain.Proof{Assumptions: append(added, assumption.NewRules(texts...).ListMissing(damage)...)}
}
