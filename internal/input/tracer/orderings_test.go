package tracer

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// unawaitedJob creates a/x in a job and b/y in the script. The calls to hold follow from the schedule of the baseline, so loops
// fix it: a/x precedes b/y, and the job ends after both the sleep and b/y, but before the script waits for it.
// A rerun, which has loopbackEnvironment, skips the loops.
const unawaitedJob = `is_baseline() { [ "$FI_TCP_IFACE" != lo ]; }; trap has_created=1 USR1
	{ mkdir a/x; if is_baseline; then trap has_created=1 USR2; kill -USR1 $$; until [ "$has_created" ]; do :; done; fi; } &
	sleep 0.1; while is_baseline && [ -z "$has_created" ]; do :; done; mkdir b/y; if is_baseline; then kill -USR2 $!; fi
	while is_baseline && [ -e /proc/$!/cwd ]; do :; done`

// racingJobs makes any script concurrent, so that it has a rerun.
const racingJobs = "; " + unawaitedJob + "; wait"

func TestLineIsReorderedBeforeAHeldSyncWithAnyFilter(t *testing.T) {
	t.Parallel()
	testutil.RequirePrograms(t, "cc")
	const reader = `import sys, threading, time
threading.Thread(target=time.sleep, args=[3600], daemon=True).start()
for line in sys.stdin: time.sleep(0.3); print(line, flush=True)`
	for _, pipeline := range []string{
		// These read late.
		`{ sleep 0.3; while read line; do echo "job $line"; done; }`, `cat | { sleep 0.3; sed -n '1d;s/e$/e!/p'; }`,
		fmt.Sprintf("%s -BS -c '%s'", getPythonCommand(t, "")[0], reader),
		// These buffer their output.
		`tr -d '\r' | tee log`, `tr -s ' ' | cat`, `sed /debug/d | tee log`, `grep -v debug | sed s/^/job:/ | cat | cat`,
		`sed -n 's/e$/e!/p' | cat`,
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			options := prepareOptions(t, "", "sh", "-c", "{ echo debug; echo before; sync a >/dev/null; echo late; } | "+pipeline)
			hasEarlyLine := false
			for _, execution := range recordExecutions(t, options) {
				earlier, later, _ := strings.Cut(describeEvents(execution), "fsync")
				if hasEarlyLine = hasEarlyLine || strings.Contains(earlier, "before"); !strings.Contains(later, "late") {
					t.Errorf("%q prints its last line before the fsync: %q", pipeline, earlier)
				}
			}
			if !hasEarlyLine {
				t.Errorf("%q has no execution with the fsync between the two lines", pipeline)
			}
		})
	}
}

func TestForwardedLinesBelongToTheirRanks(t *testing.T) {
	t.Parallel()
	// The launcher prints the lines of its rank with a tag, and only after the rank's end.
	const launcher = `for line in $(sh -c 'echo first; mkdir a/x; echo second'); do printf '[0] '; echo $line; done; echo end`
	recorded := testutil.RequireValue(recordCommand(t, "ln -s /bin/sh mpiexec", []string{"./mpiexec", "-c", launcher}))(t)
	if actual, expected := describeEvents(recorded), "mark [0] first; mkdir /x; mark [0] second; mark end"; actual != expected {
		t.Errorf("events %q, expected %q", actual, expected)
	}
}

func TestRerunStartsFromTheInitialFilesAndLeavesThoseOfTheUser(t *testing.T) {
	t.Parallel()
	otherPath := filepath.Join(t.TempDir(), "count")
	const script = `read -r input; echo $input $(cat log tree/leaf removed); echo run >>log; echo run >>"$0"
		echo run >>a/excluded; echo new >tree/leaf; mv tree moved; rm removed; mkdir -p created/inner; rm -r created` + racingJobs
	const setup = "echo 1 >log; mkdir tree; echo 2 >tree/leaf; echo 3 >removed"
	options := prepareOptions(t, setup, "sh", "-ec", script, otherPath)
	options.Stdin, options.Exclusions = strings.NewReader("0\n"), []string{"excluded"}
	executions := recordExecutions(t, options)
	isWrong := func(execution *trace.Trace) bool {
		return !strings.HasPrefix(describeEvents(execution), "mark 0 1 2 3;")
	}
	if len(executions) < 2 || slices.ContainsFunc(executions, isWrong) {
		t.Errorf("%d executions, expected at least 2 that all print the initial contents", len(executions))
	}
	directory := options.WorkingDirectory
	for filePath, expected := range map[string]string{
		otherPath: "run\n", directory + "/log": "1\nrun\n", directory + "/a/excluded": "run\n",
		directory + "/moved/leaf": "new\n",
	} {
		if content, err := os.ReadFile(filePath); string(content) != expected {
			t.Errorf("%s has %q (%v), expected %q", filePath, content, err, expected)
		}
	}
}

func requireCoverage(t *testing.T, options Options, expectedParts ...string) {
	t.Helper()
	executions := testutil.RequireValue(Record(t.Context(), options))(t)
	for _, expected := range expectedParts {
		if actual := fmt.Sprint(executions[0].Execution.Coverage); !strings.Contains(actual, expected) {
			t.Errorf("%q has the coverage %s, expected %q", options.Command, actual, expected)
		}
	}
}

