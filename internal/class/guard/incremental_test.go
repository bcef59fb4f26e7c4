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
			results["Restrict"] = table.And(solver.Restrict(f.guard), context)
			results["Minimize"] = table.And(table.Minimize(f.guard), context)
		}
		for name, result := range results {
			if !slices.Equal(g.getValues(table, result), expected) {
				t.Fatalf("%s changes the truth table", name)
			}
		}
	})
}

// The formulas share terms, and random clauses bring the conjunction to the boundary of satisfiability, where conflicts are deep.
func TestIncrementalSolversAgreeWithEnumeration(t *testing.T) {
	runOnGenerators(t, func(t *testing.T, g *generator) {
		solve, solveDeferring := guard.NewCDCLSolver(g.table, false), guard.NewCDCLSolver(g.table, true)
		var pool, path []guard.Guard
		drawShared := func() guard.Guard { return pool[g.random.IntN(len(pool))] ^ guard.Guard(g.random.IntN(2)) }
		for index := range 60 {
			if pool = append(pool, g.drawFormula(index%4).guard); index > 20 {
				pool = append(pool, g.table.And(drawShared(), g.table.Or(drawShared(), drawShared())))
			}
		}
		for range 150 {
			disjuncts := []guard.Guard{drawShared()}
			for range []int{1, 1, 2, 10}[g.random.IntN(4)] {
				disjuncts = append(disjuncts, g.table.And(drawShared(), drawShared(), drawShared()))
			}
			path = append(path, g.table.Or(disjuncts...))
			values := g.getValues(g.table, g.table.And(path...))
			isSatisfiable := slices.Contains(values, true)
			for _, stepBudget := range []int{g.random.IntN(60), 1 << 30} {
				for _, answer := range []guard.Answer{solve(path, stepBudget, nil), solveDeferring(path, stepBudget, nil)} {
					if answer == guard.Unknown && stepBudget == 1<<30 ||
						answer != guard.Unknown && (answer == guard.Satisfiable) != isSatisfiable {
						t.Fatalf("stepBudget %d: the answer is %v, but isSatisfiable is %v", stepBudget, answer, isSatisfiable)
					}
				}
			}
			if g.random.IntN(5) == 0 {
				var cube guard.Cube
				answer := solve(path, 1<<30, &cube)
				checkAnswer(t, answer, cube, g.pairs, values)
			}
			if !isSatisfiable {
				path = path[:max(0, len(path)-1-g.random.IntN(8)/2)]
			}
		}
	})
}
