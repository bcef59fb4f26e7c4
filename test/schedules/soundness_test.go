package schedules

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
)

var firstSeed = flag.Uint64("first-seed", 0, "seed of the first random script of each family")

// runOnRandomScripts runs test on *caseCount scripts of each family, and logs the sum of its results.
func runOnRandomScripts(t *testing.T, test func(t *testing.T, source string, options workload.Options) (outcomeCount int)) {
	t.Helper()
	var total atomic.Int64
	t.Cleanup(func() { t.Logf("made %d comparisons", total.Load()) })
	for family, generate := range scriptFamilies {
		for seed := *firstSeed; seed < *firstSeed+*caseCount; seed++ {
			t.Run(fmt.Sprintf("%s/%d", family, seed), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(seed, 1))
				total.Add(int64(test(t, generate(random), generateOptions(random, seed))))
			})
		}
	}
}

func TestGraphOfAnExecutionHasItsOutcomes(t *testing.T) {
	t.Parallel()
	runOnRandomScripts(t, func(t *testing.T, source string, options workload.Options) (outcomeCount int) {
		for index, recorded := range recordScript(t, source, options) {
			outcomes, declared := listRealOutcomes(t, recorded), listDeclaredOutcomes(t, recorded, nil)
			requireSubset(t, recorded, outcomes, declared)
			if outcomeCount += len(outcomes); index == 0 && len(declared) < 500 {
				requireSubset(t, recorded, declared, listContractOutcomes(t, recorded, nil, trace.Guarantees{}))
			}
		}
		return outcomeCount
	})
}
