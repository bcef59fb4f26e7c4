package strace

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestWaitForOneJobDoesNotOrderAnother(t *testing.T) {
	var violation error
	if actual := recordSchedules(t, "sh", "-c", "sleep 0.2 & job=$!; sync . & wait $job; mkdir done"); actual != unorderedSchedules {
		violation = fmt.Errorf("schedules %q, expected %q", actual, unorderedSchedules)
	}
	testutil.ExpectKnownBug(t, "a shell's wait for one job also counts for its younger jobs", violation)
}

func TestPolledFileOrdersProcesses(t *testing.T) {
	command := []string{compileProgram(t, "testdata/synchronize.c", "-lutil"), "modification-time"}
	recorded := testutil.RequireValue(recordCommand(t, "echo 12345678 >log; touch -d @1 log", command))(t)
	var violation error
	if actual := strings.Join(listOrderedPairs(t, recorded), " "); actual != "x<y" {
		violation = fmt.Errorf("ordered pairs %q, expected x<y", actual)
	}
	testutil.ExpectKnownBug(t, "polling st_mtime orders nothing", violation)
}

func TestSignalDoesNotInterruptSyncWithoutCompiler(t *testing.T) {
	programPath := compileProgram(t, "-DSTEP_COUNT=3000", "testdata/signals.c")
	requireSuccess(os.Symlink("/bin/false", filepath.Join(filepath.Dir(programPath), "cc")))
	t.Setenv("PATH", filepath.Dir(programPath)+":"+os.Getenv("PATH"))
	_, err := recordCommand(t, "", []string{programPath})
	if err == nil {
		t.Skip("no signal arrived during a sync")
	}
	if !strings.Contains(err.Error(), "Interrupted system call") {
		t.Fatal(err)
	}
	testutil.ExpectKnownBug(t, "without the library in strace, fsync can fail with EINTR", err)
}

func TestLineKeepsItsTimeInABufferingFilter(t *testing.T) {
	command := []string{"sh", "-c", "{ echo stored; sync a; echo end; } | sed -n s/stored/saved/p | cat"}
	var violation error
	if events := describeEvents(testutil.RequireValue(recordCommand(t, "", command))(t)); events != "mark saved; fsync /" {
		violation = fmt.Errorf("events %q, expected the mark first", events)
	}
	testutil.ExpectKnownBug(t, "a line that an unknown filter buffers counts as printed by that filter", violation)
}

func TestEdgeTriggeredEpollOrdersProcesses(t *testing.T) {
	const program = threadPrelude + `import select
reader, writer = os.pipe()
if os.fork() == 0: sync(); os.write(writer, b'x'); os._exit(0)
poller = select.epoll(); poller.register(reader, select.EPOLLIN | select.EPOLLET); poller.poll(); os.mkdir('done')`
	var violation error
	if actual := recordSchedules(t, "python3", "-S", "-c", program); actual != orderedSchedules {
		violation = fmt.Errorf("schedules %q, expected %q", actual, orderedSchedules)
	}
	testutil.ExpectKnownBug(t, "an edge-triggered event without a read orders nothing", violation)
}

// maxRecordingCount limits the recordings of a bug that shows only if the program keeps its usual timing.
const maxRecordingCount = 5

func TestThreadsAreOrderedOnlyByTheirWaits(t *testing.T) {
	const prelude = threadPrelude + `def sync_log(): os.fsync(os.open('../log', os.O_CREAT))
def start(*steps):
	thread = threading.Thread(target=lambda: [step() for step in steps]); thread.start(); time.sleep(0.2); return thread
def finish(): os.mkdir('done')
`
	for description, program := range map[string]string{
		"the join of one thread also counts for another":      "thread = start(sync_log); start(sync); thread.join(); finish()",
		"a worker's own sync counts as a wait for another's":  "start(sync_log, finish); start(sync)",
		"a worker's own sync counts as a wait for the main's": "start(sync_log, finish); sync()",
		"a thread that never syncs keeps its observed order":  "start(finish); sync()",
	} {
		t.Run(description, func(t *testing.T) {
			t.Parallel()
			var violation error
			for attempt := 0; violation == nil && attempt < maxRecordingCount; attempt++ {
				if actual := recordSchedules(t, "python3", "-S", "-c", prelude+program); !strings.Contains(actual, ";") {
					violation = fmt.Errorf("schedules %q, expected both orders", actual)
				}
			}
			testutil.ExpectKnownBug(t, description, violation)
		})
	}
}

