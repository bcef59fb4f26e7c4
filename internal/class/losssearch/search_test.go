package losssearch

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/test/graphtest"
)

// countLosses returns the number of micro-operations that are out although all their predecessors are in.
func countLosses(graph *persistence.Graph, pair persistence.Set) (lossCount int) {
	isOut := func(node persistence.Node) bool { return !pair.Contains(node) }
	for node := range graph.NewPersistSet().GetNodes() {
		if isOut(node) && !slices.ContainsFunc(graph.GetPredecessors(node), isOut) {
			lossCount++
		}
	}
	return lossCount
}

func isSchedulePrefix(graph *persistence.Graph, pair persistence.Set) bool {
	for event := int32(1); int(event) < len(graph.Trace.Events); event++ {
		if pair.Contains(graph.GetEventNode(event)) && !pair.Contains(graph.GetEventNode(event-1)) {
			return false
		}
	}
	return true
}

// followPath walks a random decision tree, and returns the results of its conditions as bits.
func followPath(table *guard.Table, seed uint64, testCondition func(guard.Guard) bool) uint64 {
	path := uint64(1)
	for range 5 {
		random := rand.New(rand.NewPCG(seed, path))
		drawLiteral := func() guard.Guard {
			return table.NewLiteral(persistence.Node(random.IntN(table.GetGraph().GetNodeCount()))) ^ guard.Guard(random.IntN(2))
		}
		if path *= 2; testCondition(table.Or(drawLiteral(), table.And(drawLiteral(), drawLiteral()))) {
			path++
		}
	}
	return path
}

func TestEachLevelTakesExactlyThePathsOfItsPairs(t *testing.T) {
	graphtest.RunOnVectors(t, 2000, func(t *testing.T, index int, graph *persistence.Graph, pairs []persistence.Set) {
		table := guard.NewTable(graph)
		for iteration := range 8 {
			space, seed := CutSpace(iteration%2), uint64(8*index+iteration)
			search, actual, expected := NewSearch(graph, table.NewEvaluator(), space), map[uint64]bool{}, map[uint64]bool{}
			for level := range MaximumLossCount + 1 {
				search.VisitNextLevel(func(pair *Pair) bool {
					actual[followPath(table, seed, pair.TestCondition)] = true
					return true
				})
				for _, pair := range pairs {
					if countLosses(graph, pair) == level && (space == AllCuts || isSchedulePrefix(graph, pair)) {
						expected[followPath(table, seed, func(f guard.Guard) bool { return table.Evaluate(f, pair) })] = true
					}
				}
				if !maps.Equal(actual, expected) {
					t.Fatalf("seed %d, level %d: the paths are %v, expected %v", seed, level, actual, expected)
				}
			}
		}
	})
}
