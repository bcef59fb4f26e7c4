package explain

import (
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/test/graphtest"
)

func TestSearchesShareOneBudgetAfterTheFirstWitness(t *testing.T) {
	defer func(stepBudget int64) { totalSolverStepBudget = stepBudget }(totalSolverStepBudget)
	totalSolverStepBudget = 0
	table := guard.NewTable(graphtest.BuildFiveNodeGraph(t))
	e := &explainer{table: table, solver: table.NewSolver(), assumeNoLoss: func(f guard.Guard) guard.Guard { return f }}
	for _, test := range []struct {
		class    string
		expected int
	}{{"mark & (!sector0 | !sector1)", solverStepBudget}, {"sector0 & !sector1 | sector1 & !sector0", reducedStepBudget}} {
		e.findMember(graphtest.ParseGuard(t, table, test.class), solverStepBudget)
		if stepBudget := e.limitStepBudget(solverStepBudget); stepBudget != test.expected {
			t.Errorf("after %q the step budget is %d, expected %d", test.class, stepBudget, test.expected)
		}
	}
}
