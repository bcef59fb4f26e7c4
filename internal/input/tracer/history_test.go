package tracer

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	sdktrace "lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// pythonPrelude lets a new task reach its first step before the parent continues, without a wait for that step. The
// delay consists of traced calls, so load lengthens it as much as it slows the new task.
const pythonPrelude = `import mmap, os, select, threading, time
file = os.open('a/f', os.O_RDWR)
def sync(): os.fsync(os.open('a', 0))
def sync_log(): os.fsync(os.open('log', os.O_CREAT))
def finish(): os.mkdir('a/done')
def run_steps(has_started, steps): has_started[0] = 1; [step() for step in steps]
def delay_parent(has_started):
	while not has_started[0]: time.sleep(0.01)
	for _ in range(20): time.sleep(0.01); os.close(os.open(os.devnull, os.O_WRONLY))
def start_thread(*steps):
	has_started = [0]
	thread = threading.Thread(target=run_steps, args=[has_started, steps])
	thread.start(); delay_parent(has_started); return thread
def start_process(*steps):
	has_started = mmap.mmap(-1, 1)
	if os.fork() == 0: run_steps(has_started, steps); os._exit(0)
	delay_parent(has_started)
`

// recordHistories traces a Python program on the server a, which starts with the empty file f.
func recordHistories(t *testing.T, program string) ([]*sdktrace.History, error) {
	t.Helper()
	options := prepareOptions(t, ": >a/f", getPythonCommand(t, pythonPrelude+program)...)
	options.Servers = options.Servers[:1]
	histories, err := RecordHistories(t.Context(), options)
	return histories, err
}

// describeSchedules returns the distinct sequences of the calls that change or sync something. A sync that the next
// call does not wait for has the suffix "&".
func describeSchedules(schedules []*sdktrace.History) string {
	var descriptions []string
	for _, schedule := range schedules {
		var calls []string
		for index, call := range schedule.Calls {
			next := schedule.Calls[min(index+1, len(schedule.Calls)-1)]
			switch {
			case call.Name == "open" || call.Name == "close":
			case call.Name == "write":
				calls = append(calls, fmt.Sprintf("%s@%d", call.Data, call.Offset))
			case next.Name != "close" && next.Rank != call.Rank && !slices.Contains(next.Predecessors, index):
				calls = append(calls, call.Name+"&")
			default:
				calls = append(calls, call.Name)
			}
		}
		descriptions = append(descriptions, strings.Join(calls, " "))
	}
	slices.Sort(descriptions)
	return strings.Join(slices.Compact(descriptions), "; ")
}

func requireSchedules(t *testing.T, expectations map[string]string) {
	t.Helper()
	for program, expected := range expectations {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			if schedules, err := recordHistories(t, program); describeSchedules(schedules) != expected {
				t.Errorf("%s\ngives %q and the error %v, expected %q", program, describeSchedules(schedules), err, expected)
			}
		})
	}
}

func TestSyncPrecedesOnlyTheCallsThatWaitForIt(t *testing.T) {
	t.Parallel()
	const ordered, unordered = "fsync_dir mkdir", "fsync_dir mkdir; fsync_dir& mkdir; mkdir fsync_dir"
	const pause = "lambda: time.sleep(1)"
	requireSchedules(t, map[string]string{
		"start_thread(sync); finish()":                                                     unordered,
		"start_thread(sync).join(); finish()":                                              ordered,
		"start_thread(sync); threading.Event().wait(1); finish()":                          unordered,
		"thread = start_thread(sync_log); start_thread(sync); thread.join(); finish()":     unordered,
		"start_thread(sync); start_thread(sync_log, finish)":                               unordered,
		"start_thread(sync_log, " + pause + ", finish); sync()":                            unordered,
		"page = mmap.mmap(-1, 1); start_process(sync, lambda: page.write(b'x')); finish()": unordered,
		"start_process(sync); os.wait(); finish()":                                         ordered,
		"start_process(sync, lambda: os.mkdir('log')); os.listdir(); finish()":             unordered,
		"start_thread(finish); sync()":                                                     "fsync_dir mkdir; mkdir fsync_dir",

		`reader, writer = os.pipe(); start_process(sync, lambda: os.write(writer, b'x'))
poller = select.epoll(); poller.register(reader, select.EPOLLIN | select.EPOLLET); poller.poll(); finish()`: ordered,
		`import ctypes
library, descriptor = ctypes.CDLL(None), os.open('log', os.O_CREAT | os.O_WRONLY)
watcher, IN_CLOSE_WRITE = library.inotify_init(), 8
library.inotify_add_watch(watcher, b'.', IN_CLOSE_WRITE)
start_process(sync); os.close(descriptor); os.read(watcher, 256); finish()`: ordered,
	})
}

func TestSchedulesHaveExactlyThePossibleResults(t *testing.T) {
	t.Parallel()
	const first, second = "os.write(file, b'a')", "os.write(file, b'bb')"
	const overwrite, unlink = "; os.pwrite(file, b'c', 0)", "; os.unlink('a/f')"
	formatRace := func(child, parent string) string { return "start_process(lambda: " + child + "); " + parent }
	requireSchedules(t, map[string]string{
		formatRace("os.open('a/f', os.O_WRONLY | os.O_TRUNC)", first):          "a@0; a@0 truncate",
		formatRace("os.posix_fallocate(file, 0, 1)", second):                   "bb@0; truncate bb@0",
		formatRace(second, "os.posix_fallocate(file, 0, 1)"):                   "bb@0; truncate bb@0",
		formatRace(first, second):                                              "a@0 bb@1; bb@0 a@2",
		formatRace(first, "\nwhile not os.stat(file).st_size: pass\nfinish()"): "a@0 mkdir",

		"pass" + unlink + overwrite:             "unlink",
		first + unlink + overwrite:              "",
		first + unlink + "; sync()" + overwrite: "a@0 unlink fsync_dir",
	})
}

func TestHeldSyncDoesNotCoverTheWriteOfAnotherThread(t *testing.T) {
	t.Parallel()
	const program = `os.write(file, b'a'); thread = start_thread(lambda: os.fsync(file)); time.sleep(0.5)
os.write(file, b'b'); os.write(1, b'during'); thread.join(); os.write(1, b'after')`
	const expected = "0:open()[] 0:write(a)[] 1:open()[1] 1:fsync()[] 0:write(b)[] 0:mark(during)[] 0:mark(after)[3] " +
		"0:close()[]"
	var calls []string
	for _, call := range testutil.RequireValue(recordHistories(t, program))(t)[1].Calls {
		calls = append(calls, fmt.Sprintf("%d:%s(%s)%v", call.Rank, call.Name, call.Data, call.Predecessors))
	}
	if actual := strings.Join(calls, " "); actual != expected {
		t.Errorf("calls %q, expected %q", actual, expected)
	}
	options := prepareOptions(t, ": >a/f", getPythonCommand(t, pythonPrelude+program)...)
	// The write, and the messages to and from the mark.
	isConcurrentSync := func(event sdktrace.Event) bool { return event.ConcurrentCount == 3 }
	if events := recordExecutions(t, options)[1].Events; !slices.ContainsFunc(events, isConcurrentSync) {
		t.Errorf("events %+v, expected an fsync with 3 concurrent events", events)
	}
}

func TestHeldWriteUsesThePositionAtItsRelease(t *testing.T) {
	t.Parallel()
	const program = "thread = start_thread(lambda: os.write(file, b'a')); os.lseek(file, 5, 0); thread.join(); finish()"
	requireSchedules(t, map[string]string{program: "a@0 mkdir; a@5 mkdir"})
}
