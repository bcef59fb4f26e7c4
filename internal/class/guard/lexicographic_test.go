package guard_test

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

func TestLexicographicSearchMatchesEnumeration(t *testing.T) {
	runOnFormulas(t, func(t *testing.T, g *generator, f formula) {
		solver, model := g.table.NewSolver(), guard.Cube{}
		if solver.Solve(f.guard, 1_000_000, &model) != guard.Satisfiable {
			return
		}
		remaining := slices.DeleteFunc(slices.Clone(g.pairs), func(pair persistence.Set) bool { return !g.table.Evaluate(f.guard, pair) })
		var literals []guard.Guard
		expectedLength := g.graph.GetNodeCount()
		for index, node := range g.random.Perm(g.graph.GetNodeCount()) {
			literal := g.table.NewLiteral(persistence.Node(node)) ^ guard.Guard(g.random.IntN(2))
			isSatisfying := func(pair persistence.Set) bool { return g.table.Evaluate(literal, pair) }
			isPossible := slices.ContainsFunc(remaining, isSatisfying)
			if literals = append(literals, literal); !isPossible {
				expectedLength = min(expectedLength, index)
			}
			remaining = slices.DeleteFunc(remaining, func(pair persistence.Set) bool { return isSatisfying(pair) != isPossible })
		}
		if length := g.table.NewSolver().NewLexicographicSearch(f.guard, model, 1_000_000).AssumePrefix(literals); length != expectedLength {
			t.Fatalf("the longest prefix has %d literals, expected %d", length, expectedLength)
		}
		search, actual := solver.NewLexicographicSearch(f.guard, model, 1_000_000), g.graph.NewSet()
		search.AssumeEach(literals)
		for _, node := range search.GetModel().In {
			actual.Add(node)
		}
		if g.graph.CloseDownward(actual); !slices.Equal(actual, remaining[0]) {
			t.Fatalf("the best pair is %v, expected %v", actual, remaining[0])
		}
	})
}
