package explain

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// counterexampleLimit bounds the crashes that are shrunk for the assumptions of one finding.
	counterexampleLimit = 64
	// relevanceStepBudget bounds the searches that drop the needless edges of one class.
	relevanceStepBudget = 100_000
	// firstProofStepBudget bounds the attempt without substituteEdges, which is usually the faster one.
	firstProofStepBudget = 10_000
	// edgeWorkBudget bounds the solver steps and the evaluated operands for one finding, to about a second. Each node of
	// the graph adds edgeWorkPerNode.
	edgeWorkBudget, edgeWorkPerNode = 20_000_000, 4000
)

// edgeKind is equal for the copies of an edge in other ranks and steps.
type edgeKind struct {
	required, trigger finding.OperationKind
	relation          assumption.Relation
	isInOneProcess    bool
}

// edgeSearch finds edges under which no crash has one finding. Counterexamples propose the edges, and only the
// solver's proof ends the search.
type edgeSearch struct {
	*explainer
	*finding.OperationIndex
	kinds               []edgeKind
	edges               []finding.Edge
	hasEdge             map[finding.Edge]bool
	counterexampleCount int
	evaluator           *guard.Evaluator
	// triggers has the positive literals of all classes. The order drops from one class the start of an
	// atomicity, which its other literals imply.
	triggers literalGroups
	// workLimit is the sum of the step counts of the solver and evaluator at which the budget ends.
	workLimit int64
	// tails is nil unless the graph is a contract graph.
	tails map[persistence.Node]Tail
}

func (e *explainer) newEdgeSearch(layer task.Layer) *edgeSearch {
	s := &edgeSearch{explainer: e, OperationIndex: finding.NewOperationIndex(e.graph, layer), hasEdge: map[finding.Edge]bool{}}
	s.evaluator, s.workLimit = e.table.NewEvaluator(), e.table.GetSolverStepCount()+edgeWorkBudget+edgeWorkPerNode*int64(e.graph.GetNodeCount())
	return s
}

// getRequiredOperation returns the operation that is incomplete without node.
func (s *edgeSearch) getRequiredOperation(node persistence.Node) *finding.Operation {
	if tail, isTail := s.tails[node]; isTail {
		node = tail.Extension
	}
	return s.GetOperation(node)
}

// testComplete returns the condition that none of nodes is missing.
func (s *edgeSearch) testComplete(nodes []persistence.Node) guard.Guard {
	literals := s.listLiterals(nodes)
	for index, node := range nodes {
		if tail, isTail := s.tails[node]; isTail {
			literals[index] = s.table.Or(literals[index], s.table.NewLiteral(tail.Begin).Not())
		}
	}
	return s.table.And(literals...)
}

// listAssumptions returns report.Finding.Assumptions. Each class of c gets edges of its own, so that the assumption
// for one file does not hide the failure of another in the same crashes.
func (e *explainer) listAssumptions(c *cause) []string {
	s := e.newEdgeSearch(c.first.failure.Layer)
	s.triggers = s.groupLiterals(e.table.Or(c.guards...), true)
	for _, x := range c.examples {
		if required, trigger := x.Cause.SplitNodes(); required != finding.NoNode {
			s.addKinds(finding.Edge{Required: s.GetOperation(required), Trigger: s.GetOperation(trigger)})
		}
	}
	for _, class := range c.guards {
		if !s.excludeClass(class, c.lower) {
			return s.listDiscardAssumptions(c)
		}
	}
	if len(s.edges) == 0 {
		return []string{assumption.None}
	}
	return s.DescribeEdges(s.edges, c.failures)
}

// listDiscardAssumptions returns the edge of the witness of c if recovery discards its write, and otherwise None. No state
// of the graph has that write. The contract graphs have such states, and CompleteAssumptions adds the edges that they need.
func (s *edgeSearch) listDiscardAssumptions(c *cause) []string {
	found, isFound := finding.FindDiscardedWrite(s.graph, c.examples[0].failure, c.examples[0].Example)
	if !isFound || !s.hasContractProof || !finding.IsInScriptRun(s.graph, found.First) {
		return []string{assumption.None}
	}
	return s.DescribeEdges([]finding.Edge{{Required: s.GetOperation(found.First), Trigger: s.GetOperation(found.Second)}}, c.failures)
}

