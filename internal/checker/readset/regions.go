package readset

import (
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

const (
	// Each of these costs as much as the rest of a run.
	sectorsPerCost, splitsPerCost = 512, 4096
	// maxRunCost leaves a sample of large images enough runs to reach each kind of call.
	maxRunCost = 8
)

// constraints is a region or a class: the pairs in a cube that satisfy some conditions.
type constraints struct {
	guard.Cube
	conditions []Condition
}

// addSplit restricts c to the pairs that agree with the class of run on its split at index, or else to those that do not.
func (c *constraints) addSplit(run *Run, index int, agrees bool) {
	nodeCount := len(run.Splits) + len(run.OutSplits)
	if index >= nodeCount {
		condition := run.ConditionSplits[index-nodeCount]
		if !agrees {
			condition = condition.negate()
		}
		c.conditions = append(c.conditions, condition)
		return
	}
	nodes, isIn := run.Splits, agrees
	if index >= len(nodes) {
		index -= len(nodes)
		nodes = run.OutSplits
		isIn = !agrees
	}
	if isIn {
		c.In = append(c.In, nodes[index])
	} else {
		c.Out = append(c.Out, nodes[index])
	}
}

// buildRegion requires a request for a region.
func (s *Search) buildRegion(request Request) (region constraints) {
	for ; request.Parent != noParent; request = s.Runs[request.Parent].Request {
		for index := range int(request.Split) + 1 {
			region.addSplit(&s.Runs[request.Parent], index, index < int(request.Split))
		}
	}
	return region
}

// buildPair returns the pair that request selects, unless the answer says that its region has none or that none was found.
func (r *Runner) buildPair(s *Search, request Request) (pair persistence.Set, region constraints, answer guard.Answer) {
	if request.Probe != nil {
		return request.Probe.buildPair(r.graph), region, guard.Satisfiable
	}
	if request.IsTest {
		return s.Runs[request.Parent].Tests[request.Split].buildPair(r.graph), region, guard.Satisfiable
	}
	region = s.buildRegion(request)
	var model guard.Cube
	if len(region.conditions) > 0 {
		table := guard.NewTable(r.graph) // The model must not depend on the earlier runs of the unit.
		if answer := table.NewSolver().Solve(r.buildFormula(table, region), conditionStepBudget, &model); answer != guard.Satisfiable {
			return nil, region, answer
		}
	}
	return Test{Nodes: slices.Concat(region.Out, model.Out)}.buildPair(r.graph), region, guard.Satisfiable
}

func (r *Runner) runRequest(ctx context.Context, s *Search, request Request) (Run, error) {
	pair, region, answer := r.buildPair(s, request)
	if answer != guard.Satisfiable {
		return Run{Request: request, HasNoClass: true, IsUndecided: answer == guard.Unknown, Cost: 1}, nil
	}
	if known := r.findDeclaredClass(s, pair); known != nil && request.isRegion() {
		// Another torn content would be a new observation, so only the class can save this run.
		run := Run{Request: request, HasNoClass: true, Cost: 1}
		r.splitRegion(&run, region, known.getClass())
		return run, nil
	}
	result, err := r.getOutcome(ctx, pair)
	if err != nil {
		return Run{}, err
	}
	reads := declaredReads{accesses: result.Accesses}
	if result.Failure == nil && !result.HasNoFiles { // No failure rests on a declaration.
		reads = r.applyDeclarations(pair, result.Accesses)
	}
	dependencies := r.findDependencies(pair, reads.accesses)
	run := r.newRun(result, dependencies)
	run.Request = request
	run.Conditions = reads.conditions
	if request.isRegion() {
		r.splitRegion(&run, region, constraints{guard.Cube{In: dependencies.In, Out: run.Out}, run.Conditions})
		for _, file := range reads.tornFiles {
			run.Declarations = append(run.Declarations, file.declaration)
		}
		if len(reads.tornFiles) > 0 {
			run.Tests = r.chooseTests(run.getClass(), reads.tornFiles)
		}
	} else {
		run.HasNoClass = len(reads.tornFiles) > 0
	}
	run.WidthAfterLoss = run.measureWidthAfterLoss(r.graph)
	run.Cost = min(1+int64((reads.sectorCount+countSectors(r.graph, dependencies.In))/sectorsPerCost+len(run.Splits)/splitsPerCost), maxRunCost)
	return run, nil
}

// countSectors returns the number of distinct sectors that nodes write.
func countSectors(g *persistence.Graph, nodes []persistence.Node) int {
	isWritten := map[[2]int64]bool{}
	for _, node := range nodes {
		if isSectorNode(g, node) {
			effect := &g.GetEffects(node)[0]
			isWritten[[2]int64{int64(effect.Inode), effect.Offset}] = true
		}
	}
	return len(isWritten)
}

// splitRegion sets the splits of run to the nodes and conditions of class that its region leaves open, and the level of each part.
// A micro-operation follows its event, so that the crashes before a call are apart from those that lose a part of it.
func (r *Runner) splitRegion(run *Run, region, class constraints) {
	defer r.class.Undo(0)
	g := r.graph
	for _, node := range region.In {
		r.class.Include(node)
	}
	excluded := slices.DeleteFunc(slices.Sorted(slices.Values(region.Out)), func(node persistence.Node) bool {
		return r.class.GetValue(node) != persistence.Undecided || !r.class.Exclude(node)
	})
	isLost := func(node persistence.Node) bool {
		return g.IsPersist(node) && r.class.GetValue(g.GetEventNode(g.GetEvent(node))) == persistence.In
	}
	// addLevel adds that of a part which also lacks the nodes of split.
	addLevel := func(split ...persistence.Node) {
		level := 0
		for _, other := range append(excluded, split...) {
			if isLost(other) && (len(split) == 0 || other == split[0] || !g.Precedes(split[0], other)) {
				level++
			}
		}
		run.Levels = append(run.Levels, uint8(min(level, maxLevel)))
	}
	for _, node := range class.In {
		for _, split := range [...]persistence.Node{g.GetEventNode(g.GetEvent(node)), node} {
			if r.class.GetValue(split) == persistence.Undecided {
				addLevel(split)
				run.Splits = append(run.Splits, split)
				r.class.Include(split)
			}
		}
	}
	for _, node := range class.Out { // The largest pair of a region lacks no node that the region leaves open.
		if r.class.GetValue(node) == persistence.Undecided {
			addLevel()
			run.OutSplits = append(run.OutSplits, node)
			r.class.Exclude(node)
		}
	}
	region.In = slices.Concat(region.In, run.Splits)
	region.Out = slices.Concat(region.Out, run.OutSplits)
	run.ConditionSplits = r.selectOpenConditions(region, class.conditions)
	for range run.ConditionSplits {
		addLevel()
	}
}

// selectOpenConditions omits each of conditions that region and the preceding ones imply.
func (r *Runner) selectOpenConditions(region constraints, conditions []Condition) (open []Condition) {
	if len(conditions) == 0 {
		return nil
	}
	table := guard.NewTable(r.graph)
	solver := table.NewSolver()
	solver.Assume(r.buildFormula(table, region)) // The pair of the run satisfies all assumptions.
	for _, condition := range conditions {
		if slices.Contains(region.conditions, condition) {
			continue
		}
		formula := r.buildFormula(table, constraints{conditions: []Condition{condition}})
		if solver.Solve(formula.Not(), conditionStepBudget, nil) != guard.Unsatisfiable {
			open = append(open, condition)
			solver.Assume(formula)
		}
	}
	return open
}
