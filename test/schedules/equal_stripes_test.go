package schedules

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// equalWritesFormat takes the number of stripes.
const equalWritesFormat = `ranks = 2
def run(io, rank):
    file = io.create("/file", stripe_size = 4096)
    io.write(file, 0, "x" * 4096 * %d)
    io.fsync(file)
`

func TestEqualWritesOfTwoStripesNeedFewClasses(t *testing.T) {
	t.Parallel()
	if count := countClasses(t, fmt.Sprintf(equalWritesFormat, 2)); count > 60 {
		t.Errorf("the search has %d classes, expected at most 60", count)
	}
}

func TestEqualWritesOfFourStripesAreSearchedCompletely(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	executions := recordScript(t, fmt.Sprintf(equalWritesFormat, 4), workload.Options{NewSelector: newSelector, ExecutionLimit: 1})
	requireNoScheduleErrors(t, executions)
	var violation error
	if executions[0].Execution.HasSelectionLimit() {
		violation = fmt.Errorf("the search is incomplete: %+v", executions[0].Execution.Coverage)
	}
	testutil.ExpectKnownBug(t, "Two ranks that create one file and write the same four stripes are BOUNDED", violation)
}
