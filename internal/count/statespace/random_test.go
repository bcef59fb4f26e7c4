package statespace

import (
	"math/rand/v2"
	"slices"

	"lakemoor.example/crashcut/internal/base/bitset"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// testGraph is an arbitrary DAG with formulas over it that are not simplified in any way.
type testGraph struct {
	predecessors [][]persistence.Node
	servers      []int32    // -1 for an event.
	below        []indexSet // Reflexive.
	literals     []persistence.Node
	operands     [][]guard.Guard
}

const maxTestNodeCount = 512

func newTestGraph() *testGraph {
	return &testGraph{literals: []persistence.Node{-1}, operands: [][]guard.Guard{nil}}
}

func (g *testGraph) GetNodeCount() int { return len(g.servers) }

func (g *testGraph) GetPredecessors(node persistence.Node) []persistence.Node {
	return g.predecessors[node]
}
func (g *testGraph) IsPersist(node persistence.Node) bool   { return g.servers[node] >= 0 }
func (g *testGraph) GetProcess(node persistence.Node) int32 { return g.servers[node] }
func (g *testGraph) Precedes(a, b persistence.Node) bool    { return g.below[b].Contains(int(a)) }

func (g *testGraph) GetLiteral(f guard.Guard) (node persistence.Node, isIn, isLiteral bool) {
	return g.literals[f>>1], f&1 == 0, g.literals[f>>1] >= 0
}

func (g *testGraph) GetOperands(f guard.Guard) (operands []guard.Guard, isNegated bool) {
	return g.operands[f>>1], f&1 != 0
}

func (g *testGraph) addNode(server int32, predecessors ...persistence.Node) persistence.Node {
	below := bitset.NewSet[int](maxTestNodeCount)
	below.Add(len(g.servers))
	for _, predecessor := range predecessors {
		below.AddAll(g.below[predecessor])
	}
	g.servers, g.below = append(g.servers, server), append(g.below, below)
	g.predecessors = append(g.predecessors, slices.Clone(predecessors))
	return persistence.Node(len(g.servers) - 1)
}

func (g *testGraph) newLiteral(node persistence.Node) guard.Guard {
	g.literals, g.operands = append(g.literals, node), append(g.operands, nil)
	return guard.Guard(2 * (len(g.literals) - 1))
}

func (g *testGraph) newAnd(operands ...guard.Guard) guard.Guard {
	g.literals, g.operands = append(g.literals, -1), append(g.operands, slices.Clone(operands))
	return guard.Guard(2 * (len(g.literals) - 1))
}

func (g *testGraph) newOr(operands ...guard.Guard) guard.Guard {
	negations := make([]guard.Guard, len(operands))
	for index, operand := range operands {
		negations[index] = operand.Not()
	}
	return g.newAnd(negations...).Not()
}

// evaluateGuard is the definition of a guard over states.
func (g *testGraph) evaluateGuard(f guard.Guard, state persistence.Set) bool {
	if node, isIn, isLiteral := g.GetLiteral(f); isLiteral {
		if g.IsPersist(node) {
			return state.Contains(node) == isIn
		}
		for other := range persistence.Node(g.GetNodeCount()) {
			isRelated := isIn && g.Precedes(other, node) || !isIn && g.Precedes(node, other)
			if isRelated && g.IsPersist(other) && state.Contains(other) != isIn {
				return false
			}
		}
		return true
	}
	operands, isNegated := g.GetOperands(f)
	if isNegated {
		return slices.ContainsFunc(operands, func(operand guard.Guard) bool { return g.evaluateGuard(operand.Not(), state) })
	}
	return !slices.ContainsFunc(operands, func(operand guard.Guard) bool { return !g.evaluateGuard(operand, state) })
}

// enumerateStates returns all states, or nil if there are more than limit.
func (g *testGraph) enumerateStates(limit int) (states []persistence.Set) {
	state := persistence.Set(bitset.NewSet[int](g.GetNodeCount()))
	isPossible := make([]bool, g.GetNodeCount())
	var visit func(node persistence.Node)
	visit = func(node persistence.Node) {
		for ; int(node) < g.GetNodeCount() && len(states) <= limit; node++ {
			isPossible[node] = !slices.ContainsFunc(g.predecessors[node], func(p persistence.Node) bool { return !isPossible[p] })
			if isPossible[node] && g.IsPersist(node) {
				state.Add(node)
				visit(node + 1)
				state.Remove(node)
				isPossible[node] = false
			}
		}
		states = append(states, slices.Clone(state))
	}
	if visit(0); len(states) > limit {
		return nil
	}
	return states
}

// generateGraph returns a DAG of groups of nodes: single nodes, twins, chains, and twins that each
// continue one node of an earlier group, as overwritten sectors do.
func generateGraph(random *rand.Rand, groupCount int) (*testGraph, [][]persistence.Node) {
	g := newTestGraph()
	var groups [][]persistence.Node
	window, degree := 2+random.IntN(7), 1+random.IntN(3)+groupCount/12
	for range groupCount {
		var predecessors, group []persistence.Node
		for range min(len(groups), degree/2+random.IntN(degree+1)) {
			earlier := groups[len(groups)-1-random.IntN(min(window, len(groups)))]
			if random.IntN(8) == 0 {
				earlier = earlier[random.IntN(len(earlier)):][:1]
			}
			predecessors = append(predecessors, earlier...)
		}
		server := random.Int32N(3)
		switch kind := random.IntN(8); {
		case kind < 2:
			group = append(group, g.addNode(-1, predecessors...))
		case kind == 2 && len(groups) > 0:
			for _, previous := range groups[len(groups)-1-random.IntN(min(window, len(groups)))] {
				group = append(group, g.addNode(server, append(predecessors, previous)...))
			}
		default:
			for range 1 + max(0, random.IntN(5)-2) {
				group = append(group, g.addNode(server, predecessors...))
				if kind == 3 {
					predecessors = group[len(group)-1:]
				}
			}
		}
		groups = append(groups, group)
	}
	return g, groups
}

// generateGuards returns guards of arbitrary shapes and of the shapes that the class engine produces.
func generateGuards(random *rand.Rand, g *testGraph, groups [][]persistence.Node) (guards []guard.Guard) {
	var shared []guard.Guard
	center := 0
	pickGroup := func() []persistence.Node { return groups[(center+random.IntN(8))%len(groups)] }
	pickLiteral := func() guard.Guard {
		group := pickGroup()
		return g.newLiteral(group[random.IntN(len(group))]) ^ guard.Guard(random.IntN(2))
	}
	pickLiterals := func(negation guard.Guard) (literals []guard.Guard) {
		for range 1 + random.IntN(3) {
			for _, node := range pickGroup() {
				literals = append(literals, g.newLiteral(node)^negation)
			}
		}
		return literals
	}
	var pickFormula func(depth int) guard.Guard
	pickFormula = func(depth int) guard.Guard {
		var operands []guard.Guard
		switch kind := random.IntN(6); {
		case depth == 0 || kind == 0:
			return pickLiteral()
		case kind == 1 && len(shared) > 0:
			return shared[random.IntN(len(shared))] ^ guard.Guard(random.IntN(2))
		case kind == 2:
			operands = pickLiterals(guard.Guard(random.IntN(2)))
		default:
			for range 2 + random.IntN(2) {
				operands = append(operands, pickFormula(depth-1))
			}
		}
		shared = append(shared, g.newAnd(operands...))
		return shared[len(shared)-1] ^ guard.Guard(random.IntN(2))
	}
	for range 1 + random.IntN(3) {
		var terms []guard.Guard
		for range random.IntN(3 + len(groups)/6) {
			center = random.IntN(len(groups))
			condition := g.newAnd([]guard.Guard{pickLiteral(), pickLiteral(), pickLiteral()}[:1+random.IntN(3)]...)
			switch random.IntN(6) {
			case 5: // Nested formulas that each repeat literals of the enclosing one.
				nested, repeated := pickFormula(1), pickLiteral()
				for range 1 + random.IntN(6) {
					if random.IntN(2) == 0 {
						repeated = pickFormula(1)
					}
					nested = g.newAnd(repeated^guard.Guard(random.IntN(8)/7), pickFormula(random.IntN(2)), nested.Not())
				}
				terms = append(terms, g.newAnd(condition, nested))
			case 4: // Many small formulas that share two nodes.
				first, second := pickLiteral(), pickLiteral()
				var formulas []guard.Guard
				for range minSharedCount + random.IntN(4) {
					formulas = append(formulas, g.newOr(g.newAnd(first, pickLiteral()), g.newAnd(second, first.Not(), pickLiteral())))
				}
				terms = append(terms, g.newAnd(condition, g.newAnd(formulas...)^guard.Guard(random.IntN(2))))
			case 0:
				terms = append(terms, g.newAnd(pickFormula(3), pickFormula(2)))
			case 1:
				for _, required := range pickLiterals(0) {
					terms = append(terms, g.newAnd(condition, required.Not()))
				}
			default:
				terms = append(terms, g.newAnd(condition, g.newAnd(pickLiterals(guard.Guard(random.IntN(4)/3))...).Not()))
			}
		}
		guards = append(guards, g.newOr(terms...))
	}
	return guards
}
