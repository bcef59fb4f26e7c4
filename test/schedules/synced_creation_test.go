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
	first := recordScript(t, source, workload.Options{ExecutionLimit: 1})[0]
	if schedule, isFound := newSelector(first).DictateSchedule(); isFound {
		t.Errorf("%s dictates a schedule, expected none", schedule.Assertion)
	}
}
