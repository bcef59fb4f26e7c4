package lifecycle

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/contract/secondcrash"
)

func TestSearchFindsAMissingSyncInEachGroupOfRanks(t *testing.T) {
	const rankCount, stepCount = 6, 8
	graph, _ := recordScript(t, scriptPrelude+fmt.Sprintf(redoSource, rankCount, stepCount, "False"))
	groups := secondcrash.ListRankGroups(graph.Trace)
	if len(groups) < 3 {
		t.Fatalf("the ranks form the groups %v, expected at least 3", groups)
	}
	for _, ranks := range groups {
		condition := fmt.Sprintf("rank == %d", ranks[len(ranks)-1])
		t.Run(condition, func(t *testing.T) {
			t.Parallel()
			if !searchAndReplay(t, scriptPrelude+fmt.Sprintf(redoSource, rankCount, stepCount, condition), true) {
				t.Errorf("the sync is skipped if %s: expected a finding", condition)
			}
		})
	}
}
