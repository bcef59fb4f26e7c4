package workload

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

var (
	firstSeed   = flag.Uint64("first-seed", 0, "the seed of the first random script")
	scriptCount = flag.Uint64("scripts", 8, "the number of random scripts")
)

// describeOutcome returns the sorted labels and rank errors of recorded.
func describeOutcome(recorded *record.Trace) string {
	var labels []string
	for _, event := range recorded.Events {
		if event.Op == trace.Mark {
			labels = append(labels, map[bool]string{false: event.Name, true: string(event.Data)}[event.IsRankError()])
		}
	}
	return fmt.Sprintf("%q", slices.Sorted(slices.Values(labels)))
}

type searchResult struct {
	schedule.Bound
	outcomes                   []string
	executionCount, classCount int
}

// searchScript also requires that a random linearization of each class has its outcome.
func searchScript(
	t *testing.T, source string, executionLimit int, describeRequest func(wire.Request, []byte) instrument.Footprint,
) (result searchResult) {
	loaded, err := LoadScript(t.Context(), trace.Workload{Main: "a", Files: map[string][]byte{"a": []byte(source)}})
	if err != nil {
		t.Fatal(err)
	}
	servers, _ := Options{}.GetServers() // The defaults are valid.
	job := loaded.NewJob(t.Context())
	job.DescribeRequest = describeRequest
	recorder := job.NewClassRecorder(func() ([]record.Endpoint, error) { return StartServers(servers) })
	search, outcomes, random := schedule.NewSearch(0), map[string]bool{}, rand.New(rand.NewPCG(0, 0))
	selectStep := func(enabled []int) int { return enabled[random.IntN(len(enabled))] }
	for !search.GetBound().IsComplete && result.executionCount < executionLimit {
		for _, task := range search.TakeTasks() {
			class, err := recorder.RecordClass(t.Context(), task)
			if err != nil {
				t.Fatal(err)
			}
			if result.executionCount++; !search.AddResult(class.Result) {
				continue
			}
			outcome := describeOutcome(class.Trace)
			if result.classCount++; outcomes[outcome] {
				continue
			}
			outcomes[outcome] = true
			if again, err := recorder.RecordLinearization(t.Context(), class, selectStep, nil); err != nil {
				t.Fatalf("the linearization of %s: %v\n%s", outcome, err, source)
			} else if describeOutcome(again) != outcome {
				t.Fatalf("a linearization has %s, expected %s\n%s", describeOutcome(again), outcome, source)
			}
		}
	}
	result.Bound, result.outcomes = search.GetBound(), slices.Sorted(maps.Keys(outcomes))
	return result
}

// TestClasses runs testdata/classes. The input of `wait` is the code of rank 0, while rank 1 creates /a and /b.
func TestClasses(t *testing.T) {
	const waitPrefix = `ranks = 2
def run(io, rank):
    if rank == 1:
        return [io.create("/a"), io.create("/b")]
    `
	datadriven.RunTest(t, "testdata/classes", func(t *testing.T, data *datadriven.TestData) string {
		source := data.Input
		if data.Cmd == "wait" {
			source = waitPrefix + strings.ReplaceAll(source, "\n", "\n    ")
		}
		result := searchScript(t, source, 300, stripefs.DescribeRequest)
		if !result.IsComplete {
			return fmt.Sprintf("covers one preemption: %v", result.PreemptionCount >= 1)
		}
		const format = "complete: %d classes in %d executions\n%s"
		return fmt.Sprintf(format, result.classCount, result.executionCount, strings.Join(result.outcomes, "\n"))
	})
}

func TestPollOnTheLengthOfAListingHasOneClass(t *testing.T) {
	const source = `ranks = 16
def run(io, rank):
    io.create("/%d" % rank)
    while rank == 0 and len(io.list_dir("/")) < ranks:
        pass
`
	if result := searchScript(t, source, 32, stripefs.DescribeRequest); !result.IsComplete || result.classCount != 1 {
		t.Errorf("the search has %+v, expected a complete one with 1 class", result)
	}
}

func TestPollOnAShrinkingListCoversOnePreemption(t *testing.T) {
	const source = `ranks = 8
def run(io, rank):
    io.create("/%d" % rank)
    pending = range(ranks) if rank == 0 else []
    while pending:
        pending = [other for other in pending if not io.exists("/%d" % other)]
`
	var violation error
	if result := searchScript(t, source, 500, stripefs.DescribeRequest); !result.IsComplete && result.PreemptionCount < 1 {
		violation = fmt.Errorf("the bound is %+v after %d executions", result.Bound, result.executionCount)
	}
	testutil.ExpectKnownBug(t, "each order in which the list shrinks is a class", violation)
}

