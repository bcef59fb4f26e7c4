package schedules

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lakemoor.example/crashcut/internal/class/selection"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
)

func TestPartsOfTheRelaxedExplorationFindTheFailuresOfTheWhole(t *testing.T) {
	t.Parallel()
	buildProgram := func(indexed trace.Indexed) (task.Program, error) { return oracle.BuildIndexedProgram(indexed, "") }
	clientOracle, dividedCount := selection.Oracle{BuildProgram: buildProgram, BuildClientPhases: oracle.BuildClientPhases}, 0
	newDividedSelector := func(first *trace.Trace) record.Selector {
		if !selection.NewExploration(clientOracle, first).ExplorePart(nil, 1) {
			dividedCount++
		}
		return selection.New(clientOracle, first, 1)
	}
	for seed := range *caseCount {
		random := rand.New(rand.NewPCG(seed, 6))
		generated := generateWorkload(random, 5, 3)
		source := generated.script + "def check(io): io.for_each(range(3), check_pair)\ndef check_pair(io, index):\n"
		for index := range 3 {
			facts := random.Perm(len(generated.facts))
			source += fmt.Sprintf("  if index == %d and %s and not %s: fail('forbidden')\n", index,
				generated.facts[facts[0]], generated.facts[facts[1]])
		}
		fails := func(newSelector func(*trace.Trace) record.Selector) bool {
			return hasFailure(t, recordScript(t, source, workload.Options{NewSelector: newSelector, ExecutionLimit: 2}))
		}
		if actual, expected := fails(newDividedSelector), fails(newSelector); actual != expected {
			t.Errorf("seed %d: an execution fails with parts: %v, expected %v, in\n%s", seed, actual, expected, source)
		}
	}
	if dividedCount < int(*caseCount)/2 {
		t.Errorf("only %d explorations had parts", dividedCount)
	}
}
