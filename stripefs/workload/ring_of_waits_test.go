package workload

import (
	"testing"

	"lakemoor.example/crashcut/stripefs"
)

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
	requireOneClassInFewExecutions(t, source, 48)
}

// Each odd rank waits for each file of the rank before it. The pairs share no file.
func TestIndependentPipelinesNeedOneExecutionPerWait(t *testing.T) {
	const source = `ranks = 8
def run(io, rank):
    for step in range(5):
        path = "/%d.%d" % (rank // 2, step)
        if rank % 2 == 0:
            io.close(io.create(path + ".tmp"))
            io.rename(path + ".tmp", path)
            continue
        while not io.exists(path):
            pass
        io.unlink(path)
`
	requireOneClassInFewExecutions(t, source, 20)
}

func requireOneClassInFewExecutions(t *testing.T, source string, waitCount int) {
	t.Helper()
	result := searchScript(t, source, 200, stripefs.DescribeRequest)
	if !result.IsComplete || result.classCount != 1 || result.executionCount > waitCount+2 {
		t.Errorf("the bound is %+v after %d executions of %d classes, expected one class and at most %d executions",
			result.Bound, result.executionCount, result.classCount, waitCount+2)
	}
}
