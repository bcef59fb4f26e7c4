package schedules

import (
	"errors"
	"fmt"
	"math"
	"os"
	"testing"

	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

func TestDeclaredTimeoutAfterANewResultIsNoFinding(t *testing.T) {
	t.Parallel()
	for name, code := range map[string]string{
		"later loop": `delays = [1, 2]
    while not (io.exists("/a") and io.exists("/b")):
        if not delays:
            for _ in range(2):
                if io.exists("/b"):
                    break
            raise_timeout("timeout")
        delays.pop(0)`,
		"stored result": `count, previous, is_stable = 0, None, False
    while count < 3 and not is_stable:
        names = io.list_dir("/")
        count += 1
        is_stable, previous = len(names) == 2 and names == previous, names
    is_stable or raise_timeout("timeout")`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := "ranks = 2\ndef run(io, rank):\n    if rank == 1:\n        return [io.create(\"/a\"), io.create(\"/b\")]\n    " + code + "\n"
			for _, recorded := range recordScript(t, source, workload.Options{NewSelector: newSelector}) {
				if messages := listRankErrors(recorded); messages != nil {
					t.Errorf("an execution has the errors %q, expected none", messages)
				}
			}
		})
	}
}

func TestBoundCoversAnErrorAfterATimeoutAndARace(t *testing.T) {
	t.Parallel()
	const source = `ranks = 3
def wait(io):
    for _ in range(2):
        if io.exists("/stop"):
            return True
def run(io, rank):
    if rank == 0:
        inputs = []
        inputs.append(io.exists("/input"))
        wait(io) or inputs[0] or fail("no input")
    elif rank == 1:
        io.exists("/source") and io.create("/input")
        io.create("/stop")
    else:
        io.create("/source")
`
	if _, err := searchScriptToBound(t, source, 0, 1); err == nil {
		t.Error("the classes with up to 1 preemption lack the error")
	}
}

func TestRaceAfterAWorkLoopThatWaitsAndKeepsItsResultsInMemoryIsAFinding(t *testing.T) {
	t.Parallel()
	const source = `ranks = 2
def wait(io):
    for _ in range(2):
        if io.exists("/grid"):
            return True
def run(io, rank):
    if rank == 1:
        return io.create("/grid")
    fields = []
    for step in range(3):
        if wait(io):
            fields.append(step)
    fields or fail("no output")
`
	if _, err := searchScript(t, source, -1); err == nil {
		t.Error("the complete search lacks the error")
	}
}

func TestBoundCoversAnErrorThatResemblesATimeout(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"stuck_while_loop_after_race_of_producers", "quorum_with_copy_of_first_listing"} {
		source := testutil.RequireValue(os.ReadFile("testdata/errors/" + name + ".fail.star"))(t)
		if _, err := searchScriptToBound(t, string(source), 0, 2); err == nil {
			t.Errorf("the classes of %s with up to 2 preemptions lack the error", name)
		}
	}
}

func TestBoundedSearchOfACorrectWaitHasNoFinding(t *testing.T) {
	t.Parallel()
	const rounds = `ranks = 2
def wait(io):
    delay = 1
    while delay < 8:
        if io.exists("/done"):
            return True
        delay *= 2
def run(io, rank):
    if rank == 1:
        return io.create("/done")
    for index in range(2):
        if wait(io):
            break
        index < 1 or raise_timeout("timeout")
`
	quorum := string(testutil.RequireValue(os.ReadFile("testdata/errors/read_before_loop.pass.star"))(t))
	for name, source := range map[string]string{"rounds": rounds, "quorum": quorum} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testutil.RequireValue(searchScript(t, source, -1))(t)
			testutil.RequireValue(searchScriptToBound(t, source, 0, 2))(t)
		})
	}
}

func TestRecursiveWaitWhoseStagesHaveEqualResultsIsNoFinding(t *testing.T) {
	t.Parallel()
	const source = `ranks = 2
def wait(io, names, left):
    if not names:
        return
    left or raise_timeout("timeout")
    if names[0] in io.list_dir("/"):
        return wait(io, names[1:], left)
    wait(io, names, left - 1)
def run(io, rank):
    [io.create("/b"), io.create("/a")] if rank else wait(io, ["a", "b"], 3)
`
	testutil.RequireValue(searchScript(t, source, -1))(t)
}

// searchScript searches source with schedule.Search.Lead set to lead, until it is complete or a class has a rank error.
func searchScript(t *testing.T, source string, lead int) (executionCount int, rankError error) {
	t.Helper()
	return searchScriptToBound(t, source, lead, math.MaxInt)
}

