package guard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/test/graphtest"
)

// formula is a guard together with its truth table, which is computed without the package.
type formula struct {
	guard  guard.Guard
	values []bool
}

type generator struct {
	table  *guard.Table
	graph  *persistence.Graph
	pairs  []persistence.Set
	random *rand.Rand
}

func (g *generator) drawFormula(depth int) formula {
	result := formula{values: make([]bool, len(g.pairs))}
	if depth == 0 || g.random.IntN(5) == 0 {
		node := persistence.Node(g.random.IntN(g.graph.GetNodeCount()))
		result.guard = g.table.NewLiteral(node)
		for index, pair := range g.pairs {
			result.values[index] = pair.Contains(node)
		}
	} else {
		var operands []guard.Guard
		for range 2 + g.random.IntN(2) {
			operand := g.drawFormula(depth - 1)
			operands = append(operands, operand.guard)
			for index, value := range operand.values {
				result.values[index] = result.values[index] || value
			}
		}
		if result.guard = g.table.Or(operands...); g.random.IntN(2) == 0 {
			result.guard = g.table.UnionAll(operands)
		}
	}
	if g.random.IntN(3) > 0 {
		result.guard = result.guard.Not()
		for index := range result.values {
			result.values[index] = !result.values[index]
		}
	}
	return result
}

func (g *generator) getValues(table *guard.Table, f guard.Guard) []bool {
	values := make([]bool, len(g.pairs))
	for index, pair := range g.pairs {
		values[index] = table.Evaluate(f, pair)
	}
	return values
}

func runOnGenerators(t *testing.T, test func(t *testing.T, g *generator)) {
	graphtest.RunOnVectors(t, 600, func(t *testing.T, index int, graph *persistence.Graph, pairs []persistence.Set) {
		test(t, &generator{guard.NewTable(graph), graph, pairs, rand.New(rand.NewPCG(uint64(index), 1))})
	})
}

func runOnFormulas(t *testing.T, test func(t *testing.T, g *generator, f formula)) {
	runOnGenerators(t, func(t *testing.T, g *generator) {
		for iteration := range 40 {
			test(t, g, g.drawFormula(1+iteration%4))
		}
	})
}

func TestConstructionSimplificationAndExportKeepTheMeaning(t *testing.T) {
	runOnFormulas(t, func(t *testing.T, g *generator, f formula) {
		simplified := g.table.Simplify(f.guard)
		other := guard.NewTable(g.graph)
		imported, err := other.Import(g.table.Export([]guard.Guard{f.guard}))
		if err != nil {
			t.Fatal(err)
		}
		for name, actual := range map[string][]bool{
			"constructed": g.getValues(g.table, f.guard), "simplified": g.getValues(g.table, simplified), "imported": g.getValues(other, imported[0]),
		} {
			if !slices.Equal(actual, f.values) {
				t.Fatalf("the %s formula has another truth table", name)
			}
		}
	})
}

func TestLargeConjunctionKeepsTheMeaning(t *testing.T) {
	graphtest.RunOnVectors(t, 600, func(t *testing.T, _ int, graph *persistence.Graph, pairs []persistence.Set) {
		table := guard.NewTable(graph)
		for index, pair := range pairs {
			var literals []guard.Guard
			for node := range persistence.Node(graph.GetNodeCount()) {
				if literals = append(literals, table.NewLiteral(node)); !pair.Contains(node) {
					literals[node] = literals[node].Not()
				}
			}
			f := table.And(literals...)
			for otherIndex, other := range pairs {
				if actual := table.Evaluate(f, other); actual != (index == otherIndex) {
					t.Fatalf("the cube of pair %d is %v for pair %d", index, actual, otherIndex)
				}
			}
		}
	})
}

func TestSolverAgreesWithEnumeration(t *testing.T) {
	runOnFormulas(t, func(t *testing.T, g *generator, f formula) {
		solver, expected := g.table.NewSolver(), slices.Clone(f.values)
		for range g.random.IntN(4) {
			assumption := g.drawFormula(2)
			if mark := solver.GetMark(); !solver.Assume(assumption.guard) {
				solver.Undo(mark)
				continue
			}
			for index, value := range assumption.values {
				expected[index] = expected[index] && value
			}
		}
		var cube guard.Cube
		answer := solver.Solve(solver.Restrict(f.guard), 1<<30, &cube)
		checkAnswer(t, answer, cube, g.pairs, expected)
	})
}

// evaluateOnState reads f as ProjectOntoStates defines it.
func (g *generator) evaluateOnState(f guard.Guard, state persistence.Set) bool {
	if node, isIn, isLiteral := g.table.GetLiteral(f); isLiteral {
		for other := range persistence.Node(g.graph.GetNodeCount()) {
			isRelated := isIn && g.graph.Precedes(other, node) || !isIn && g.graph.Precedes(node, other)
			if isRelated && g.graph.IsPersist(other) && state.Contains(other) != isIn {
				return false
			}
		}
		return true
	}
	operands, isDisjunction := g.table.GetOperands(f)
	if isDisjunction {
		return slices.ContainsFunc(operands, func(operand guard.Guard) bool { return g.evaluateOnState(operand.Not(), state) })
	}
	return !slices.ContainsFunc(operands, func(operand guard.Guard) bool { return !g.evaluateOnState(operand, state) })
}

func TestProjectOntoStatesQuantifiesOverPermittingCuts(t *testing.T) {
	runOnFormulas(t, func(t *testing.T, g *generator, f formula) {
		expected, states := map[string]bool{}, map[string]persistence.Set{}
		for index, pair := range g.pairs {
			state := slices.Clone(pair)
			for event := range int32(len(g.graph.Trace.Events)) {
				state.Remove(g.graph.GetEventNode(event))
			}
			key := fmt.Sprint(state)
			expected[key], states[key] = expected[key] || f.values[index], state
		}
		projected := g.table.ProjectOntoStates(f.guard)
		for key, state := range states {
			if actual := g.evaluateOnState(projected, state); actual != expected[key] {
				t.Fatalf("state %s: the projection is %v, expected %v", key, actual, expected[key])
			}
		}
	})
}

func TestImportRejectsMalformedTerms(t *testing.T) {
	graphtest.RunOnVectors(t, 150, func(t *testing.T, _ int, graph *persistence.Graph, _ []persistence.Set) {
		for _, exported := range []guard.Exported{
			{Terms: []int32{int32(graph.GetNodeCount())}}, {Terms: []int32{0, -2, 2}}, {Terms: []int32{0, -2, 2, 4}}, {Roots: []guard.Guard{2}},
		} {
			if _, err := guard.NewTable(graph).Import(exported); err == nil {
				t.Errorf("%v was accepted", exported)
			}
		}
	})
}