func TestCommitByTheLastRankNeedsFewExecutionsPerClass(t *testing.T) {
	const source = `ranks = 10
def run(io, rank):
    io.create("/%d" % rank)
    if len(io.list_dir("/")) == ranks:
        io.mark("saved")
`
	if result := searchScript(t, source, 800, stripefs.DescribeRequest); result.PreemptionCount < 1 {
		t.Errorf("the bound is %+v after %d executions, expected one preemption", result.Bound, result.executionCount)
	}
	var violation error
	if result := searchScript(t, source, 200, stripefs.DescribeRequest); !result.IsComplete && result.PreemptionCount < 1 {
		violation = fmt.Errorf("the bound is %+v after %d executions", result.Bound, result.executionCount)
	}
	testutil.ExpectKnownBug(t, "the 55 classes with one preemption take hundreds of executions", violation)
}

func TestElectionBeforeABarrierCoversOnePreemption(t *testing.T) {
	testutil.SkipLongTest(t)
	const source = `ranks = 8
def run(io, rank):
    for step in range(20):
        is_leader = io.attempt(io.mkdir, "/lock%d" % step) == None
        io.barrier()
        if is_leader:
            io.mark("saved%d" % step)
        io.barrier()
        if is_leader:
            io.rmdir("/lock%d" % step)
            io.fsync_dir("/")
        io.mkdir("/part%d.%d" % (step, rank))
`
	var violation error
	if result := searchScript(t, source, 200, stripefs.DescribeRequest); !result.IsComplete && result.PreemptionCount < 1 {
		violation = fmt.Errorf("the bound is %+v after %d executions", result.Bound, result.executionCount)
	}
	testutil.ExpectKnownBug(t, "each pair of consecutive winners needs its own executions", violation)
}

// The script has the races of the form no_barrier of the night's pattern leader_election.
func TestElectionAfterTheRemovalOfALockCoversOnePreemption(t *testing.T) {
	testutil.SkipLongTest(t)
	const source = `ranks = %d
def run(io, rank):
    for step in range(3):
        io.mkdir("/part%%d.%%d" %% (step, rank))
        is_leader = io.attempt(io.mkdir, "/lock%%d" %% step) == None
        io.barrier()
        if is_leader:
            io.rmdir("/lock%%d" %% step)
            io.fsync_dir("/")
`
	const executionLimit = 200 // The search of that pattern with 16 ranks ends after about as many.
	if result := searchScript(t, fmt.Sprintf(source, 4), executionLimit, stripefs.DescribeRequest); !result.IsComplete {
		t.Errorf("the bound for 4 ranks is %+v after %d executions, expected a complete search", result.Bound, result.executionCount)
	}
	var violation error
	result := searchScript(t, fmt.Sprintf(source, 16), executionLimit, stripefs.DescribeRequest)
	if !result.IsComplete && result.PreemptionCount < 1 {
		violation = fmt.Errorf("the bound is %+v after %d executions", result.Bound, result.executionCount)
	}
	testutil.ExpectKnownBug(t, "each pair of consecutive winners is a class", violation)
}

func TestShortRaceOfThreeRanksNeedsFewClasses(t *testing.T) {
	testutil.SkipLongTest(t)
	const source = `ranks = 3
def setup(io):
    io.mkdir("/a")
    io.mkdir("/b")
def run(io, rank):
    if rank == 0:
        io.attempt(io.unlink, "/a/x")
        io.attempt(io.unlink, "/a/x")
        io.create("/b/x")
    if rank == 1:
        if not io.exists("/b/x"):
            io.mark("absent")
        io.attempt(io.rename, "/b/x", "/a/x")
        io.attempt(io.write, io.create("/b/x"), 0, "1")
    if rank == 2:
        io.attempt(io.write, io.create("/a/x"), 0, "2")
        io.attempt(io.write, io.create("/b/x"), 0, "2")
`
	const budgetedExecutionCount = 1500 // The default run budget evaluates about as many.
	var violation error
	if result := searchScript(t, source, budgetedExecutionCount, stripefs.DescribeRequest); !result.IsComplete {
		violation = fmt.Errorf("the bound is %+v after %d classes", result.Bound, result.classCount)
	}
	testutil.ExpectKnownBug(t, "each order of the requests on two names is a class", violation)
}

