package explicit

import (
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
)

func listStateKeys(g *persistence.Graph) map[string]bool {
	keys := map[string]bool{}
	for state := range g.EnumerateStates() {
		keys[getStateKey(state)] = true
	}
	return keys
}

func TestStrataPartitionTheStates(t *testing.T) {
	for seed := range uint64(30) {
		g := drawGraph(t, seed, 100, 3000)
		remaining := listStateKeys(g)
		for state := range planSample(newClosures(g), 1<<20).iterateStates() {
			if !remaining[getStateKey(state)] {
				t.Fatalf("seed %d: %v is repeated or is not a state", seed, state)
			}
			delete(remaining, getStateKey(state))
		}
		if len(remaining) > 0 {
			t.Fatalf("seed %d: %d states are in no stratum", seed, len(remaining))
		}
	}
}

func TestStatesPastTheBudgetAreUnexplorable(t *testing.T) {
	for seed := range uint64(8) {
		g := drawGraph(t, seed, 1000, 3000)
		allStates := listStateKeys(g)
		for _, budget := range []int64{1, 2, 17, 300} {
			testJob := newTestJob(g)
			testJob.limits.stateBudget, testJob.limits.sampleBudget = budget, budget
			result := testJob.runUnits(t)
			checkSummary(t, testJob, result)
			judgedCount := int64(len(result.states))
			if judgedCount > budget || judgedCount < (budget+1)/2 {
				t.Fatalf("seed %d: %d states were judged with a budget of %d", seed, judgedCount, budget)
			}
			for key := range result.states {
				if !allStates[key] {
					t.Fatalf("seed %d: %s is not a state", seed, key)
				}
			}
			var excessCount int64
			for _, entry := range result.summary.Unexplorable {
				if entry.Reason == BudgetReason {
					excessCount += toInt64(entry.States)
				}
			}
			if expected := int64(len(allStates)) - judgedCount; excessCount != expected {
				t.Fatalf("seed %d: %d states are past the budget, expected %d", seed, excessCount, expected)
			}
		}
	}
}

func TestSampleTakesFewestHolesFirstAndCoversEveryTop(t *testing.T) {
	for seed := range uint64(10) {
		c := newClosures(drawGraph(t, seed, 20000, 1<<40))
		strata := planSample(c, 2000).strata
		tops, maxHoleCount := map[persistence.Node]bool{}, 0
		for _, part := range strata {
			tops[part.Top], maxHoleCount = true, max(maxHoleCount, part.HoleCount)
		}
		if len(tops) != len(c.persistNodes)+1 || maxHoleCount == 0 {
			t.Fatalf("seed %d: %d tops with up to %d holes, expected %d tops", seed, len(tops), maxHoleCount, len(c.persistNodes)+1)
		}
		for _, part := range strata {
			if part.HoleCount < maxHoleCount && part.Quota != part.Size {
				t.Fatalf("seed %d: %+v is incomplete, but states with %d holes are selected", seed, part, maxHoleCount)
			}
		}
	}
}
