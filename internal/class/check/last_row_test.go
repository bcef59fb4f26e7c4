package check_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/check"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// lastRowSource takes the number of rows.
const lastRowSource = `def run(io, rank):
    file, offset = io.create("/energy.txt"), 0
    for step in range(1, %d + 1):
        row = "%%d %%d\n" %% (step, 125 * step)
        io.write(file, offset, row)
        offset += len(row)
def check(io):
    rows = str(io.read_file("/energy.txt")).splitlines() if io.exists("/energy.txt") else []
    if rows:
        fields = rows[-1].split(" ")
        if len(fields) != 2 or int(fields[1]) != 125 * int(fields[0]):
            fail("the last row is malformed")
`

func TestCheckOfTheLastOfManyUnsyncedRowsStaysLazy(t *testing.T) {
	testutil.SkipLongTest(t)
	requireLazyEvaluation := func(rowCount int) (violation error) {
		f := newFixture(t, fmt.Sprintf(lastRowSource, rowCount), workload.Options{})
		phase := f.program.Oracle[0]
		phase.Run = func(context task.Context, key string) error {
			if strings.HasPrefix(key, check.InterpretedPrefix) { // The stock interpreter would take minutes.
				violation = errors.New("the lazy evaluator has abandoned some states")
				return nil
			}
			return f.program.Oracle[0].Run(context, key)
		}
		program := task.Program{Recovery: f.program.Recovery, Oracle: []task.Phase{phase}}
		if _, err := explore.FindClasses(f.table, program, explore.Options{RunBudget: explore.DefaultRunBudget / 16}); err != nil {
			t.Fatal(err)
		}
		return violation
	}
	if err := requireLazyEvaluation(25); err != nil {
		t.Errorf("with 25 rows: %v", err)
	}
	testutil.ExpectKnownBug(t, "the last of 100 rows exceeds a sixteenth of the default run budget", requireLazyEvaluation(100))
}
