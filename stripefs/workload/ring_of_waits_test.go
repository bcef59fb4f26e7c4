package workload

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// TestRingOfWaitsNeedsFewExecutions shows the bug ring-of-waits-is-unknown.
func TestRingOfWaitsNeedsFewExecutions(t *testing.T) {
	const source = `ranks = 8
def wait_for_file(io, path):
    for _ in range(1000):
        if io.exists(path):
            return
    fail("timeout")
def run(io, rank):
    for step in range(3):
        io.close(io.create("/tmp.%d" % rank))
        io.rename("/tmp.%d" % rank, "/%d.%d" % (step, rank))
        for peer in [(rank + 1) % ranks, (rank - 1) % ranks]:
            wait_for_file(io, "/%d.%d" % (step, peer))
`
	var violation error
	if result := searchScript(t, source, 200, stripefs.DescribeRequest); !result.IsComplete {
		violation = fmt.Errorf("the bound is %+v after %d executions of %d classes", result.Bound, result.executionCount, result.classCount)
	}
	testutil.ExpectKnownBug(t, "the only class of ranks that wait for their neighbors takes hundreds of executions", violation)
}
