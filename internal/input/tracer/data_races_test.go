package tracer

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestReadIsACandidateOnlyBeforeAnotherTaskChangesItsResult(t *testing.T) {
	read := capture.Step{Task: "reader", Op: capture.StartOp, ReadName: "read", Path: "/a/d/f", HasSucceeded: true}
	listing := capture.Step{Task: "reader", Op: capture.StartOp, ReadName: "getdents64", Path: "/a/d", HasSucceeded: true}
	for _, test := range []struct {
		change   capture.Step
		expected []int
	}{
		{capture.Step{Op: trace.Write, Path: "/a/d/f"}, []int{0, 2}},
		{capture.Step{Op: trace.Write, Path: "/a/d/f", Task: "reader"}, nil},
		{capture.Step{Op: trace.Write, Path: "/a/d/g"}, nil},
		{capture.Step{Op: trace.Fsync, Path: "/a/d/f", IsPureSync: true}, nil},
		{capture.Step{Op: trace.Fdatasync, Path: "/a/d/f"}, []int{0, 2}},
		{capture.Step{Op: trace.Create, Path: "/a/d/g"}, []int{3}},
		{capture.Step{Op: trace.Rename, Path: "/a/g", NewPath: "/a/d/f"}, []int{0, 2, 3}},
		{capture.Step{Op: trace.Rename, Path: "/a/d", NewPath: "/a/e"}, []int{0, 2, 3}},
	} {
		test.change.HasSucceeded = true
		if actual := listReadCandidates([]capture.Step{read, read, read, listing, test.change, read}); !slices.Equal(actual, test.expected) {
			t.Errorf("before %+v the candidates are %v, expected %v", test.change, actual, test.expected)
		}
	}
}

func TestWriteIsUnorderedWithAnotherRanksWriteOrReadBeforeABarrier(t *testing.T) {
	for _, other := range []capture.Step{{Op: trace.Write}, {Op: capture.StartOp, ReadName: "read"}} {
		for barrierCount := range 2 {
			other.Task, other.Launcher, other.PassedBarrierCount, other.HasSucceeded = "second", "0", barrierCount, true
			log := &capture.Log{Summary: capture.Summary{
				IsBarrierCaller: map[string]bool{"first": true, "second": true},
				Steps:           []capture.Step{{Task: "first", Op: trace.Write, Launcher: "0", HasSucceeded: true}, other},
			}}
			test := orderingTest{}
			if test.setBaseline(log); test.addDataRaces() != (barrierCount == 0) {
				t.Errorf("before %+v the candidates are %v", other, test.untested)
			}
		}
	}
}

func TestMissingWaitForAReadOrAnEarlierWriteIsFound(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const overwrite, pause = "; os.pwrite(file, b'new', 0)", "; time.sleep(0.3)"
	for program, expected := range map[string]string{
		"thread = start_thread(lambda: print(os.pread(file, 3, 0).decode()))" + overwrite:                                   "mark new",
		"open('a/t', 'w').write('new'); thread = start_thread(lambda: print(open('a/f').read())); os.replace('a/t', 'a/f')": "mark new",
		"thread = start_thread(lambda: print(os.path.exists('a/done'))); finish()":                                          "mark True",
		"thread = start_thread(lambda: print(len(os.listdir('a')))); finish()":                                              "mark 2",
		"thread = start_thread(lambda: os.open('a/f', os.O_CREAT)); os.rename('a/f', 'a/g')":                                "; create /f",

		// The main thread reads, and the first write of the other one is followed by a second.
		"thread = start_thread(lambda: time.sleep(1), lambda: os.pwrite(file, b'new', 0)); print(os.pread(file, 3, 0).decode())": "mark new",
		"done = threading.Event(); thread = start_thread(lambda: os.pwrite(file, b'1', 0), done.wait, lambda: os.pwrite(file, b'3', 1))" +
			pause + "; os.pwrite(file, b'2', 0); done.set()": "0 2; write /f 0 1",
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			requireExecution(t, prepareOptions(t, "printf old >a/f", getPythonCommand(t, pythonPrelude+program+"; thread.join()")...), expected)
		})
	}
}

func TestSequentialScriptThatReadsHasNoBound(t *testing.T) {
	t.Parallel()
	requireCoverage(t, prepareOptions(t, "echo old >a/f", "sh", "-c", "cat a/f >a/t; ls a; mv a/t a/f; sync a"), "[]")
}

func TestSequentialScriptThatAppendsHasNoBound(t *testing.T) {
	t.Parallel()
	requireCoverage(t, prepareOptions(t, "echo old >a/f", "sh", "-c", "echo 1 >>a/f; (echo 2 >>a/f); mv a/f a/g; sync a"), "[]")
}

func TestUnreachedReadCountsAsUntested(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const program = "name = 'a/' + os.urandom(8).hex(); start_thread(lambda: os.path.exists(name)).join(); os.mkdir(name)"
	requireCoverage(t, prepareOptions(t, ": >a/f", getPythonCommand(t, pythonPrelude+program)...), "no rerun has held")
}
