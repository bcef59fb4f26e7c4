package confirm

import (
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/assumption"
)

// CompleteAssumptions returns what Servers.ListAssumptions lacks to exclude suspect, which must be resolved.
func (c *Confirmer) CompleteAssumptions(suspect Suspect) (explain.Proof, error) {
	g, tails := c.index.graph, map[persistence.Node]explain.Tail{}
	if suspect.IsSecondCrash {
		return c.completeRestartAssumptions(suspect)
	}
	for _, tail := range c.index.tails {
		described := explain.Tail{Extension: tail.Node, Begin: g.GetEventNode(g.Trace.Calls[tail.Call].Begin)}
		for _, call := range tail.ExtendingCalls {
			if nodes := c.index.callNodes[call]; len(nodes) > 0 && described.Extension == tail.Node {
				described.Extension = nodes[0]
			}
		}
		tails[tail.Node] = described
	}
	rules := assumption.NewRules(c.servers.ListAssumptions()...)
	return explain.CompleteAssumptions(g.Table, tails, suspect.Leaves, g.Table.Or(c.refutedCubes...), rules), nil
}

// completeRestartAssumptions reproduces the pairs that the assumptions leave, because only a recorded restart yields further ones.
func (c *Confirmer) completeRestartAssumptions(suspect Suspect) (proof explain.Proof, err error) {
	table := c.index.graph.Table
	for previousCount := -1; err == nil; {
		var model guard.Cube
		texts := c.servers.ListAssumptions()
		isAssumed := suspect.Pairs.TestAssumptions(assumption.NewRules(texts...))
		remaining := table.And(table.Or(suspect.Guards...), table.Or(c.refutedCubes...).Not(), isAssumed)
		switch answer := table.NewSolver().Solve(remaining, solverStepBudget, &model); {
		case answer == guard.Unsatisfiable:
			return proof, nil
		case answer == guard.Unknown || previousCount == len(texts)+len(c.refutedCubes) || c.servers.ChargeWork(c.getGraphWork()):
			return explain.Proof{Assumptions: []string{assumption.None}}, nil
		}
		previousCount = len(texts) + len(c.refutedCubes)
		_, err = c.resolveModel(suspect, model, isAssumed)
	}
	return proof, err
}
