package guard_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/test/graphtest"
)

// Each conjunction grows until it is unsatisfiable, and all share one solver with its learned clauses.
func TestCDCLSolverAgreesWithEnumeration(t *testing.T) {
	graphtest.RunOnVectors(t, 600, func(t *testing.T, index int, graph *persistence.Graph, pairs []persistence.Set) {
		g := &generator{guard.NewTable(graph), graph, pairs, rand.New(rand.NewPCG(uint64(index), 2))}
		solve := guard.NewCDCLSolver(g.table, false)
		for range 30 {
			var assumptions []guard.Guard
			expected := slices.Repeat([]bool{true}, len(pairs))
			for len(assumptions) < 30 && slices.Contains(expected, true) {
				added := g.drawFormula(2 + g.random.IntN(3))
				if added.guard == guard.True {
					break
				}
				assumptions = append(assumptions, added.guard)
				for index, value := range added.values {
					expected[index] = expected[index] && value
				}
				for _, stepBudget := range []int{g.random.IntN(200), 1 << 30} {
					var cube guard.Cube
					if answer := solve(assumptions, stepBudget, &cube); answer != guard.Unknown || stepBudget == 1<<30 {
						checkAnswer(t, answer, cube, pairs, expected)
					}
				}
			}
		}
	})
}

func checkAnswer(t *testing.T, answer guard.Answer, cube guard.Cube, pairs []persistence.Set, expected []bool) {
	t.Helper()
	if answer == guard.Unknown || (answer == guard.Satisfiable) != slices.Contains(expected, true) {
		t.Fatalf("the answer is %v, but satisfiable is %v", answer, slices.Contains(expected, true))
	}
	memberCount := 0
	for index, pair := range pairs {
		isOut := func(node persistence.Node) bool { return !pair.Contains(node) }
		if answer == guard.Satisfiable && !slices.ContainsFunc(cube.In, isOut) && !slices.ContainsFunc(cube.Out, pair.Contains) {
			if memberCount++; !expected[index] {
				t.Fatalf("pair %d is in the model's cube, but does not satisfy the formula", index)
			}
		}
	}
	if answer == guard.Satisfiable && memberCount == 0 {
		t.Fatal("the model's cube is empty")
	}
}