// excludeClass adds edges until no crash outside lower is in class, and reports whether it has succeeded.
func (s *edgeSearch) excludeClass(class, lower guard.Guard) bool {
	absent, present := s.groupLiterals(class, false), s.groupLiterals(class, true)
	class = s.table.And(class, lower.Not())
	s.table.ForgetClauses()
	for appliedCount := 0; ; s.counterexampleCount++ {
		for ; appliedCount < len(s.kinds); appliedCount++ {
			class = s.applyKind(class, s.kinds[appliedCount], absent, present)
		}
		var cube guard.Cube
		if s.getRemainingWork() <= 0 {
			return false
		}
		answer := s.solver.Solve(class, firstProofStepBudget, &cube)
		if answer == guard.Unknown {
			answer = s.solver.Solve(s.table.And(s.substituteEdges(class, absent, present), class), s.getRemainingWork(), &cube)
		}
		if answer != guard.Satisfiable || s.counterexampleCount == counterexampleLimit {
			return answer == guard.Unsatisfiable
		}
		if kill := (guard.Cube{}); s.solver.Solve(s.assumeNoLoss(class), relevanceStepBudget, &kill) == guard.Satisfiable {
			cube = kill
		}
		fails := func(crash persistence.Set) bool {
			s.evaluator.SetPair(crash.Contains)
			s.evaluator.StepCount += int64(s.graph.GetNodeCount() / 8)
			return s.evaluator.EvaluateFormula(class)
		}
		_, found := finding.Explain(s.graph, buildCrash(s.graph, cube), fails)
		required, trigger := found.SplitNodes()
		if required == finding.NoNode { // The failure lasts to the end of the trace.
			return false
		}
		edge, isTriggered := finding.Edge{Required: s.getRequiredOperation(required), Trigger: s.GetOperation(trigger)}, guard.True
		if trigger != finding.NoNode {
			isTriggered = s.table.Or(s.listLiterals(append(slices.Clip(present[edge.Trigger]), trigger))...)
		}
		isComplete := s.testComplete(append(slices.Clip(absent[edge.Required]), required))
		class = s.table.And(class, s.table.Or(isTriggered.Not(), isComplete))
		s.addEdge(edge)
		s.addKinds(edge)
	}
}

// substituteEdges returns class with "the node or a trigger of its edges" in place of each node that it lacks. Where the order
// decides a trigger, the solver then needs no conflict to use its edges.
func (s *edgeSearch) substituteEdges(class guard.Guard, absent, present literalGroups) guard.Guard {
	triggers := map[persistence.Node][]persistence.Node{}
	for _, edge := range s.edges {
		for _, node := range absent[edge.Required] {
			if _, isTail := s.tails[node]; !isTail && edge.Required != edge.Trigger {
				triggers[node] = append(triggers[node], present[edge.Trigger]...)
			}
		}
	}
	return s.table.NewSubstitution(func(node persistence.Node) guard.Guard {
		return s.table.Or(s.listLiterals(append(triggers[node], node))...)
	})(class)
}

func (s *edgeSearch) addEdge(edge finding.Edge) {
	if !s.hasEdge[edge] {
		s.hasEdge[edge], s.edges = true, append(s.edges, edge)
	}
}

// addKinds adds the kind of edge, and those that tie the earlier parts of the same update to its trigger.
func (s *edgeSearch) addKinds(edge finding.Edge) {
	for _, edge.Required = range s.ListUpdate(edge) {
		if kind := s.getKind(edge); !slices.Contains(s.kinds, kind) {
			s.kinds = append(s.kinds, kind)
		}
	}
}

func (s *edgeSearch) getRemainingWork() int {
	return int(s.workLimit - s.table.GetSolverStepCount() - s.evaluator.StepCount)
}

