package guard_test

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
)

// drawPartition returns count+1 guards of which every pair satisfies exactly one.
func (g *generator) drawPartition(count int) (partition []guard.Guard) {
	remaining := guard.True
	for range count {
		condition := g.table.And(g.drawFormula(2).guard, g.drawFormula(1).guard)
		partition, remaining = append(partition, g.table.And(remaining, condition)), g.table.And(remaining, condition.Not())
	}
	return append(partition, remaining)
}

// One solver serves many paths that share prefixes, so that it reuses its trail and clauses.
func TestPathSolverAgreesWithEnumeration(t *testing.T) {
	runOnGenerators(t, func(t *testing.T, g *generator) {
		solver, path := g.table.NewPathSolver(), []guard.Guard{}
		for range 40 {
			path = append(path[:max(0, len(path)-g.random.IntN(5)/2)], g.drawFormula(3).guard)
			partition := g.drawPartition(1 + g.random.IntN(5))
			var expected, actual []int32
			for index, f := range partition {
				if slices.Contains(g.getValues(g.table, g.table.And(f, g.table.And(path...))), true) {
					expected = append(expected, int32(index))
				}
			}
			if solver.AssumePath(path) {
				actual = solver.ListPossible(partition, guard.NoSite, 1<<20)
			}
			if expected == nil {
				path = path[:len(path)-1] // On an empty path, the solver may return any one index.
			} else if !slices.Equal(actual, expected) {
				t.Fatalf("ListPossible returns %v, expected %v", actual, expected)
			}
		}
	})
}

func TestRewritingUnderAssumptionsKeepsTheMeaning(t *testing.T) {
	runOnFormulas(t, func(t *testing.T, g *generator, f formula) {
		table, solver, context := g.table, g.table.NewSolver(), g.drawFormula(2).guard
		expected := g.getValues(table, table.And(f.guard, context))
		results := map[string]guard.Guard{
			"Intersect": table.Intersect(f.guard, context), "IntersectInTime": table.IntersectInTime(f.guard, context),
			"FoldAtoms": table.FoldAtoms(table.NewAtom(f.guard), table.NewAtom(context)), "Assume": guard.False,
		}
		if solver.Assume(context) {
			delete(results, "Assume")
			results["Reduce"] = table.And(solver.Reduce(f.guard), context)
			results["ComputeResidual"] = table.And(solver.ComputeResidual(f.guard), context)
			results["Minimize"] = table.And(table.Minimize(f.guard), context)
		}
		for name, result := range results {
			if !slices.Equal(g.getValues(table, result), expected) {
				t.Fatalf("%s changes the truth table", name)
			}
		}
	})
}
