package fault_test

import (
	"flag"
	"slices"
	"testing"
	"time"
)

var measuresDelays = flag.Bool("delays", false, "run TestGrantsArriveWithinTheDocumentedDelays")

// TestGrantsArriveWithinTheDocumentedDelays bounds medians, because a stall of the machine can lengthen any one sample.
// The tests of the scheduler bound the worst case in simulated time.
func TestGrantsArriveWithinTheDocumentedDelays(t *testing.T) {
	if !*measuresDelays {
		t.Skip("pass -delays on a machine with 5 idle cores")
	}
	const sampleCount = 5
	scenario := newScenario(t, slices.Repeat([]string{"occupy-slots", "silence-worker"}, sampleCount)...)
	// Without the cycle of jobs every developer is idle at times, so that the hanging units can take all slots.
	scenario.Night, scenario.DeveloperCount, scenario.ConcurrentJobCount = scenario.Night.Select(quickWorkloads), 1, 0
	scenario.WorkerCount, scenario.MeasuresDelays = 5, true
	h := runScenario(t, scenario)
	requireNoViolations(t, h)
	delaysByFault := map[string][]time.Duration{}
	for _, fault := range h.Faults {
		delaysByFault[fault.Name] = append(delaysByFault[fault.Name], fault.GrantDelay)
	}
	for name, limit := range map[string]time.Duration{"occupy-slots": 5 * time.Second, "silence-worker": 2 * time.Second} {
		delays := slices.Sorted(slices.Values(delaysByFault[name]))
		if t.Logf("%s: %v", name, delays); delays[sampleCount/2] > limit {
			t.Errorf("%s: the median delay of a grant is %s, limit is %s", name, delays[sampleCount/2], limit)
		}
	}
}
