package tracer

import (
	"os"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func requireExecution(t *testing.T, options Options, expected string) {
	t.Helper()
	var descriptions []string
	for _, execution := range testutil.RequireValue(Record(t.Context(), options))(t) {
		descriptions = append(descriptions, describeEvents(execution))
	}
	if !slices.ContainsFunc(descriptions, func(description string) bool { return strings.Contains(description, expected) }) {
		t.Errorf("%q has the executions %q, expected one with %q", options.Command, descriptions, expected)
	}
}

func TestOneDelayOfAnyStepOrStartIsTested(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for script, expected := range map[string]string{
		// The task has no step.
		"echo new >staged & sleep 0.5; cat staged; wait": "mark old",
		// The task only prints.
		"echo first & sleep 0.5; mkdir a/x; wait": "mkdir /x; mark first",
		// The other task must run between two steps.
		"(mkdir a/x; mkdir a/z) & sleep 0.5; mkdir a/y; wait": "mkdir /x; mkdir /y; mkdir /z",
		// Only the first of three writes is awaited.
		"(exec >>a/f; printf 1; : >flag; printf 2; printf 3) & until sleep 0.5; [ -e flag ]; do :; done; sync a/f; wait": "0 1; fsync /f; write /f 1 2",
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			requireExecution(t, prepareOptions(t, "echo old >staged; : >a/f", "sh", "-c", script), expected)
		})
	}
}

func TestMissingWaitOfAPythonProgramIsFound(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const prelude = "import concurrent.futures, os, select, subprocess, time\n"
	for program, expected := range map[string]string{
		"pool = concurrent.futures.ThreadPoolExecutor(); pool.submit(os.mkdir, 'a/x'); time.sleep(0.5); pool.submit(os.mkdir, 'a/y').result()": "mkdir /y; mkdir /x",

		// Only the first of three calls is awaited, and its hold takes the time that the holds share.
		"if os.fork() == 0: os.mkdir('a/1'); os.mkdir('flag'); os.mkdir('a/2'); os.mkdir('a/3'); os._exit(0)\n" +
			"while time.sleep(0.5) or not os.path.exists('flag'): pass\nos.mkdir('a/y'); os.wait()": "mkdir /1; mkdir /y; mkdir /2",

		"child = subprocess.Popen(['mkdir', 'flag']); time.sleep(0.5); print(os.path.exists('flag')); child.wait()": "mark False",

		"reader, _ = pipe = os.pipe()\nif os.fork() == 0: os.mkdir('a/x'); os.write(pipe[1], b'x'); os._exit(0)\n" +
			"select.select([reader], [], [], 3); os.mkdir('a/y'); os.wait()": "mkdir /y; mkdir /x",
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			requireExecution(t, prepareOptions(t, "", getPythonCommand(t, prelude+program)...), expected)
		})
	}
}

func TestSequentialScriptHasNoBound(t *testing.T) {
	t.Parallel()
	requireCoverage(t, prepareOptions(t, "", "sh", "-c", `name=$(echo x); (mkdir a/$name; true); sync a; echo "$(cat /dev/null)"`), "[]")
}

func TestBarrierOrdersOnlyItsCallers(t *testing.T) {
	for _, callers := range [][]string{{"writer", "printer"}, {"writer"}, {"printer"}} {
		log := &capture.Log{Summary: capture.Summary{IsBarrierCaller: map[string]bool{}, Steps: []capture.Step{
			{Task: "writer", Op: trace.Fsync, Launcher: "0"}, {Task: "printer", Op: trace.Mark, Launcher: "0", PassedBarrierCount: 1},
		}}}
		for _, caller := range callers {
			log.IsBarrierCaller[caller] = true
		}
		if actual, expected := isOrderedByBarriers(log, 0), len(callers) == 2; actual != expected {
			t.Errorf("with the callers %q, isOrderedByBarriers is %v", callers, actual)
		}
	}
}

func TestLinkBetweenUntracedDirectoriesKeepsTheReruns(t *testing.T) {
	t.Parallel()
	options := prepareOptions(t, "mkdir -p in/queue out; : >in/queue/f", "sh", "-ec", "ln in/queue/f out/f"+racingJobs)
	requireExecution(t, options, "mkdir /y; mkdir /x")
}

func TestMoveBetweenTopLevelDirectoriesKeepsTheReruns(t *testing.T) {
	t.Parallel()
	command := []string{"sh", "-ec", `: >"$0/f"; mv "$0/f" "$1/f"` + racingJobs}
	for _, parent := range []string{"/tmp", "/var/tmp"} {
		directory := requireValue(os.MkdirTemp(parent, "move"))
		defer os.RemoveAll(directory)
		command = append(command, directory)
	}
	requireExecution(t, prepareOptions(t, "", command...), "mkdir /y; mkdir /x")
}

func TestManyMarksAreHeldAfterTheOtherCalls(t *testing.T) {
	for markCount, expectedFirst := range map[int]int{minHoldCount: 0, minHoldCount + 1: minHoldCount + 1} {
		steps := append(slices.Repeat([]capture.Step{{Op: trace.Mark}}, markCount), capture.Step{Op: trace.Rename})
		test := orderingTest{baseline: &capture.Log{Summary: capture.Summary{Steps: steps}}}
		for index := range steps {
			test.firstCandidates = append(test.firstCandidates, index)
		}
		if order := slices.Concat(test.groupFirstCandidates()...); len(order) != len(steps) || order[0] != expectedFirst {
			t.Errorf("with %d marks the order is %v, expected all steps with %d first", markCount, order, expectedFirst)
		}
	}
}

func TestChangeOfATracedRootIsRefused(t *testing.T) {
	t.Parallel()
	for _, script := range []string{`rmdir a; mkdir a`, `mv a c; mv c a`, `mv "$PWD" "$PWD.claimed"; mv "$PWD.claimed" "$PWD"`} {
		if _, err := recordCommand(t, "", []string{"sh", "-c", script}); err == nil || !strings.Contains(err.Error(), "contains a traced directory") {
			t.Errorf("%q gives the error %v, expected a refusal", script, err)
		}
	}
}
