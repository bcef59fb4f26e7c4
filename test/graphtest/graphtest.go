// Package graphtest provides small graphs with all their (cut, state) pairs, for exhaustive tests.
package graphtest

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

const smallVectorCount = 200

// RunOnVectors runs test as a parallel subtest for each small vector with at most pairLimit pairs.
// The test's package must be directly below internal. The vector's index serves as a seed.
func RunOnVectors(t *testing.T, pairLimit int, test func(t *testing.T, index int, graph *persistence.Graph, pairs []persistence.Set)) {
	t.Helper()
	testedCount := 0
	for index := range smallVectorCount {
		name := fmt.Sprintf("small%03d.jsonl", index)
		recorded, err := trace.ReadFile(filepath.Join("../../../testdata/vectors", name))
		if err != nil {
			t.Fatal(err)
		}
		graph, err := persistence.Build(recorded)
		if err != nil {
			t.Fatal(err)
		}
		if pairs := listPairs(graph, pairLimit); len(pairs) <= pairLimit {
			testedCount++
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(t, index, graph, pairs)
			})
		}
	}
	if testedCount == 0 {
		t.Fatalf("no vector has at most %d pairs", pairLimit)
	}
}

// listPairs returns all down-closed sets of graph, or more than limit of them.
func listPairs(graph *persistence.Graph, limit int) []persistence.Set {
	pairs := []persistence.Set{graph.NewSet()}
	for node := range persistence.Node(graph.GetNodeCount()) {
		for _, set := range pairs {
			if !slices.ContainsFunc(graph.GetPredecessors(node), func(earlier persistence.Node) bool { return !set.Contains(earlier) }) {
				extended := slices.Clone(set)
				extended.Add(node)
				pairs = append(pairs, extended)
			}
		}
		if len(pairs) > limit {
			break
		}
	}
	return pairs
}
