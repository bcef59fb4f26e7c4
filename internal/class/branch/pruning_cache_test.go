package branch_test

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/test/graphtest"
)

func TestAlternativesAreCachedPerListOfAssumptions(t *testing.T) {
	graph := graphtest.BuildOverwriteGraph(t, 200)
	table := guard.NewTable(graph)
	// The variable is the index of the first lost sector.
	var cases branch.Cases[int]
	var sectors []guard.Guard
	for node := range persistence.Node(graph.GetNodeCount()) {
		if graph.IsPersist(node) && graph.GetEffects(node)[0].Kind == persistence.SetSector {
			cases.Add(len(sectors), table.And(table.And(sectors...), table.NewLiteral(node).Not()))
			sectors = append(sectors, table.NewLiteral(node))
		}
	}
	cases.Add(len(sectors), table.And(sectors...))
	variable, engine := cases.Build(table).MakeOpaque(), branch.NewEngine(table)
	listValues := func(engine *branch.Engine, lostIndex int) (values []int) {
		engine.RunWithOnlyAssumption(sectors[lostIndex].Not(), func() {
			engine.ExplorePaths(func() { values = append(values, variable.Read(engine)) }, func() {})
		})
		return values
	}
	for _, isCached := range []bool{false, true} {
		for _, lostIndex := range []int{100, 150} {
			expected := listValues(branch.NewEngine(table), lostIndex)
			earlierStepCount := table.GetSolverStepCount()
			if actual := listValues(engine, lostIndex); len(actual) != lostIndex+1 || !slices.Equal(actual, expected) {
				t.Errorf("without sector %d the values are %v, expected %v", lostIndex, actual, expected)
			}
			if stepCount := table.GetSolverStepCount() - earlierStepCount; (stepCount == 0) != isCached {
				t.Errorf("without sector %d the read took %d solver steps, expected a cached result: %v", lostIndex, stepCount, isCached)
			}
		}
	}
}
