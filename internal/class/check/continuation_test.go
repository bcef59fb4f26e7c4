package check_test

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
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
	t.Parallel()
	f := newFixture(t, enumeratedWorkload, workload.Options{SectorSize: 512})
	limited := f.findClasses(false, 8)
	if f.isPossible(limited.failed) || !f.isPossible(limited.unexplored) {
		t.Fatal("expected the budget of 8 runs to leave the failure unexplored")
	}
	remainder, _, err := explore.PlanContinuation(f.table, limited.Result, 0)
	if err != nil {
		t.Fatal(err)
	}
	if continued, _ := f.exploreParts(explore.Options{Part: remainder}); !f.isPossible(continued.failed) {
		t.Error("the continuation has no failure, expected that of io.expect")
	}
}

func TestContinuationCoversTheFallbacksOfAllParts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, enumeratedWorkload, workload.Options{SectorSize: 512})
	whole, _, err := explore.PlanContinuation(f.table, f.findClasses(false, 8).Result, 8)
	if err != nil {
		t.Fatal(err)
	}
	failed := f.findClasses(true, 0).failed
	var sector persistence.Node
	f.table.VisitLiterals(failed, func(node persistence.Node, _ bool) { sector = node })
	var halves []explore.ExportedResult
	for _, class := range []guard.Guard{f.table.NewLiteral(sector), f.table.NewLiteral(sector).Not()} {
		whole.Classes = f.table.Export([]guard.Guard{guard.True, class})
		half, _ := f.exploreParts(explore.Options{Part: whole})
		halves = append(halves, half.Export(f.table))
	}
	for range 2 {
		slices.Reverse(halves)
		remainder, _, err := explore.PlanContinuation(f.table, testutil.RequireValue(explore.ImportShards(f.table, halves...))(t), 0)
		if err != nil || remainder == nil {
			t.Fatalf("the remainder is %v with the error %v", remainder, err)
		}
		if continued, _ := f.exploreParts(explore.Options{Part: remainder}); f.isPossible(failed, continued.failed.Not()) {
			t.Error("the continuation lacks the failure")
		}
	}
}
