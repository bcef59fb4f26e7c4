package explore_test

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/graphtest"
	"lakemoor.example/crashcut/test/testutil"
)

// `crashcut continue` multiplies the run budget by budgetFactor, and leaves the timeout of a worker as it is.
func TestWorkOfAContinuedUnitFitsTheUnitTimeout(t *testing.T) {
	const sectorCount, budgetFactor, unitTimeout = 9, 64, 180 * second
	run := func(context task.Context, _ string) error { return readLetters(context, 0, sectorCount, second) }
	program := task.Program{Oracle: []task.Phase{{Name: "costly", SharesQueries: true, Keys: []string{""}, Run: run}}}
	table := guard.NewTable(graphtest.BuildOverwriteGraph(t, sectorCount))
	options := explore.Options{RunBudget: budgetFactor * explore.DefaultRunBudget, WorkBudget: explore.DefaultWorkBudget}
	var violation error
	if work := testutil.RequireValue(explore.FindClasses(table, program, options))(t).Work; work > unitTimeout {
		violation = fmt.Errorf("the work is %d s, expected at most %d s", work/second, unitTimeout/second)
	}
	testutil.ExpectKnownBug(t, "a raised run budget lets a unit exceed the timeout of a worker", violation)
}
