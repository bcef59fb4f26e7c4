package lifecycle

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/model/ownership"
)

func TestSearchFindsAMissingSyncInEachGroupOfRanks(t *testing.T) {
	if testing.Short() {
		t.Skip("each search has over 1,000 restarts")
	}
	const rankCount, stepCount = 14, 8
	graph, _ := recordScript(t, scriptPrelude+fmt.Sprintf(redoSource, rankCount, stepCount, "False"))
	groups := ownership.GroupRanks(newRankIndex(graph).sizes, rankGroupSize)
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