// searchScriptToBound is searchScript, but also ends once it has covered preemptionCount preemptions.
func searchScriptToBound(t *testing.T, source string, lead, preemptionCount int) (executionCount int, rankError error) {
	t.Helper()
	servers := testutil.RequireValue(workload.Options{}.GetServers())(t)
	loaded := testutil.RequireValue(workload.LoadScript(t.Context(), trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(source)}}))(t)
	classes := loaded.NewJob(t.Context()).NewClassRecorder(func() ([]recorder.Endpoint, error) { return workload.StartServers(servers) })
	search := schedule.NewSearch(0)
	for generation := 0; !search.GetBound().IsComplete && search.GetBound().PreemptionCount < preemptionCount; {
		// The first task of the unbounded search selects the reductions of both.
		if search.Lead = -1; generation == search.Generation {
			search.Lead = lead
		}
		generation = search.Generation
		for _, next := range search.TakeTasks() {
			class := testutil.RequireValue(classes.RecordClass(t.Context(), next))(t)
			if executionCount++; search.AddResult(class.Result) && listRankErrors(class.Trace) != nil {
				return executionCount, fmt.Errorf("a class has the errors %q, expected none", listRankErrors(class.Trace))
			}
		}
	}
	return executionCount, nil
}

func TestLimitThatAnExpressionAssertsAddsNoExecution(t *testing.T) {
	t.Parallel()
	const source = `ranks = 2
def run(io, rank):
    if rank == 0:
        return io.create("/ready")
    count = 0
    while not io.exists("/ready"):
        count += 1
        %s
`
	expected := testutil.RequireValue(searchScript(t, fmt.Sprintf(source, `if count >= 12: fail("timeout")`), -1))(t)
	for _, limit := range []string{`count < 12 or fail("timeout")`, `12 <= count and fail("timeout", count)`} {
		if actual := testutil.RequireValue(searchScript(t, fmt.Sprintf(source, limit), -1))(t); actual > expected {
			t.Errorf("the search with %s has %d executions, expected %d", limit, actual, expected)
		}
	}
}

func TestRecursionThatWaitsAndAlsoWorksHasFewSteps(t *testing.T) {
	t.Parallel()
	const source = `ranks = 2
def copy(io, names):
    if not names:
        return
    if io.exists("/ready"):
        return copy(io, names[1:])
    copy(io, names)
def run(io, rank):
    io.create("/ready") if rank else copy(io, ["a", "b"])
`
	servers := testutil.RequireValue(workload.Options{}.GetServers())(t)
	loaded := testutil.RequireValue(workload.LoadScript(t.Context(), trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(source)}}))(t)
	classes := loaded.NewJob(t.Context()).NewClassRecorder(func() ([]recorder.Endpoint, error) { return workload.StartServers(servers) })
	var violation error
	for count, search := 0, schedule.NewSearch(0); violation == nil && !search.GetBound().IsComplete; {
		search.Lead = -1
		for _, next := range search.TakeTasks() {
			class, err := classes.RecordClass(t.Context(), next)
			if count++; err != nil || count > 30 || len(class.Steps) > 30 {
				violation = errors.Join(errors.New("the search has over 30 executions or steps"), err)
				break
			}
			search.AddResult(class.Result)
		}
	}
	testutil.ExpectKnownBug(t, "A recursive wait without a limit has no verdict in time if the function also calls itself with other arguments", violation)
}

func TestRemainderOfAnExpressionInAMessageAddsNoExecution(t *testing.T) {
	t.Parallel()
	const source = `ranks = 2
def run(io, rank):
    if rank == 0:
        return io.create("/ready")
    for index in range(12):
        if io.exists("/ready"):
            return
        print("waited", %s)
    raise_timeout("timeout")
`
	expected := testutil.RequireValue(searchScript(t, fmt.Sprintf(source, "index % 4"), -1))(t)
	for message, isKnownBug := range map[string]bool{
		`index // 60 % 60, index % 60`: false, `"." * ((index + 1) % 4)`: false, `"abcd"[(index + 1) % 4]`: false,
		"0)\n        for name in 'u', 'v':\n            print(name, index % 4":         false,
		"0)\n        for name in 'u', 'v':\n            print(name, 'abcd'[index % 4]": false,
		`"abcd"[index % 4], "abc"[index % 3]`:                                          true,
	} {
		t.Run(message, func(t *testing.T) {
			t.Parallel()
			var violation error
			if actual := testutil.RequireValue(searchScript(t, fmt.Sprintf(source, message), -1))(t); actual > expected {
				violation = fmt.Errorf("the search has %d executions, expected %d", actual, expected)
			}
			if isKnownBug {
				testutil.ExpectKnownBug(t, "A poll with a high limit has no verdict in time if a message has two different remainders of its counter", violation)
			} else if violation != nil {
				t.Error(violation)
			}
		})
	}
}

func TestRaceAfterAWorkLoopThatOnlyPrintsIsAFinding(t *testing.T) {
	t.Parallel()
	const source = `ranks = 2
def run(io, rank):
    if rank == 1:
        io.create("/data")
        return io.create("/done")
    for step in range(3):
        if io.exists("/done"):
            break
        print("compute", step)
    io.exists("/data") or fail("no input")
`
	if _, err := searchScript(t, source, -1); err == nil {
		t.Error("the complete search lacks the error")
	}
}
