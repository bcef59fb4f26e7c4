package schedules

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

func TestUntriedRaceOfCommutingCallsDoesNotPass(t *testing.T) {
	t.Parallel()
	const source = `
ranks = 2
def run(io, rank):
    file = io.create("/%d.tmp" % rank)
    for index in range(100):
        io.write(file, index, "x")
    io.fsync(file)
    io.rename("/%d.tmp" % rank, "/%d" % rank)
    io.fsync_dir("/")
    io.unlink("/%d" % rank)
`
	executions := recordScript(t, source, workload.Options{NewSelector: newSelector})
	var violation error
	if count := executions[0].Execution.UntriedRaceCount; count > 0 && len(executions[len(executions)-1].Execution.Errors) == 0 {
		violation = fmt.Errorf("%d kinds of races are untried, and no state is unexplorable", count)
	}
	testutil.ExpectKnownBug(t, "--executions bounds the races inside the storage system", violation)
}
