package oracle_test

import (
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
