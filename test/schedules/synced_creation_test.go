package schedules

import (
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

func TestNameThatAnFsyncForcesNeedsNoSchedule(t *testing.T) {
	t.Parallel()
	const source = `
ranks = 4
def run(io, rank):
    file = io.create("/%d" % rank)
    io.write(file, 0, "data")
    io.fsync(file)
    io.mark(str(rank))
def check(io):
    for rank in range(ranks):
        if io.reached(str(rank)):
            io.expect("/%d" % rank, 0, "data")
`
	executions := recordScript(t, source, workload.Options{NewSelector: newSelector, ExecutionLimit: 1})
	if count := countCoverage(executions[0], "refuted_failures"); len(executions) > 1 || count > 0 {
		t.Errorf("%d executions and %d refutations, expected a contract graph without a failure", len(executions), count)
	}
}
