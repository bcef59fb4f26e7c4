package explore

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

const (
	// A focus on the data that the lazy evaluator has read gets sampledFocusFactor budgets, or enumeratedFocusFactor if its
	// states can be enumerated; see journal/audit.md.
	sampledFocusFactor, enumeratedFocusFactor = 8, 48
	// One with more than bulkNodeCount nodes gets bulkFocusFactor. Its samples are alike, and each copies megabytes.
	bulkNodeCount, bulkFocusFactor = 1000, 2
	// The selection over all sites gets one budget, and another for every nodesPerBudget nodes.
	nodesPerBudget = 20_000
	// sampledPairLimit is the number of pairs that one selector yields if it cannot enumerate its states.
	sampledPairLimit = 256
	// The first pair runs every task, so a budget for fewer than minimumPairCount would be exceeded many times over.
	minimumPairCount = 16
	// failingLeafLimit is the number of failing leaves for which the solver finds a pair.
	failingLeafLimit = 2
)

// CrossCheckShareCount is the largest divisor of Options.CrossCheckBudget for a shard or a part.
const CrossCheckShareCount = 8

// crossCheck compares the leaves of a phase with its task.Phase.RunReference.
type crossCheck struct {
	prober
	budget audit.Cost
	// failed and unexplored are the unions of the leaves with a failure and with a limit.
	failed, unexplored guard.Guard
	prediction         audit.Prediction
	// overrun is the cost by which the earlier selectors have exceeded their budgets.
	overrun audit.Cost
}

// runCrossCheck follows a phase whose leaves start at firstLeaf. It adds to Result.SuspectPairs, and changes no other result.
func (x *explorer) runCrossCheck(firstLeaf int, assigned []pendingTask) {
	budget := x.options.CrossCheckBudget
	if len(x.deferred) > 0 && x.options.IsWhole() {
		budget /= CrossCheckShareCount
	}
	if enumeratedFocusFactor*budget < minimumPairCount*audit.GetPairCost(x.table.GetGraph()) {
		return
	}
	result, cost, inputs := x.result, x.cost, x.lazyInputs
	x.condition, x.queries.writeCount = guard.True, 0
	c := &crossCheck{budget: budget, prober: newProber(x)}
	if c.indexTasks(assigned); len(c.roots) == 0 {
		return
	}
	selector := audit.NewSelector(x.table.GetGraph())
	c.indexLeaves(selector, x.result.Leaves[firstLeaf:])

	pair := c.findDisagreement(selector, sampledPairLimit, audit.Cost(1+x.table.GetGraph().GetNodeCount()/nodesPerBudget))
	for _, focus := range selector.ListFocuses(x.listContentNodes(inputs)) {
		switch {
		case pair != nil:
		case focus.HasAtMostStates(audit.EnumerationLimit):
			pair = c.findDisagreement(focus, 2*audit.EnumerationLimit, enumeratedFocusFactor)
		case focus.CountNodes() <= bulkNodeCount:
			pair = c.findDisagreement(focus, sampledPairLimit, sampledFocusFactor)
		default:
			pair = c.findDisagreement(focus, sampledPairLimit, bulkFocusFactor)
		}
	}
	if pair != nil {
		result.SuspectPairs = append(result.SuspectPairs, pair)
	}
	x.result, x.cost, x.scope, x.sampler, x.lazyInputs = result, cost, scope{}, pathSampler{}, nil
}

// listContentNodes returns the nodes in guards that change a sector or a size.
func (x *explorer) listContentNodes(guards []guard.Guard) persistence.Set {
	graph := x.table.GetGraph()
	nodes := graph.NewSet()
	changesContent := func(effect persistence.Effect) bool {
		return effect.Kind != persistence.SetEntry && effect.Kind != persistence.SetAttribute
	}
	x.table.VisitNodes(guards, func(node persistence.Node) {
		if slices.ContainsFunc(graph.GetEffects(node), changesContent) {
			nodes.Add(node)
		}
	})
	return nodes
}

func (c *crossCheck) indexLeaves(selector *audit.Selector, leaves []Leaf) {
	var failed []guard.Guard
	unexplored := []guard.Guard{c.recovered.Not()}
	for _, leaf := range leaves {
		if leaf.Limit != nil {
			unexplored = append(unexplored, leaf.Guard)
		} else {
			failed = append(failed, leaf.Guard)
		}
	}
	c.failed, c.unexplored = c.table.Or(failed...), c.table.Or(unexplored...)
	c.prediction.PredictFailure = func(pair persistence.Set) bool {
		c.evaluator.SetPair(pair.Contains)
		return c.evaluator.EvaluateFormula(c.failed)
	}
	for _, class := range failed[:min(len(failed), failingLeafLimit)] {
		var cube guard.Cube
		if c.table.NewSolver().Solve(class, pruningStepBudget, &cube) == guard.Satisfiable {
			c.prediction.FailingPairs = append(c.prediction.FailingPairs, selector.BuildLatestPair(cube.Out...))
		}
	}
}

// findDisagreement returns a pair of selector on which the reference contradicts the leaves, or nil.
func (c *crossCheck) findDisagreement(selector *audit.Selector, pairLimit int, budgetFactor audit.Cost) persistence.Set {
	budget := budgetFactor*c.budget - c.overrun
	c.overrun = max(0, -budget)
	if budget < minimumPairCount*audit.GetPairCost(c.table.GetGraph()) {
		return nil
	}
	costLimit := c.getCost() + budget
	defer func() { c.overrun = max(0, c.getCost()-costLimit) }()
	for pair := range selector.SelectPairs(pairLimit, c.prediction) {
		c.cost += audit.GetPairCost(c.table.GetGraph())
		if isPredictedToFail := c.prediction.PredictFailure(pair); !c.evaluator.EvaluateFormula(c.unexplored) {
			if hasFailure, hasLimit := c.probePair(); hasFailure != isPredictedToFail && (hasFailure || !hasLimit) {
				return pair
			}
		}
		if c.getCost() > costLimit || c.engine.Err != nil {
			break
		}
	}
	return nil
}
