package schedules

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// awaitingScript takes the code of rank 0.
const awaitingScript = `ranks = 2
def poll_in_loop(io, path, limit):
    for _ in range(limit):
        if io.exists(path):
            return True
def poll_by_recursion(io, paths, limit):
    return all([io.exists(path) for path in paths]) or limit > 0 and poll_by_recursion(io, paths, limit - 1)
def poll_with_heartbeat(io, path, limit):
    file = io.create("/heartbeat")
    for _ in range(limit):
        if io.exists(path):
            return True
        io.write(file, 0, "x")
def run(io, rank):
    if rank == 1:
        return [io.create("/status"), io.unlink("/status"), io.create("/data"), io.mkdir("/ready")]
    %s
`

func TestOnlyATimeoutThatIsDeclaredOrRequiredIsExempt(t *testing.T) {
	t.Parallel()
	const racingRead = `; io.exists("/status") and io.read_file("/status")`
	for _, test := range []struct{ code, expectedError string }{
		{`poll_in_loop(io, "/ready", 2) or fail("timeout")`, ""},
		{`poll_in_loop(io, "/ready", 12) or fail("timeout")`, ""},
		{`if not poll_in_loop(io, "/ready", 12): fail("timeout")`, ""},
		{`poll_in_loop(io, "/ready", 50) or io.exists("/ready") or raise_timeout("timeout", io.list_dir("/"))`, ""},
		{`poll_in_loop(io, "/ready", 50) or [io.create("/failed"), raise_timeout("timeout")]`, ""},
		{`poll_in_loop(io, "/ready", 50); io.exists("/data") or io.raise_timeout("timeout"); io.read_file("/data")`, ""},
		{`poll_by_recursion(io, ["/ready"], 20) or raise_timeout("timeout")`, ""},
		{`poll_by_recursion(io, ["/data", "/ready"], 8) or raise_timeout("timeout")`, ""},
		{`poll_with_heartbeat(io, "/ready", 5) or raise_timeout("timeout")`, ""},
		{`poll_in_loop(io, "/ready", 50); io.read_file("/data")`, "no such file"},
		{`poll_by_recursion(io, ["/ready"], 20) or fail("timeout")`, "timeout"},
		{`poll_with_heartbeat(io, "/ready", 5) or fail("timeout")`, "timeout"},
		{`poll_by_recursion(io, ["/status"], 3) or raise_timeout("missed")`, "missed"},
		{`poll_by_recursion(io, ["/data"], 3) or raise_timeout("timeout"); io.exists("/ready") or fail("early")`, "early"},
		{"def raise_timeout(names):\n        return names[0]\n    io.exists(\"/ready\") or raise_timeout([])", "out of range"},
		{`poll_in_loop(io, "/optional", 50); io.read_file("/data")`, "no such file"},
		{`poll_in_loop(io, "/optional", 3)` + racingRead, "no such file"},
		{`poll_in_loop(io, "/ready", 50)` + racingRead, "no such file"},
		{`poll_by_recursion(io, ["/optional"], 3)` + racingRead, "no such file"},
		{`poll_in_loop(io, "/status", 50) and io.read_file("/status")`, "no such file"},
		{`poll_in_loop(io, "/ready", 50); io.exists("/status") and fail("busy")`, "busy"},
		{`poll_in_loop(io, "/status", 50) or fail("missed")`, "missed"},
		{`poll_in_loop(io, "/ready", 50) or [][0]`, "out of range"},
		{`[io.exists("/data") for _ in range(20)]; io.open("/data")`, "no such file"},
	} {
		var actual string
		source := fmt.Sprintf(awaitingScript, test.code)
		for _, recorded := range recordScript(t, source, workload.Options{NewSelector: newSelector}) {
			for _, event := range recorded.Events {
				if event.IsRankError() {
					actual = string(event.Data)
				}
			}
		}
		if (actual == "") != (test.expectedError == "") || !strings.Contains(actual, test.expectedError) {
			t.Errorf("%s has the error %q, expected %q", test.code, actual, test.expectedError)
		}
	}
}

