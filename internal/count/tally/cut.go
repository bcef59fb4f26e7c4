package tally

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// cutFinder evaluates guards over one state.
type cutFinder struct {
	table *guard.Table
	// smallest is the state with its smallest cut, and impossible holds the nodes that no cut of it contains.
	smallest, impossible persistence.Set
	values               map[guard.Guard]bool
}

// findCut returns state together with a cut that permits it and that satisfies f, a guard over states
// that state satisfies.
func findCut(table *guard.Table, f guard.Guard, state persistence.Set) persistence.Set {
	graph := table.GetGraph()
	c := &cutFinder{table: table, smallest: slices.Clone(state), impossible: graph.NewSet(), values: map[guard.Guard]bool{}}
	graph.CloseDownward(c.smallest)
	for node := range persistence.Node(graph.GetNodeCount()) {
		if graph.IsPersist(node) && !state.Contains(node) {
			c.impossible.Add(node)
		}
	}
	graph.CloseUpward(c.impossible)
	crash := slices.Clone(c.smallest)
	c.addRequiredNodes(f, crash, map[guard.Guard]bool{})
	graph.CloseDownward(crash)
	return crash
}

func (c *cutFinder) evaluateGuard(f guard.Guard) bool {
	if node, isIn, isLiteral := c.table.GetLiteral(f); isLiteral {
		return isIn && !c.impossible.Contains(node) || !isIn && !c.smallest.Contains(node)
	}
	value, exists := c.values[f]
	if !exists {
		if operands, isDisjunction := c.table.GetOperands(f); isDisjunction {
			value = c.findTrueNegation(operands) >= 0
		} else {
			value = !slices.ContainsFunc(operands, func(operand guard.Guard) bool { return !c.evaluateGuard(operand) })
		}
		c.values[f] = value
	}
	return value
}

func (c *cutFinder) findTrueNegation(operands []guard.Guard) int {
	return slices.IndexFunc(operands, func(operand guard.Guard) bool { return c.evaluateGuard(operand.Not()) })
}

// addRequiredNodes adds the nodes that one way of satisfying f needs in.
func (c *cutFinder) addRequiredNodes(f guard.Guard, crash persistence.Set, isVisited map[guard.Guard]bool) {
	if isVisited[f] {
		return
	}
	isVisited[f] = true
	if node, isIn, isLiteral := c.table.GetLiteral(f); isLiteral {
		if isIn {
			crash.Add(node)
		}
		return
	}
	operands, isDisjunction := c.table.GetOperands(f)
	if isDisjunction {
		operands = []guard.Guard{operands[c.findTrueNegation(operands)].Not()}
	}
	for _, operand := range operands {
		c.addRequiredNodes(operand, crash, isVisited)
	}
}
