package schedules

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/record"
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

// countingSelector counts the further recordings.
type countingSelector struct {
	record.Selector
	recordingCount int
}

func (s *countingSelector) ChargeRecording(recorded *trace.Trace) {
	s.recordingCount++
	s.Selector.ChargeRecording(recorded)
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
	selector := new(countingSelector)
	requireNoScheduleErrors(t, recordScript(t, source, workload.Options{NewSelector: func(first *trace.Trace) record.Selector {
		selector.Selector = newSelector(first)
		return selector
	}}))
	if selector.recordingCount > 100 {
		t.Errorf("%d recordings, expected at most 100", selector.recordingCount)
	}
}

// exhaustedSelector has spent its budget.
type exhaustedSelector struct{ countingSelector }

func (*exhaustedSelector) IsOverBudget() bool { return true }

func TestRacesOfConflictsEndWithTheBudget(t *testing.T) {
	t.Parallel()
	const source = `
ranks = 2
def run(io, rank):
    io.write(io.create("/a"), 0, str(rank))
    io.write(io.create("/b"), 0, str(rank))
    io.write(io.create("/c"), 0, str(rank))
`
	selector := new(exhaustedSelector)
	executions := recordScript(t, source, workload.Options{ExecutionLimit: 1, NewSelector: func(first *trace.Trace) record.Selector {
		selector.Selector = newSelector(first)
		return selector
	}})
	messages := executions[len(executions)-1].Execution.Errors
	namesLine := func(message string) bool {
		return strings.Contains(message, ":4: the races of this call exceeded the run budget")
	}
	if selector.recordingCount > 0 || !slices.ContainsFunc(messages, namesLine) {
		t.Errorf("%d recordings and the errors %q, expected none and a limit at line 4", selector.recordingCount, messages)
	}
}

func TestRacesBehindTestsOfAllStepsShareRecordings(t *testing.T) {
	t.Parallel()
	const source = `
ranks = 2
def run(io, rank):
    for step in range(%d):
        if not io.exists("/%%d" %% step):
            io.create("/%%d" %% step)
        io.barrier()
`
	countRecordings := func(stepCount int) int {
		selector := new(countingSelector)
		requireNoScheduleErrors(t, recordScript(t, fmt.Sprintf(source, stepCount), workload.Options{NewSelector: func(first *trace.Trace) record.Selector {
			selector.Selector = newSelector(first)
			return selector
		}}))
		return selector.recordingCount
	}
	if short, long := countRecordings(2), countRecordings(8); long > 3*short/2 {
		t.Errorf("8 steps take %d recordings, expected about the %d of 2 steps", long, short)
	}
}
