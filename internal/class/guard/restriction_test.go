package guard_test

import (
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
)

func TestRestrictionIsEquivalentUnderTheAssumptionAndOmitsItsNode(t *testing.T) {
	runOnFormulas(t, func(t *testing.T, g *generator, f formula) {
		solver, assumption := g.table.NewSolver(), g.drawFormula(0)
		solver.Assume(assumption.guard)
		residual := solver.Restrict(f.guard)
		for index, actual := range g.getValues(g.table, residual) {
			if assumption.values[index] && actual != f.values[index] {
				t.Fatalf("the residual is %v for pair %d, expected %v", actual, index, f.values[index])
			}
		}
		assumedNode, _, _ := g.table.GetLiteral(assumption.guard)
		g.table.VisitLiterals(residual, func(node persistence.Node, _ bool) {
			if node == assumedNode {
				t.Fatalf("the residual contains the assumed node %d", node)
			}
		})
	})
}
