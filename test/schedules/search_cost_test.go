package schedules

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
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
	if count := executions[0].Execution.UntriedRaceCount; count > 0 {
		t.Errorf("%d kinds of races are untried", count)
	}
	requireNoScheduleErrors(t, executions)
}

func requireNoScheduleErrors(t *testing.T, executions []*trace.Trace) {
	t.Helper()
	if messages := executions[len(executions)-1].Execution.Errors; len(messages) > 0 {
		t.Errorf("the recording has the errors %q, expected none", messages)
	}
}

// countClasses requires a complete search of source, and returns the number of its classes.
func countClasses(t *testing.T, source string) int {
	t.Helper()
	executions := recordScript(t, source, workload.Options{NewSelector: newSelector, ExecutionLimit: 1})
	requireNoScheduleErrors(t, executions)
	if executions[0].Execution.HasSelectionLimit() {
		t.Errorf("the search is incomplete: %+v", executions[0].Execution.Coverage)
	}
	return countCoverage(executions[0], "schedule_classes")
}

func countCoverage(first *trace.Trace, kind string) (count int) {
	for _, entry := range first.Execution.Coverage {
		if entry.Kind == kind {
			count += entry.Count
		}
	}
	return count
}

func TestCallsAfterAnAttemptedMkdirNeedNoRaces(t *testing.T) {
	t.Parallel()
	const source = `
ranks = 3
def run(io, rank):
    for step in range(8):
        io.attempt(io.mkdir, "/%d" % step)
        io.create("/%d/%d.tmp" % (step, rank))
        io.rename("/%d/%d.tmp" % (step, rank), "/%d/%d" % (step, rank))
`
	if count := countClasses(t, source); count != 1 {
		t.Errorf("the search has %d classes, expected 1", count)
	}
}

func TestRacesOfSeparatePhasesDoNotMultiply(t *testing.T) {
	t.Parallel()
	const source = `
ranks = 2
def run(io, rank):
    for step in range(%d):
        if not io.exists("/%%d" %% step):
            io.create("/%%d" %% step)
        io.barrier()
`
	if short, long := countClasses(t, fmt.Sprintf(source, 2)), countClasses(t, fmt.Sprintf(source, 8)); long > 4*short {
		t.Errorf("8 steps have %d classes, expected at most 4 times the %d of 2 steps", long, short)
	}
}

func TestCommitsOfSeparatePhasesDoNotMultiply(t *testing.T) {
	t.Parallel()
	const source = `
ranks = 2
steps = 3
def put(io, path, data):
    f = io.create(path)
    io.write(f, 0, data)
    io.fsync(f)
    io.close(f)
def setup(io):
    io.mkdir("/d")
    io.mkdir("/m")
    put(io, "/log", "")
def path(s, r):
    return "/d/s%d/%d.out" % (s, r)
def check(io):
    for s in range(steps):
        if io.reached("saved%d" % s):
            for r in range(ranks):
                io.expect(path(s, r), 0, "data")
def run(io, rank):
    for s in range(steps):
        io.attempt(io.mkdir, "/d/s%d" % s)
        io.attempt(io.mkdir, "/m/s%d" % s)
        put(io, path(s, rank), "data")
        io.close(io.create("/m/s%d/%d" % (s, rank)))
        names = io.list_dir("/m/s%d" % s)
        if len(names) == ranks:
            io.fsync_dir("/d/s%d" % s)
            io.fsync_dir("/d")
            io.mark("saved%d" % s)
        io.barrier()
`
	if count := countClasses(t, source); count > 9 {
		t.Errorf("%d classes, expected at most 3 in each of 3 steps", count)
	}
}
