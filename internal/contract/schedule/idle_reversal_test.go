package schedule

import (
	"maps"
	"math/rand/v2"
	"testing"
)

// generateWaitingProgram returns a program in which most instructions publish a value or wait for one.
func generateWaitingProgram(random *rand.Rand) (generated program) {
	operations := []operation{
		writeValue, writeValue, writeValue, writeValue, awaitValue, awaitValue, awaitEither, awaitEither, skipIfEqual, addValue, markLabel,
	}
	rankCount := 3 + random.IntN(2)
	for range rankCount {
		var code []instruction
		for range 1 + random.IntN(7-rankCount) {
			code = append(code, instruction{
				operation: operations[random.IntN(len(operations))], location: random.IntN(locationCount),
				value: []int{0, 1, 1, 1, 1, 2}[random.IntN(6)], limit: Unlimited,
			})
		}
		generated = append(generated, code)
	}
	return generated
}

// listOutcomes runs the unbounded search to its end. Unless dropsIdleReversals, it hides the idle reads from the search.
func (p program) listOutcomes(t *testing.T, dropsIdleReversals bool) (outcomes map[string]bool, executionCount int) {
	outcomes = map[string]bool{}
	search := NewSearch(0)
	search.RoundLimit = 2
	for !search.GetBound().IsComplete {
		if search.Lead = -1; search.IdleReads.DeferredCount > 0 && executionCount%8 == 0 {
			search = copyThroughEncoding(t, search)
		}
		for _, task := range search.TakeTasks() {
			result, final := p.runTask(task, true)
			for index := 0; !dropsIdleReversals && index < len(result.Phases); index++ {
				result.Phases[index].IdleReads = nil
			}
			if executionCount++; search.AddResult(result) {
				outcomes[final.describeOutcome()] = true
			}
		}
	}
	return outcomes, executionCount
}

func TestDroppedIdleReversalsLoseNoOutcome(t *testing.T) {
	reducedCount := 0
	for index := range 2 * *programCount {
		seed := *firstSeed + index
		p := generateWaitingProgram(rand.New(rand.NewPCG(seed, 0)))
		actual, executionCount := p.listOutcomes(t, true)
		unreduced, unreducedCount := p.listOutcomes(t, false)
		if executionCount == unreducedCount && maps.Equal(actual, unreduced) {
			continue
		}
		reducedCount++
		if expected := p.enumerateOutcomes(); !maps.EqualFunc(actual, expected, func(bool, int) bool { return true }) {
			t.Errorf("seed %d, %v: %d outcomes, and %d without the reduction, expected %d", seed, p, len(actual), len(unreduced), len(expected))
		}
	}
	if t.Logf("the reduction has changed %d searches", reducedCount); reducedCount == 0 {
		t.Error("expected a search that the reduction changes")
	}
}
