package analysis

import (
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
)

func TestFailingScenarioShardDiscardsTheSpeculativeSearch(t *testing.T) {
	passed := protocol.LifecycleProgress{HasPassedScenarios: true, RunCount: 2}
	for _, last := range []protocol.LifecycleProgress{passed, {}} {
		results := []shardResult{{ScenarioProgress: &passed}, {PassingLifecycle: &protocol.LifecycleResult{}}, {ScenarioProgress: &last}}
		addScenarioShards(results)
		if merged := results[1].PassingLifecycle; (merged != nil) != last.HasPassedScenarios || merged != nil && merged.RunCount != 4 {
			t.Errorf("with the last shard %+v, the result is %+v", last, merged)
		}
	}
}