const randomScriptFormat = `ranks = 2
def setup(io):
    io.mkdir("/d")
    io.write(io.create("/f", stripe_size = 65536), 0, "0")
def observe(io, label, function):
    error = io.attempt(lambda: io.mark("%%s=%%r" %% (label, function())))
    if error:
        io.mark(label + ": " + error)
def run(io, rank):
    file = io.open("/f")
    io.barrier()
    for index, function in enumerate([[%s], [%s]][rank]):
        observe(io, "%%d.%%d" %% (rank, index), function)
    io.barrier()
    for path in ["/f", "/g", "/d/f"] if rank == 0 else []:
        observe(io, path, lambda: io.read_file(path))
`

func generateScript(random *rand.Rand) string {
	calls := []string{
		`io.create("/f")`, `io.create("/g")`, `io.create("/d/f")`, `io.unlink("/f")`, `io.mkdir("/g")`,
		`io.rename("/f", "/g")`, `io.rename("/g", "/f")`, `io.rename("/f", "/d/f")`, `io.rename("/d", "/g")`,
		`io.exists("/g")`, `io.exists("/d/f")`, `io.list_dir("/")`, `io.list_dir("/d")`, `io.fsync_dir("/d")`,
		`io.size("/f")`, `io.read_file("/f")`, `io.read(file, 0, 3)`, `io.fsync(file)`, `io.fsync_dir("/")`,
		`io.write(file, 0, "a%d" % rank)`, `io.write(file, 1, "b")`, `io.write(file, 2, str(rank))`,
		`io.truncate(file, 0)`, `io.truncate(file, 2)`, `io.rmdir("/d")`,
	}
	var lists []any
	for range 2 {
		first, second := calls[random.IntN(len(calls))], calls[random.IntN(len(calls))]
		lists = append(lists, "lambda: "+first+", lambda: "+second)
	}
	return fmt.Sprintf(randomScriptFormat, lists...)
}

const randomLoopFormat = `ranks = 2
def run(io, rank):
    if rank == 1:
        return [io.create("/a"), io.rename("/a", "/b"), io.unlink("/b")]
    count, value, seen = 0, None, {}
    %s:
        %s
    io.mark(str(%s))
`

// generateLoop returns a script with a loop of at most 4 iterations.
func generateLoop(random *rand.Rand) string {
	selectText := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	header := selectText("for _ in range(4)", "for count in range(4)",
		"while count < 4", "while 4 > count and not value")
	var body []string
	if strings.HasPrefix(header, "while") {
		body = []string{"count += 1"}
	}
	for range 2 {
		condition := selectText(`io.exists("/a")`, `io.exists("/b")`, `not io.exists("/a")`, "count == 2", "value")
		action := selectText("break", "break", "continue", "value = True", "value = count", "seen[1] = value",
			`value = io.exists("/b")`, `seen[2] = io.exists("/b"); break`)
		body = append(body, selectText("if "+condition+": "+action, "if "+condition+": "+action, "value = "+condition))
	}
	result := selectText("[value, seen]", "[value, seen]", "[value, count]", `[seen, io.exists("/a")]`)
	return fmt.Sprintf(randomLoopFormat, header, strings.Join(body, "\n        "), result)
}

// compareWithAllOrders uses as its reference a search in which all requests conflict, and no iteration is idle.
func compareWithAllOrders(t *testing.T, generate func(*rand.Rand) string) {
	describeConflict := func(request wire.Request, response []byte) instrument.Footprint {
		footprint := stripefs.DescribeRequest(request, response)
		footprint.Accesses = append(footprint.Accesses, instrument.Access{Mode: instrument.WriteAccess, End: 1})
		return footprint
	}
	for seed := *firstSeed; seed < *firstSeed+*scriptCount; seed++ {
		source := generate(rand.New(rand.NewPCG(seed, 0)))
		actual := searchScript(t, source, 20_000, stripefs.DescribeRequest)
		expected := searchScript(t, source, 20_000, describeConflict)
		if !actual.IsComplete || !expected.IsComplete || !slices.Equal(actual.outcomes, expected.outcomes) {
			t.Errorf("seed %d: the search has %+v, expected %+v\n%s", seed, actual, expected, source)
		}
	}
}

func TestClassesOfCallsHaveTheResultsOfAllOrders(t *testing.T) {
	compareWithAllOrders(t, generateScript)
}

func TestClassesOfLoopsHaveTheResultsOfAllOrders(t *testing.T) { compareWithAllOrders(t, generateLoop) }
