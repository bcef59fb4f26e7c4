package statespace

import "testing"

func TestEveryStrategyAgreesWithEnumeration(t *testing.T) {
	t.Parallel()
	forEachCase(t, 600, 3000, func(t *testing.T, c testCase) {
		selection, expected := Selection{TermCount: c.space.GetTermCount(len(c.guards))}, int64(0)
		for _, state := range c.states {
			if c.findTerm(t, state) == selection.TermCount {
				expected++
			}
		}
		for first := range strategyCount {
			solver := c.space.newSolver(new(WorkBudget))
			solver.strategy = first
			if actual := c.space.countWithSolver(selection, solver); actual.Int64() != expected {
				t.Errorf("strategy %d counts %v states, expected %d", first, actual, expected)
			}
		}
	})
}
