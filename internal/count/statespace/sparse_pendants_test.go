package statespace

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// generatePendants returns a path whose nodes have pendants, most of which precede one event, and a guard on a few nodes.
func generatePendants(random *rand.Rand) (*testGraph, guard.Guard) {
	g := newTestGraph()
	last := g.addNode(-1)
	var forced []persistence.Node
	for range 3 + random.IntN(4) {
		last = g.addNode(0, last)
		pendant := last
		for range random.IntN(3) {
			pendant = g.addNode(0, []persistence.Node{last, pendant}[random.IntN(2)])
			if random.IntN(6) > 0 {
				forced = append(forced, pendant)
			}
		}
	}
	g.addNode(1, g.addNode(-1, forced[:len(forced)*random.IntN(2)]...))
	g.addNode(0, last, g.addNode(2))
	pickLiteral := func() guard.Guard {
		return g.newLiteral(persistence.Node(random.IntN(g.GetNodeCount()))) ^ guard.Guard(random.IntN(2))
	}
	return g, g.newAnd(pickLiteral(), pickLiteral())
}

func TestCountsWithFoldedPendantsMatchEnumeration(t *testing.T) {
	t.Parallel()
	foldedCount := 0
	for seed := range uint64(*seedCount) {
		g, failed := generatePendants(rand.New(rand.NewPCG(seed, 5)))
		space, states := NewSpace(g, g, []guard.Guard{failed}), g.enumerateStates(1<<22)
		if space.base.foldPendants(new(WorkBudget)) != nil {
			foldedCount++
		}
		checkCount(t, "total", CountStates(g), len(states))
		passed := slices.DeleteFunc(states, func(state persistence.Set) bool { return g.evaluateGuard(failed, state) })
		if checkCount(t, "passed", space.Count(Selection{TermCount: space.GetTermCount(1)}, new(WorkBudget)), len(passed)); t.Failed() {
			t.Fatalf("failed with seed %d", seed)
		}
	}
	if foldedCount < *seedCount/10 {
		t.Errorf("%d of %d cases fold, expected at least a tenth", foldedCount, *seedCount)
	}
}

// Each path continues to a node that an event also precedes, so it is no module.
func TestPathsWithPendantsNeedFewSubproblems(t *testing.T) {
	t.Parallel()
	const pathCount, length = 4, 50
	g := newTestGraph()
	root := g.addNode(0)
	for server := range int32(pathCount) {
		last := root
		for range length {
			last = g.addNode(1+server, last)
			g.addNode(1+server, last)
		}
		g.addNode(1+server, last, g.addNode(-1, g.addNode(0)))
	}
	space, budget := NewSpace(g, nil, nil), &WorkBudget{Limit: 100_000_000}
	space.limits.maxDenseSize = 16
	if space.Count(Selection{}, budget); budget.SubproblemCount > 20 {
		t.Errorf("the count has %d subproblems, expected at most 20", budget.SubproblemCount)
	}
}
