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
func (c *Confirmer) CompleteAssumptions(suspect Suspect) (explain.Proof, error) {
	g, tails := c.index.graph, map[persistence.Node]explain.Tail{}
	if suspect.IsSecondCrash {
		return c.completeRestartAssumptions(suspect)
	}
	for _, tail := range c.index.tails {
		tails[tail.Node] = c.index.describeTail(tail)
	}
	rules := assumption.NewRules(c.servers.ListAssumptions()...)
	return explain.CompleteAssumptions(g.Table, tails, suspect.Leaves, g.Table.Or(c.refutedCubes...), rules), nil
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

// completeRestartAssumptions reproduces the pairs that the assumptions and their copies leave, because only a recorded
// restart yields other ones.
func (c *Confirmer) completeRestartAssumptions(suspect Suspect) (proof explain.Proof, err error) {
	table, failures := c.index.graph.Table, []task.Failure(nil)
	for _, leaf := range suspect.Leaves {
		failures = append(failures, *leaf.Failure)
	}
	damage := assumption.MoveToRestart(finding.NewOperationIndex(table.GetGraph(), suspect.Layer).DescribeEdges(nil, failures))
	for previousCount := -1; err == nil; {
		var model guard.Cube
		texts := c.servers.ListAssumptions()
		remainder, copies := suspect.Pairs.FindRemainder(table.And(table.Or(suspect.Guards...), table.Or(c.refutedCubes...).Not()), texts)
		switch answer := excludeCauses(table, nil, nil, suspect.Assertion, nil).solveUnion(suspect.Guards, remainder, &model); {
		case answer == guard.Unsatisfiable:
			return explain.Proof{Assumptions: assumption.NewRules(texts...).ListMissing(append(copies, damage...))}, nil
		case answer == guard.Unknown || previousCount == len(texts)+len(c.refutedCubes) || c.servers.ChargeWork(c.getGraphWork()):
			return explain.Proof{Assumptions: []string{assumption.None}}, nil
		}
		previousCount = len(texts) + len(c.refutedCubes)
		_, err = c.resolveModel(suspect, model, remainder)
	}
	return proof, err
}
