package check_test

import (
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/stripefs/workload"
)

// enumeratedWorkload has 1,024 contents, which the lazy evaluator enumerates only with a high budget. One spawns a failing task.
const enumeratedWorkload = `
def setup(io):
    io.write(io.create("/data", stripe_count = 1), 0, "o" * 5120)
def run(io, rank):
    io.write(io.open("/data"), 0, "n" * 5120)
def check(io):
    if str(io.read_file("/data")).title()[::512] == "Onoonnonoo":
        io.expect("/data", 0, "x")
`

func TestContinuationRunsTheSpawnsOfAnEvaluationThatNowCompletes(t *testing.T) {
	f := newFixture(t, enumeratedWorkload, workload.Options{SectorSize: 512})
	limited := f.findClasses(false, 8)
	if f.isPossible(limited.failed) || !f.isPossible(limited.unexplored) {
		t.Fatal("expected the budget of 8 runs to leave the failure unexplored")
	}
	remainder, _ := explore.PlanContinuation(f.table, limited.Result, 0)
	if continued, _ := f.exploreParts(explore.Options{Part: remainder}); !f.isPossible(continued.failed) {
		t.Error("the continuation has no failure, expected that of io.expect")
	}
}
