package guard_test

import (
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/test/graphtest"
)

func TestPathSolverSkipsSearchesThatRuleNothingOut(t *testing.T) {
	if testing.Short() {
		t.Skip("the searches take seconds")
	}
	const callCount, stepLimit = 100, 60_000_000
	table := guard.NewTable(graphtest.BuildOverwriteGraph(t, graphtest.PigeonholeSectorCount))
	solver, formula := table.NewPathSolver(), graphtest.BuildPigeonholeFormula(table)
	for index := range callCount {
		if possible := solver.ListPossible([]guard.Guard{formula, formula.Not()}, 1, 2000); len(possible) != 2 {
			t.Fatalf("call %d returns %v, expected both branches", index, possible)
		}
		if stepCount := table.GetSolverStepCount(); stepCount > stepLimit {
			t.Fatalf("%d calls take %d steps, expected at most %d for %d calls", index+1, stepCount, stepLimit, callCount)
		}
	}
	if !solver.HasSkippedSearch {
		t.Error("HasSkippedSearch is false")
	}
}