func (s *edgeSearch) getKind(edge finding.Edge) edgeKind {
	isInOneProcess := edge.Required.Process == edge.Trigger.Process && len(edge.Trigger.Nodes) > 0
	return edgeKind{edge.Required.Kind, edge.Trigger.Kind, s.GetRelation(edge), isInOneProcess}
}

// literalGroups holds the nodes that have one sign in a formula.
type literalGroups map[*finding.Operation][]persistence.Node

func (s *edgeSearch) groupLiterals(class guard.Guard, isPositive bool) literalGroups {
	groups := literalGroups{}
	s.table.VisitLiterals(class, func(node persistence.Node, isIn bool) {
		if _, isTail := s.tails[node]; isIn == isPositive && (!isIn || !isTail) {
			groups[s.getRequiredOperation(node)] = append(groups[s.getRequiredOperation(node)], node)
		}
	})
	if isPositive {
		groups[s.GetOperation(finding.NoNode)] = nil
	}
	return groups
}

// listOperations returns the operations of kind in the order of the trace.
func (g literalGroups) listOperations(kind finding.OperationKind) []*finding.Operation {
	operations := slices.DeleteFunc(slices.Collect(maps.Keys(g)), func(o *finding.Operation) bool { return o.Kind != kind })
	slices.SortFunc(operations, func(a, b *finding.Operation) int { return cmp.Compare(a.Nodes[0], b.Nodes[0]) })
	return operations
}

// applyKind returns class without the crashes that violate an edge of kind between its literals.
func (s *edgeSearch) applyKind(class guard.Guard, kind edgeKind, absent, present literalGroups) guard.Guard {
	if kind.relation == assumption.AtomicWith {
		present = s.triggers
	}
	conjuncts, triggers := []guard.Guard{class}, present.listOperations(kind.trigger)
	stepLimit := s.table.GetSolverStepCount() + int64(min(relevanceStepBudget, s.getRemainingWork()-edgeWorkBudget/2))
	for _, required := range absent.listOperations(kind.required) {
		for _, trigger := range s.selectTriggers(kind, required, triggers) {
			violation := s.testComplete(absent[required]).Not()
			if len(trigger.Nodes) > 0 {
				unordered := slices.DeleteFunc(slices.Clone(present[trigger]), func(node persistence.Node) bool {
					return s.HasEdge(absent[required], node)
				})
				violation = s.table.And(violation, s.table.Or(s.listLiterals(unordered)...))
			}
			edge, stepBudget := finding.Edge{Required: required, Trigger: trigger}, int(stepLimit-s.table.GetSolverStepCount())
			if violation == guard.False ||
				!s.hasEdge[edge] && stepBudget > 0 && s.solver.Solve(s.table.And(class, violation), stepBudget, nil) == guard.Unsatisfiable {
				continue
			}
			conjuncts = append(conjuncts, violation.Not())
			s.addEdge(edge)
		}
	}
	return s.table.And(conjuncts...)
}

// selectTriggers returns, of each process, the nearest of triggers whose edge to required has kind.
func (s *edgeSearch) selectTriggers(
	kind edgeKind, required *finding.Operation, triggers []*finding.Operation,
) (selected []*finding.Operation) {
	candidates, isSelected := slices.All(triggers), map[int32]bool{}
	if kind.relation == assumption.AtomicWith {
		count := sort.Search(len(triggers), func(index int) bool { return slices.Compare(triggers[index].Nodes, required.Nodes) > 0 })
		candidates = slices.Backward(triggers[:count])
	}
	for _, trigger := range candidates {
		switch {
		case isSelected[trigger.Process], kind.isInOneProcess && trigger.Process != required.Process:
		case kind.relation == assumption.IsAtomic && trigger != required:
		case kind.relation == assumption.Before && trigger.Nodes[0] < required.Nodes[0] && kind.isInOneProcess:
		case s.getKind(finding.Edge{Required: required, Trigger: trigger}) == kind:
			if isSelected[trigger.Process], selected = true, append(selected, trigger); kind.isInOneProcess {
				return selected
			}
		}
	}
	return selected
}