// TestScriptsHaveTheirRankErrors runs testdata/errors. NAME.fail.star has a rank error in some schedule, and
// NAME.pass.star only declared timeouts and required waits. The search must be complete for both.
func TestScriptsHaveTheirRankErrors(t *testing.T) {
	t.Parallel()
	for _, path := range testutil.RequireValue(filepath.Glob("testdata/errors/*.star"))(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			var messages []string
			for _, recorded := range recordScript(t, string(testutil.RequireValue(os.ReadFile(path))(t)), workload.Options{NewSelector: newSelector}) {
				isLimit := func(entry trace.ScheduleCoverage) bool { return entry.Kind == trace.SelectionLimit }
				if messages = append(messages, listRankErrors(recorded)...); slices.ContainsFunc(recorded.Execution.Coverage, isLimit) {
					t.Errorf("the search is incomplete: %+v", recorded.Execution)
				}
			}
			if expectsError := strings.HasSuffix(path, ".fail.star"); expectsError != (len(messages) > 0) {
				t.Errorf("the executions have the errors %q", messages)
			}
		})
	}
}

func TestScriptThatTimesOutInEveryScheduleIsInvalid(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"fail", "raise_timeout"} {
		source := fmt.Sprintf(awaitingScript, `poll_by_recursion(io, ["/ready", "/missing"], 3) or `+name+`("no marker")`)
		files := map[string][]byte{"a.star": []byte(source)}
		loaded := testutil.RequireValue(workload.LoadScript(t.Context(), trace.Workload{Main: "a.star", Files: files}))(t)
		if _, err := workload.RecordExecutions(t.Context(), loaded, workload.Options{NewSelector: newSelector}); err == nil || !strings.Contains(err.Error(), "no marker") {
			t.Errorf("the recording with %s ends with %v, expected its error", name, err)
		}
	}
}

func TestErrorThatALinearizationLacksIsUnconfirmed(t *testing.T) {
	t.Parallel()
	source := fmt.Sprintf(awaitingScript, `io.open("/data")`)
	first := &trace.Trace{
		Workload: trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(source)}},
		Servers:  testutil.RequireValue(workload.Options{}.GetServers())(t),
	}
	classes := listClasses(t, first, schedule.NewSearch(0))
	failing := classes[slices.IndexFunc(classes, func(class *recorder.Class) bool { return listRankErrors(class.Trace) != nil })]
	for _, class := range classes {
		if messages := failing.ListUnconfirmedErrors(class.Trace); (len(messages) == 0) != (class == failing) {
			t.Errorf("an execution with the errors %q leaves %q unconfirmed", listRankErrors(class.Trace), messages)
		}
	}
}

func TestLimitInADictionaryEndsAWait(t *testing.T) {
	t.Parallel()
	const source = `ranks = 2
def run(io, rank):
    if rank == 1:
        return [io.create("/a"), io.create("/b")]
    state = {"left": 2}
    while state["left"] > 0:
        state["left"] -= 1
        if io.exists("/a") and io.exists("/b"):
            return
    raise_timeout("timeout")
`
	for _, recorded := range recordScript(t, source, workload.Options{NewSelector: newSelector}) {
		if messages := listRankErrors(recorded); messages != nil {
			t.Errorf("an execution has the errors %q, expected none", messages)
		}
	}
}

// An evaluation of the message for each remainder would exceed the limit of interpreter steps.
func TestRemainderInALoopWithoutCallsCausesNoError(t *testing.T) {
	t.Parallel()
	const source = `ranks = 2
def run(io, rank):
    for index in range(100000 * rank):
        print("level %d of column %d" % (index % 256, index // 256))
    io.create("/f%d" % rank)
`
	testutil.RequireValue(searchScript(t, source, -1))(t)
}
