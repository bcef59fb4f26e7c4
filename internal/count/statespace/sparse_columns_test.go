package statespace

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// generateOverwrites returns repeated writes of one range, and a guard that treats all its sectors alike.
func generateOverwrites(random *rand.Rand) (*testGraph, guard.Guard) {
	g := newTestGraph()
	var layers [][]persistence.Node
	var sectors, chain []persistence.Node
	last, sectorCount := g.addNode(-1), 2+random.IntN(2)
	for range 2 + random.IntN(3) {
		last = g.addNode(0, last)
		sectors = g.addWrite(last, sectorCount, sectors)
		layers, chain = append(layers, sectors), append(chain, last)
	}
	if random.IntN(2) == 0 {
		g.addNode(2, sectors...)
	}
	newCube := func(layer int, negation guard.Guard) guard.Guard {
		var literals []guard.Guard
		for _, sector := range layers[layer] {
			literals = append(literals, g.newLiteral(sector)^negation)
		}
		return g.newAnd(literals...)
	}
	// The layers from limit on are known to be empty, so only the one below it is usually read as full.
	var pickFormula func(depth, limit int) guard.Guard
	pickFormula = func(depth, limit int) guard.Guard {
		negation := guard.Guard(random.IntN(2))
		kind := random.IntN(5)
		switch {
		case depth == 0 && kind == 0:
			return newCube(random.IntN(len(layers)), guard.Guard(random.IntN(2))) ^ negation
		case depth == 0 && kind == 1:
			return g.newLiteral(chain[random.IntN(len(chain))]) ^ negation
		case depth == 0:
			return newCube(limit-1, 0) ^ negation
		case kind < 2:
			return g.newAnd(pickFormula(depth-1, limit), pickFormula(depth-1, limit)) ^ negation
		}
		limit = 1 + random.IntN(len(layers)-1)
		isEmpty := newCube(limit, 1)
		if kind == 2 {
			isEmpty = g.newLiteral(chain[limit]).Not()
		}
		return g.newAnd(isEmpty, pickFormula(depth-1, limit)) ^ negation
	}
	return g, g.newOr(pickFormula(random.IntN(4), len(layers)), pickFormula(random.IntN(4), len(layers)))
}

func TestFoldedCountsMatchEnumeration(t *testing.T) {
	t.Parallel()
	foldedCount := 0
	for seed := range uint64(*seedCount) {
		g, failed := generateOverwrites(rand.New(rand.NewPCG(seed, 4)))
		space := NewSpace(g, g, []guard.Guard{failed})
		if space.base.foldColumns(new(WorkBudget)) != nil {
			foldedCount++
		}
		passed := slices.DeleteFunc(g.enumerateStates(1000), func(state persistence.Set) bool { return g.evaluateGuard(failed, state) })
		if checkCount(t, "passed", space.Count(Selection{TermCount: space.GetTermCount(1)}, new(WorkBudget)), len(passed)); t.Failed() {
			t.Fatalf("failed with seed %d", seed)
		}
	}
	if foldedCount < *seedCount/4 || foldedCount == *seedCount {
		t.Errorf("%d of %d cases fold, expected many but not all", foldedCount, *seedCount)
	}
}