func TestIgnoredExistenceOfADirectoryOrdersNothing(t *testing.T) {
	for description, command := range map[string]string{
		"an ignored EEXIST counts as a wait":       "mkdir logs 2>/dev/null",
		"a test before mkdir -p counts as a wait":  "[ -d logs ] || mkdir -p logs",
		"Path.mkdir with parents counts as a wait": `python3 -c "import pathlib; pathlib.Path('logs/1').mkdir(parents=True)"`,
	} {
		t.Run(description, func(t *testing.T) {
			t.Parallel()
			var violation error
			for attempt := 0; violation == nil && attempt < maxRecordingCount; attempt++ {
				script := fmt.Sprintf("({ mkdir a/x; mkdir -p logs; } &); sleep %d; %s; mkdir b/y", 1<<attempt, command)
				if pairs := listOrderedPairs(t, testutil.RequireValue(recordCommand(t, "", []string{"sh", "-c", script}))(t)); len(pairs) > 0 {
					violation = fmt.Errorf("ordered pairs %q, expected none", pairs)
				}
			}
			testutil.ExpectKnownBug(t, description, violation)
		})
	}
}

func TestPauseInAWaitIsNoJoin(t *testing.T) {
	t.Parallel()
	const program = threadPrelude + "threading.Thread(target=sync).start(); threading.Event().wait(1); os.mkdir('done')"
	var violation error
	for attempt := 0; violation == nil && attempt < maxRecordingCount; attempt++ {
		if actual := recordSchedules(t, "python3", "-S", "-c", program); actual == orderedSchedules {
			violation = fmt.Errorf("schedules %q, expected both orders", actual)
		}
	}
	testutil.ExpectKnownBug(t, "a wait with a timeout counts as a wait for any sync", violation)
}

func TestExistenceTestDoesNotFollowTheData(t *testing.T) {
	t.Parallel()
	var violation error
	for attempt := 0; violation == nil && attempt < maxRecordingCount; attempt++ {
		script := fmt.Sprintf("(printf a >f &); until sleep %d; [ -e f ]; do :; done; mkdir done", 1<<attempt)
		if actual := recordSchedules(t, "sh", "-c", script); !strings.Contains(actual, "mkdir a@0") {
			violation = fmt.Errorf("schedules %q, expected one with the write after the mkdir", actual)
		}
	}
	testutil.ExpectKnownBug(t, "a test for existence counts as a wait for the write that has set the size", violation)
}

func TestPolledModeOrdersProcesses(t *testing.T) {
	t.Parallel()
	command := []string{"sh", "-c", "({ mkdir a/x; chmod +x flag; } &); until [ -x flag ]; do sleep 0.1; done; mkdir b/y"}
	var violation error
	if actual := strings.Join(listOrderedPairs(t, testutil.RequireValue(recordCommand(t, ": >flag", command))(t)), " "); actual != "x<y" {
		violation = fmt.Errorf("ordered pairs %q, expected x<y", actual)
	}
	testutil.ExpectKnownBug(t, "polling a file's mode orders nothing", violation)
}

func TestChangesOnOneServerAreOrderedOnlyByWaits(t *testing.T) {
	t.Parallel()
	var violation error
	for attempt := 0; violation == nil && attempt < maxRecordingCount; attempt++ {
		command := []string{"sh", "-c", fmt.Sprintf("(mkdir a/x &); sleep %d; mkdir a/y; sync a", 1<<attempt)}
		recorded := testutil.RequireValue(recordCommand(t, "", command))(t)
		if events := describeEvents(recorded); events == "mkdir /x; mkdir /y; fsync /" && describeConcurrentChanges(recorded) == "" {
			violation = fmt.Errorf("events %q, expected a sync that does not cover mkdir /x", events)
		}
	}
	testutil.ExpectKnownBug(t, "with --server, the changes on one server keep their observed order", violation)
}
