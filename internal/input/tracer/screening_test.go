package tracer

import (
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// The threads of this prelude stand for those of a numerical library. Nothing waits for their start.
const idleThreadPrelude = `import _thread, os, select, socket, time
reader, writer = socket.socketpair()
lock = _thread.allocate_lock(); lock.acquire()
`

func TestIdleThreadsNeedFewReruns(t *testing.T) {
	t.Parallel()
	options := prepareOptions(t, "", getPythonCommand(t, idleThreadPrelude+`
for wait in [lock.acquire, lambda: reader.recv(1), lambda: select.select([reader], [], [])] * 4: _thread.start_new_thread(wait, ())
time.sleep(0.3)
for index in range(40): os.mkdir(f'a/{index}')`)...)
	options.MaxRerunCount = 4
	coverage := recordExecutions(t, options)[0].Execution.Coverage
	if !slices.ContainsFunc(coverage, func(entry sdktrace.ScheduleCoverage) bool { return strings.Contains(entry.Text, "51 of 51 calls") }) {
		t.Errorf("the coverage is %+v, expected that 12 starts and 39 calls are held", coverage)
	}
}

func TestThreadThatOnlyComputesIsHeldByItself(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	options := prepareOptions(t, ": >a/f", getPythonCommand(t, idleThreadPrelude+`
parts = [b'0', b'0']
for index in range(2): _thread.start_new_thread(parts.__setitem__, (index, b'1'))
time.sleep(0.5)
os.write(os.open('a/f', os.O_WRONLY), b''.join(parts))`)...)
	requireExecution(t, options, "write /f 0 01")
}

func TestCallAfterAnEndedBriefHoldIsStillTested(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const script = "(mkdir a/x; mkdir a/y; mkdir a/z) & until [ -e a/x ]; do :; done; mkdir a/done; wait"
	requireExecution(t, prepareOptions(t, "", "sh", "-c", script), "mkdir /x; mkdir /done; mkdir /y")
}

func TestIdleThreadHasNoStepAndNoChild(t *testing.T) {
	steps := []capture.Step{
		{Task: "0.1", Op: capture.StartOp, Path: "0"},
		{Task: "0.2", Op: capture.StartOp, Path: "0"},
		{Task: "0.2.1", Op: capture.StartOp, Path: "0.2.1"},
		{Task: "0.3", Op: capture.StartOp, Path: "0"},
		{Task: "0.3", Op: capture.StartOp, Path: "/a/f", ReadName: "read"},
	}
	if actual := listIdleThreadStarts(steps, []int{0, 1, 2, 3, 4}); !slices.Equal(actual, []int{0}) {
		t.Errorf("the starts of idle threads are %v, expected only 0", actual)
	}
}

func TestCallOutsideTheClosedListCountsAsTimed(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	// The timeout of this read is a setting of the terminal.
	requireExecution(t, prepareOptions(t, "", getPythonCommand(t, `import os, termios, tty
controller, terminal = os.openpty()
tty.setraw(terminal); settings = termios.tcgetattr(terminal)
settings[6][termios.VMIN] = 0; settings[6][termios.VTIME] = 15; termios.tcsetattr(terminal, termios.TCSANOW, settings)
if os.fork() == 0: os.mkdir('a/x'); os.write(controller, b'x'); os._exit(0)
os.read(terminal, 1); os.mkdir('a/y'); os.wait()`)...), "mkdir /y; mkdir /x")
}