func TestRerunReachesNoServerOfTheUser(t *testing.T) {
	t.Parallel()
	socketDirectory := testutil.RequireValue(os.MkdirTemp("", "socket"))(t) // The path of a socket must be short.
	defer os.RemoveAll(socketDirectory)
	for network, address := range map[string]string{"tcp": "127.0.0.1:0", "unix": socketDirectory + "/socket"} {
		listener := testutil.RequireValue(net.Listen(network, address))(t)
		var connectionCount atomic.Int32
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				connectionCount.Add(1)
				connection.Close()
			}
		}()
		script := fmt.Sprintf(`NETWORK=%s ADDRESS=%s "$@"`, network, listener.Addr()) + racingJobs
		options := prepareOptions(t, "", append([]string{"sh", "-ec", script, "sh"}, getScenarioCommand("client")...)...)
		requireCoverage(t, options, observedSchedule, "cannot be repeated in the sandbox")
		if listener.Close(); connectionCount.Load() != 1 {
			t.Errorf("the %s server has had %d connections, expected 1", network, connectionCount.Load())
		}
	}
}

func init() {
	scenarios["client"] = func() {
		requireValue(io.ReadAll(requireValue(net.Dial(os.Getenv("NETWORK"), os.Getenv("ADDRESS")))))
	}
}

func TestRerunReadsNoFIFOOfTheUser(t *testing.T) {
	t.Parallel()
	options := prepareOptions(t, "mkfifo fifo", "sh", "-c", "cat fifo"+racingJobs)
	go func() { requireSuccess(os.WriteFile(options.WorkingDirectory+"/fifo", []byte("x"), 0)) }()
	requireCoverage(t, options, observedSchedule, "is outside the sandbox")
}

func TestCoverageNamesWhatIsTested(t *testing.T) {
	t.Parallel()
	requireCoverage(t, prepareOptions(t, "", "mkdir", "a/x", "b/y"), "[]")
	options := prepareOptions(t, "", "sh", "-c", ":"+racingJobs)
	requireCoverage(t, options, "5 tested schedules, with 4 of 4 calls held and a hold time of 100ms")
	options = prepareOptions(t, "", options.Command...)
	options.MaxRerunCount = 0
	requireCoverage(t, options, observedSchedule, "no rerun has held")
	failing := prepareOptions(t, "", "sh", "-c", unawaitedJob+"; rmdir a/x")
	requireCoverage(t, failing, "tested schedules", "reruns that are not judged (sh failed: exit status 1")
}

// The write must land between the sync and the test of the flag. A hold to the end only makes that test fail.
func TestHoldThatChangesTheControlFlowEndsAfterEachCall(t *testing.T) {
	t.Parallel()
	const script = `(printf new >>a/f; mkdir flag) & sleep 2; sync b a/f; sleep 2
		if [ -d flag ]; then mkdir a/done; fi; wait`
	const expected = "fsync /; fsync /f; write /f 0 new; mkdir /done"
	executions := recordExecutions(t, prepareOptions(t, ": >a/f", "sh", "-c", script))
	if !slices.ContainsFunc(executions, func(e *trace.Trace) bool { return describeEvents(e) == expected }) {
		t.Errorf("none of %d executions has the events %q", len(executions), expected)
	}
}

func TestCandidatesAgreeWithAnEnumerationOfAllPairs(t *testing.T) {
	for seed := range uint64(2000) {
		random, steps := rand.New(rand.NewPCG(seed, 0)), make([]capture.Step, 12)
		for index := range steps {
			op := []trace.Op{trace.Write, trace.Write, trace.Fsync, trace.Rename}[random.IntN(4)]
			steps[index] = capture.Step{Task: fmt.Sprint(random.IntN(3)), Op: op, HasSucceeded: true, HasPeers: true}
		}
		var expected []int
		for index, step := range steps {
			for laterIndex := index + 1; laterIndex < len(steps); laterIndex++ {
				later := steps[laterIndex]
				areWrites := step.Op == trace.Write && later.Op == trace.Write
				if later.Task == step.Task && areWrites {
					break
				} else if later.Task != step.Task && (!areWrites || laterIndex == len(steps)-1) {
					expected = append(expected, index)
					break
				}
			}
		}
		if actual, _ := listCandidates(steps); !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: candidates %v, expected %v", seed, actual, expected)
		}
	}
}

func TestChangeOnOneServerIsReorderedWithoutAWait(t *testing.T) {
	t.Parallel()
	for script, expected := range map[string]string{
		"(printf a >a/f &); until sleep 0.5; [ -e a/f ]; do :; done; mkdir a/done": "create /f; mkdir /done; write /f 0 a",

		"(mkdir a/x &); sleep 0.5; mkdir a/y; sync a": "mkdir /y; fsync /; mkdir /x",
	} {
		executions := recordExecutions(t, prepareOptions(t, "", "sh", "-c", script))
		if !slices.ContainsFunc(executions, func(e *trace.Trace) bool { return describeEvents(e) == expected }) {
			t.Errorf("none of the %d executions of %q has the events %q", len(executions), script, expected)
		}
	}
}

// A rerun has another network namespace, so the first job is late only in the baseline.
func TestHoldDoesNotDependOnHowLateItsCallWasInTheBaseline(t *testing.T) {
	t.Parallel()
	script := `(if [ "$(readlink /proc/self/ns/net)" = "$0" ]; then sleep 0.9; fi; mkdir a/x) & sleep 1; mkdir b/y; wait`
	options := prepareOptions(t, "", "sh", "-c", script, requireValue(os.Readlink("/proc/self/ns/net")))
	if pairs := listOrderedPairs(recordExecutions(t, options)); len(pairs) > 0 {
		t.Errorf("the ordered pairs are %q, expected none", pairs)
	}
}
