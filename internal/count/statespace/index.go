package statespace

import (
	"math/big"

	"lakemoor.example/crashcut/internal/base/bitset"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// Index numbers the states of a Selection from 0. The numbering depends only on the graph, the guards and
// the selection. An Index expands the recursion of the count on demand and keeps it, so nearby states are
// cheap to find. It is not safe for concurrent use.
type Index struct {
	solver    *solver // It factorizes problems and selects pivots.
	portfolio *portfolio
	root      *productNode
	nodeCount int
}

// productNode numbers states in mixed radix, with its modules as the least significant digits.
type productNode struct {
	count      *big.Int
	fixed      []fixedModule
	components []*sumNode
}

// sumNode numbers the states of a component by the value of a pivot.
type sumNode struct {
	count    *big.Int
	problem  *problem
	pivot    int32
	branches []*productNode // One for each of the first values of pivot.
}

// NewIndex returns the index of selection. It counts without a budget.
func (s *Space) NewIndex(selection Selection) *Index {
	x := &Index{solver: s.newSolver(new(WorkBudget)), portfolio: s.newPortfolio(), nodeCount: s.nodeCount}
	x.root = x.newProductNode(s.getProblem(selection), selection.Region.getAssignments())
	return x
}

func (x *Index) newProductNode(p *problem, assignments []assignment) *productNode {
	factors := x.solver.factorizeProblem(p, assignments)
	if factors == nil {
		return &productNode{count: zero}
	}
	node := &productNode{count: factors.countFixed(), fixed: factors.fixed}
	for _, component := range factors.components {
		count := x.portfolio.runMethods(func(s *solver) *big.Int { return s.countConnected(component).getConstant() })
		node.count.Mul(node.count, count)
		node.components = append(node.components, &sumNode{count: count, problem: component})
	}
	return node
}

// getBranch returns the branch of node for the value of its pivot at valueIndex, which is at most len(node.branches).
func (x *Index) getBranch(node *sumNode, valueIndex int) *productNode {
	if node.branches == nil {
		node.pivot = x.solver.selectVertex(node.problem)
	}
	if valueIndex == len(node.branches) {
		value := node.problem.getValues(node.pivot)[valueIndex]
		node.branches = append(node.branches, x.newProductNode(node.problem, []assignment{{node.pivot, value}}))
	}
	return node.branches[valueIndex]
}

// GetCount returns the number of states.
func (x *Index) GetCount() *big.Int { return new(big.Int).Set(x.root.count) }

// GetState returns the persist nodes of the state with the index, which must be below the count.
func (x *Index) GetState(index *big.Int) persistence.Set {
	state := bitset.NewSet[persistence.Node](x.nodeCount)
	x.addState(x.root, state, new(big.Int).Set(index))
	return state
}

// addState consumes index.
func (x *Index) addState(node *productNode, state persistence.Set, index *big.Int) {
	digit := new(big.Int)
	for _, f := range node.fixed {
		first, count := f.module.getRange(f.value)
		if digit.SetUint64(0); count != one {
			index.QuoRem(index, count, digit)
		}
		f.module.addState(state, digit.Add(digit, first))
	}
	for _, component := range node.components {
		index.QuoRem(index, component.count, digit)
		for valueIndex := 0; ; valueIndex++ {
			branch := x.getBranch(component, valueIndex)
			if digit.Cmp(branch.count) < 0 {
				x.addState(branch, state, digit)
				break
			}
			digit.Sub(digit, branch.count)
		}
	}
}
