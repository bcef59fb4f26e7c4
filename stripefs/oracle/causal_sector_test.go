package oracle_test

import (
	"errors"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/test/testutil"
)

func TestRangesOfOneSectorShareItsExploration(t *testing.T) {
	const solverStepLimit = 50_000_000
	recorded := recordScript(t, `
def run(io, rank):
    for step in range(12):
        io.write(io.create("/data"), 8 * step, "x" * (15 + 3 * step) + str(step))
`, "")
	table := guard.NewTable(testutil.RequireValue(persistence.Build(recorded))(t))
	program := testutil.RequireValue(oracle.BuildProgram(recorded, "causal"))(t)
	testutil.RequireValue(explore.FindClasses(table, program, explore.Options{}))(t)
	if stepCount := table.GetSolverStepCount(); stepCount > solverStepLimit {
		t.Errorf("the exploration took %d solver steps, expected at most %d", stepCount, solverStepLimit)
	}
}

// Without that work, the exploration makes 31,000 runs within the limit, and takes three times as long.
func TestPropagationInASectorCountsAsWork(t *testing.T) {
	if testing.Short() {
		t.Skip("explores twice for 1.5 s of logical work")
	}
	const runCountLimit = 24_000
	recorded := recordScript(t, `
def run(io, rank):
    file = io.create("/data")
    for step in range(60):
        io.write(file, 0, io.pattern(str(step % 2), 4096 + 3 * step))
        io.truncate(file, step * 7919 % 4096)
        if step % 7 == 6: io.fsync(file)
`, "")
	graph, program := testutil.RequireValue(persistence.Build(recorded))(t), testutil.RequireValue(oracle.BuildProgram(recorded, "causal"))(t)
	var runCounts [2]int64
	for index := range runCounts { // The second exploration finds the memoized results.
		result, err := explore.FindClasses(guard.NewTable(graph), program, explore.Options{WorkLimit: 1_500_000_000})
		if runCounts[index] = result.RunCount; !errors.Is(err, explore.ErrWorkLimit) {
			t.Fatalf("the error is %v, expected %v", err, explore.ErrWorkLimit)
		}
	}
	if runCounts[0] > runCountLimit || runCounts[0] != runCounts[1] {
		t.Errorf("the explorations made %d runs, expected equal counts up to %d", runCounts, runCountLimit)
	}
}
