package statespace

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

var factorMethods = []Method{SearchFactors, CompileDiagram}

// processGraph gives the events of a testGraph processes, so that they become variables of a factor graph.
type processGraph struct{ *testGraph }

func (g processGraph) GetProcess(node persistence.Node) int32 {
	if g.IsPersist(node) {
		return g.servers[node]
	}
	return int32(node) % 3
}

func TestFactorMethodsMatchEnumerationUnderAnyBudget(t *testing.T) {
	t.Parallel()
	forEachCase(t, *seedCount/3, 3000, func(t *testing.T, c testCase) {
		space, remaining := NewSpace(processGraph{c.graph}, c.graph, c.guards), c.states
		space.limits = c.space.limits
		for index, g := range c.guards {
			remaining = slices.DeleteFunc(remaining, func(state persistence.Set) bool { return c.graph.evaluateGuard(g, state) })
			for _, method := range factorMethods {
				selection, budget := Selection{TermCount: space.GetTermCount(index + 1)}, &WorkBudget{Limit: 20_000_000}
				description := fmt.Sprintf("method %d outside guards 0 to %d", method, index)
				count := space.CountByMethod(selection, method, budget)
				if count == nil && c.graph.GetNodeCount() > 50 {
					continue // The order of the variables need not suit a large random graph.
				}
				checkCount(t, description, count, len(remaining))
				for _, percentage := range []int64{60, 80, 95} {
					if count := space.CountByMethod(selection, method, &WorkBudget{Limit: budget.Work * percentage / 100}); count != nil {
						checkCount(t, description+" under a limit", count, len(remaining))
					}
				}
			}
		}
	})
}

func TestFactorMethodsMatchAFrontierSweep(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount / 100) {
		g, terms := generateBand(rand.New(rand.NewPCG(seed, 7)))
		space := NewSpace(processGraph{g}, g, []guard.Guard{g.newOr(terms...)})
		actual := space.CountByMethod(Selection{TermCount: space.GetTermCount(1)}, SearchFactors, &WorkBudget{Limit: 5_000_000_000})
		if expected := countByFrontier(g, terms); actual == nil || actual.Cmp(expected) != 0 {
			t.Errorf("seed %d: count is %v, expected %v", seed, actual, expected)
		}
	}
}

func TestComparisonOfAllLogLengthsIsCompiled(t *testing.T) {
	t.Parallel()
	const logCount, lineCount = 12, 20
	g := newTestGraph()
	var hasLine [lineCount][]guard.Guard // By line, and then by log.
	for log := range int32(logCount) {
		var data, size []persistence.Node
		for line := range lineCount {
			data, size = []persistence.Node{g.addNode(log%10, data...)}, []persistence.Node{g.addNode(log%10, size...)}
			hasLine[line] = append(hasLine[line], g.newAnd(g.newLiteral(data[0]), g.newLiteral(size[0])))
		}
	}
	// countWithin returns the number of states in which each log has from low to high lines.
	countWithin := func(low, high int64) *big.Int {
		stateCount := (lineCount+1-low)*(lineCount+1-low) - (lineCount-high)*(lineCount-high)
		return new(big.Int).Exp(big.NewInt(stateCount), big.NewInt(logCount), nil)
	}
	var terms []guard.Guard
	expected := countWithin(0, 1)
	for line := int64(1); line < lineCount; line++ {
		terms = append(terms, g.newAnd(g.newOr(hasLine[line]...), g.newAnd(hasLine[line-1]...).Not()))
		expected.Add(expected, countWithin(line, line+1)).Sub(expected, countWithin(line, line))
	}
	space := NewSpace(g, g, []guard.Guard{g.newOr(terms...)})
	actual := space.CountByMethod(Selection{TermCount: space.GetTermCount(1)}, CompileDiagram, &WorkBudget{Limit: 1_500_000_000})
	if actual == nil || actual.Cmp(expected) != 0 {
		t.Errorf("the lengths differ by at most 1 in %v states, expected %v", actual, expected)
	}
}
