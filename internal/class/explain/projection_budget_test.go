package explain

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/graphtest"
)

func TestFailurePastTheProjectionBudgetKeepsItsFinding(t *testing.T) {
	defer func(stepBudget int64) { projectionStepBudget = stepBudget }(projectionStepBudget)
	// The counts are those of the finding, of any uncounted states, and of the passing ones.
	for stepBudget, expected := range map[int64][]int64{projectionStepBudget: {4, 0}, 0: {1, 3, 0}} {
		projectionStepBudget = stepBudget
		graph := graphtest.BuildFiveNodeGraph(t)
		table, selector := guard.NewTable(graph), audit.NewSelector(graph)
		failing := graphtest.ParseGuard(t, table, "write & !fsync")
		explanation := Explain(table, explore.Result{Leaves: []explore.Leaf{{Guard: failing, Failure: &task.Failure{Damage: "lost"}}}})
		if counts := selector.CountCategories(explanation.Guards, 1<<30); !slices.Equal(counts, expected) {
			t.Errorf("stepBudget %d: the counts are %v, expected %v", stepBudget, counts, expected)
		}
		if len(explanation.ListFindings()) != 1 || explanation.FindWrongProjection(selector) != nil {
			t.Errorf("stepBudget %d: the categories are %+v, expected one finding that passes the audit", stepBudget, explanation.Categories)
		}
	}
}
