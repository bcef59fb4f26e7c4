package lifecycle

import (
	"cmp"
	"errors"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/task"
)

// The cost of a classSearch is counted in task runs and in the nodes of the images and graphs that it builds.
const (
	// The required members may cost baseCostPerRun times the run budget, and one more budget per nodesPerBudget nodes of the graph.
	baseCostPerRun, nodesPerBudget = 64, 256
	// furtherMemberCost is the cost up to which the search goes on to the members at all other cuts.
	furtherMemberCost = 30_000
	// pointCost is that of seeking the members of one class at one cut.
	pointCost = 10
	// exhaustiveCostFactor times furtherMemberCost is granted for all members of a small workload.
	exhaustiveCostFactor = 8
)

// exhaustiveCrashLimit is the number of first crashes of the largest workload all of whose members are searched.
// It is a variable so that a test can lower it.
var exhaustiveCrashLimit = 2000

// changePhase has one task per kind of change, which fails, so that the leaves are the classes.
const changePhase = "scenario-change"

// budgetReason is the task.LimitError.Reason of the classes whose required members were not all searched.
const budgetReason = "the search for second crashes is incomplete (run budget)"

// classSearch evaluates the second crashes of a scenario with task.Scenario.BuildClassifier.
type classSearch struct {
	*search
	scenario     *task.Scenario
	cost, budget int64
	markNodes    []persistence.Node
	isSearched   map[memberKey]bool
}

// memberKey is equal for first crashes that have the same second crashes and verdicts.
type memberKey struct {
	image       digest.Hash
	isRecovered bool
	marks       string
}

// searchClasses runs scenario on members of each class of first crashes after which it changes a disk.
func (s *search) searchClasses(scenario *task.Scenario) {
	c := &classSearch{search: s, scenario: scenario, isSearched: map[memberKey]bool{}}
	c.budget = min(cmp.Or(s.runBudget, explore.DefaultRunBudget), 1<<40) * int64(baseCostPerRun+s.graph.GetNodeCount()/nodesPerBudget)
	for index := range s.graph.Trace.Events {
		if s.graph.Trace.Events[index].Op == trace.Mark {
			c.markNodes = append(c.markNodes, s.graph.GetEventNode(int32(index)))
		}
	}
	selector := newMemberSelector(s.table, c.findClasses())
	var required []classMember
	if !s.isFurtherExecution() {
		required = selector.listBoundaryMembers()
	}
	for _, member := range append(required, selector.listExamples()...) {
		c.searchMember(member)
	}
	allowance := min(furtherMemberCost, c.budget)
	if s.isFurtherExecution() {
		allowance /= 4
	}
	c.searchAllCuts(selector, allowance)
	for _, crash := range listAllCrashes(s.graph, c.markNodes, exhaustiveCrashLimit) {
		index := slices.IndexFunc(selector.classes, func(class changeClass) bool { return s.table.Evaluate(class.guard, crash) })
		if index >= 0 && c.cost <= min(exhaustiveCostFactor*allowance, c.budget) {
			c.searchMember(classMember{crash, selector.classes[index].guard})
		}
	}
}

// searchAllCuts searches the members after every call, until the cost exceeds allowance.
func (c *classSearch) searchAllCuts(selector *memberSelector, allowance int64) {
	for point := range selector.iteratePoints() {
		for _, class := range selector.classes {
			if c.cost += pointCost; c.cost > allowance {
				return
			}
			for _, member := range selector.findMembers(class.guard, point) {
				if c.cost <= allowance {
					c.searchMember(member)
				}
			}
		}
	}
}

// findClasses explores the classifier of the scenario, and returns its classes without the first crashes that do not pass.
func (c *classSearch) findClasses() (classes []changeClass) {
	reportChange := func(_ task.Context, key string) error { return &task.Failure{Damage: changePhase, File: key} }
	phases := append(c.scenario.BuildClassifier(changePhase), task.Phase{Name: changePhase, Run: reportChange})
	program := task.Program{Recovery: c.program.Recovery, Oracle: phases}
	explored, err := explore.FindClasses(c.table, program, explore.Options{RunBudget: c.runBudget})
	c.err, c.result.RunCount = errors.Join(c.err, err), c.result.RunCount+explored.RunCount
	solver := c.table.NewSolver()
	for _, leaf := range explored.Leaves {
		class := changeClass{guard: c.table.And(leaf.Guard, c.passing)}
		switch {
		case leaf.Limit != nil:
			if solver.Solve(class.guard, pointSolverBudget, nil) != guard.Unsatisfiable {
				c.addLimit(*leaf.Limit, leaf.Guard)
			}
		case leaf.Failure.Damage == changePhase:
			switch solver.Solve(class.guard, classSolverBudget, &class.example) {
			case guard.Satisfiable:
				classes = append(classes, class)
			case guard.Unknown:
				c.addLimit(task.LimitError{Reason: "no first crash was found for a change (solver budget)", Source: c.scenario.Name}, leaf.Guard)
			case guard.Unsatisfiable:
			}
		}
	}
	return classes
}

// searchMember evaluates the second crashes of member, unless an equivalent one has been searched.
func (c *classSearch) searchMember(member classMember) {
	marks := make([]byte, len(c.markNodes))
	for index, node := range c.markNodes {
		if member.crash.Contains(node) {
			marks[index] = 1
		}
	}
	key := memberKey{image: c.builder.Hash(member.crash), marks: string(marks)}
	if c.isSearched[key] || c.err != nil || c.hasRecoveryLimit {
		return
	}
	if c.cost > c.budget {
		c.addLimit(task.LimitError{Reason: budgetReason, Source: c.scenario.Name}, member.class)
		return
	}
	c.isSearched[key] = true
	c.cost += (c.initialSize + int64(member.crash.CountNodes())) / imageCostDivisor
	recovered := c.builder.Build(member.crash)
	if _, result := traceRecovery(recovered.GetDisks(), c.program.Recover); !hasPassed(result) {
		c.checkEntryPoint(member.crash)
		return
	}
	key.image, key.isRecovered = c.builder.HashChangedImage(member.crash, recovered), true
	if !c.isSearched[key] {
		c.isSearched[key] = true
		c.cost += c.runScenario(member.crash, member.class, c.scenario)
	}
}
