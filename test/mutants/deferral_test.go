package mutants

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

// deferredScript has so many events that a job selects its further executions in a unit of their own.
// Rank 1 has written its file before rank 0 publishes it in the first execution.
const deferredScript = `
ranks = 2
def run(io, rank):
    if rank == 1:
        file = io.create("/data")
        io.write(file, 0, "data")
        %s
    else:
        [io.exists("/other") for _ in range(6100)]
    %s
    if rank == 0:
        io.create("/done")
def check(io):
    if io.exists("/done"):
        io.expect("/data", 0, "data")
`

func TestDeferredRecordingGivesTheReportOfTheWholeTrace(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	// A first execution with that much data starts again in a unit of its own.
	const largeSetup = "def setup(io): io.write(io.create('/large'), 0, io.pattern('large', 16 << 20))\n"
	for _, c := range []struct {
		sync, barrier, setup string
		expectedStatus       int
	}{
		{"io.fsync(file)", "io.barrier()", "", exitPassed},
		{"pass", "io.barrier()", "", exitFailed},
		{"io.fsync(file)", "pass", largeSetup, exitFailed},
	} {
		path := writeWorkload(t, fmt.Sprintf(deferredScript, c.sync, c.barrier)+c.setup)
		directory := filepath.Dir(path)
		runCrashcut(t, exitPassed, "record", path, "--output-directory", directory)
		expected := runCheck(t, c.expectedStatus, strings.TrimSuffix(path, "star")+"trace", "--witness-directory", directory)[0]
		actual := runCheck(t, c.expectedStatus, path, "--witness-directory", directory)[0]
		if actual.Statistics.UnitCount <= expected.Statistics.UnitCount {
			t.Errorf("%+v: the script has %d units and its trace %d", c, actual.Statistics.UnitCount, expected.Statistics.UnitCount)
		}
		actual.Statistics = expected.Statistics
		if !reflect.DeepEqual(actual.Summary, expected.Summary) {
			t.Errorf("%+v: the report of the script is\n%+v\nexpected\n%+v", c, actual.Summary, expected.Summary)
		}
		for _, found := range actual.Findings {
			runCrashcut(t, exitFailed, "replay", filepath.Join(directory, "workload."+found.ID+".witness"))
		}
	}
}

func TestJobOnADeferredTraceSearchesItsSchedules(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	path := writeWorkload(t, fmt.Sprintf(strings.Replace(deferredScript, "6100", "20", 1), "io.fsync(file)", "pass"))
	tracePath := strings.TrimSuffix(path, "star") + "trace"
	command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "stripefs"), "record", "--output", tracePath, path)
	command.Env = append(command.Environ(), protocol.PlanPathVariable+"="+tracePath+".plan")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if header, err := trace.ReadHeader(tracePath); err != nil || header.ExecutionCount < 2 {
		t.Fatalf("the trace has %d executions and the error %v, expected those for the file system's layer", header.ExecutionCount, err)
	}
	expected, actual := runCheck(t, exitFailed, path)[0], runCheck(t, exitFailed, tracePath)[0]
	if actual.Statistics = expected.Statistics; !reflect.DeepEqual(actual.Summary, expected.Summary) {
		t.Errorf("the report of the deferred trace is\n%+v\nexpected\n%+v", actual.Summary, expected.Summary)
	}
}

func TestOtherContractJudgesEachRetainedExecutionOnce(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	path := writeWorkload(t, lengthenWorkload(readFile(t, workloadDirectory+"/races/late_unlink.star")))
	countExecutions := func(summary report.Report) (count int64) {
		for _, entry := range summary.Coverage {
			if entry.Kind == report.Executions || entry.Kind == "redundant_executions" {
				count += entry.Count
			}
		}
		return count
	}
	expected := countExecutions(runCheck(t, exitPassed, path)[0])
	if actual := countExecutions(runCheck(t, exitFailed, "--contract", "strict", path)[0]); actual != expected {
		t.Errorf("the job has %d executions under the contract strict, expected %d", actual, expected)
	}
}

// Engine version 9 has stored the progress of its races in this trace. The restart of its script fails after a second crash.
func TestTraceWithTheProgressOfAnEarlierEngineIsJudged(t *testing.T) {
	t.Parallel()
	result := runCheck(t, exitFailed, "--target", filepath.Join(binaryDirectory, "stripefs"), "testdata/deferred-engine-9.trace")[0]
	if len(result.Findings) != 1 || !result.Coverage.HasKind(report.ScheduleBound) || result.Coverage.HasKind("deferred_races") {
		t.Errorf("the findings are %+v and the coverage %+v, expected one finding, a bound and no progress", result.Findings, result.Coverage)
	}
}
