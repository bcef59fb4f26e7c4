package explain

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/finding"
)

// The formula of a class depends on how the job was divided into units, and so does the solver's model of it. An explanation
// therefore starts from the least crash of the class under a total order: a process kill precedes a power loss, then the
// crash with the earlier latest node precedes, then the one that loses only sectors, and then the one with the later losses.

// minimizationStepBudget bounds the search for the least crash, on which no verdict depends, to about half a second.
const minimizationStepBudget = 20_000

// member is a satisfying cube of formula, which is a class or its restriction to process kills.
type member struct {
	formula guard.Guard
	cube    guard.Cube
	isKill  bool
}

// listNodes returns the nodes of f in ascending order. A least pair is determined by them, in any formula of the same class.
func (e *explainer) listNodes(f guard.Guard) (nodes []persistence.Node) {
	e.table.VisitLiterals(f, func(node persistence.Node, _ bool) { nodes = append(nodes, node) })
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (e *explainer) listLiterals(nodes []persistence.Node) (literals []guard.Guard) {
	for _, node := range nodes {
		literals = append(literals, e.table.NewLiteral(node))
	}
	return literals
}

// listExclusions returns the negated literals of nodes, in reverse order.
func (e *explainer) listExclusions(nodes []persistence.Node) (literals []guard.Guard) {
	for _, node := range slices.Backward(nodes) {
		literals = append(literals, e.table.NewLiteral(node).Not())
	}
	return literals
}

func (e *explainer) startSearch(f guard.Guard, model guard.Cube) *guard.LexicographicSearch {
	return e.solver.NewLexicographicSearch(f, model, e.limitStepBudget(minimizationStepBudget))
}

// findBounds returns the earliest node that can be the latest of a crash in the class of m, and the latest node that can be
// the first which such a crash lacks. Either may be NoNode.
func (e *explainer) findBounds(m member) (required, excluded persistence.Node) {
	mark, nodes := e.solver.GetMark(), e.listNodes(m.formula)
	defer e.solver.Undo(mark)
	search, required := e.startSearch(m.formula, m.cube), finding.NoNode
	count := len(nodes) - search.AssumePrefix(e.listExclusions(nodes))
	if m.isKill { // A kill lacks all later nodes, but only one of them ends the failure.
		e.solver.Undo(mark)
	}
	if count > 0 {
		required = nodes[count-1]
		e.solver.Assume(e.table.NewLiteral(required))
	}
	if !m.isKill {
		nodes = nodes[:count]
	}
	return required, append(nodes, finding.NoNode)[search.AssumePrefix(e.listLiterals(nodes))]
}

// findLeastCrash returns the least crash in the class of m.
func (e *explainer) findLeastCrash(m member) persistence.Set {
	g, mark, nodes := e.graph, e.solver.GetMark(), e.listNodes(m.formula)
	defer e.solver.Undo(mark)
	search := e.startSearch(m.formula, m.cube)
	search.AssumeEach(e.listExclusions(nodes))
	model := search.GetModel()
	if m.isKill {
		return buildCrash(g, model)
	}
	e.solver.Undo(mark)
	required := g.NewSet()
	for _, node := range model.In {
		required.Add(node)
		e.solver.Assume(e.table.NewLiteral(node))
	}
	g.CloseDownward(required)
	// The loss of a sector takes no other operation with it, so all others persist first.
	var others, sectors []persistence.Node
	for node := range persistence.Node(g.GetNodeCount()) {
		_, isRelevant := slices.BinarySearch(nodes, node)
		switch event := g.GetEventNode(g.GetEvent(node)); {
		case required.Contains(node):
		case !required.Contains(event):
			if isRelevant && !e.solver.IsKnownTrue(e.table.NewLiteral(event).Not()) {
				e.solver.Assume(e.table.NewLiteral(event).Not())
			}
		case g.GetEffects(node)[0].Kind != persistence.SetSector:
			others = append(others, node)
		case isRelevant:
			sectors = append(sectors, node)
		}
	}
	search = e.startSearch(m.formula, model)
	search.AssumeEach(e.listLiterals(append(others, sectors...)))
	return buildCrash(g, search.GetModel())
}
