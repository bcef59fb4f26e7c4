package strace

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestSynchronizationOrdersProcesses(t *testing.T) {
	programPath := compileProgram(t, "testdata/synchronize.c", "-lutil")
	for expected, mechanisms := range map[string]string{
		"": `sleep other-name other-lock other-eventfd unread-tcp unread-late-accept unread-terminal unread-datagram
			disjoint-lock shared-lock other-kind-of-lock incidental-reaping unchanged-size other-range`,
		"x<y": `bound-tcp wildcard-tcp late-accept connect udp fifo fifo-open eventfd vmsplice pipe-close poll select flock flock-exit
			record-lock access untraced-name removed-name size content listing inotify signal semaphore shared-memory
			terminal terminal-input terminal-close refused-lock wait-after-command polling-wait ignored-child child-handler child-signal
			seek-end append-seek-end truncate truncating-open mapped-content broken-pipe connection-reset truncated-datagram
			process-directory`,
	} {
		for mechanism := range strings.FieldsSeq(mechanisms) {
			t.Run(mechanism, func(t *testing.T) {
				t.Parallel()
				recorded, err := recordCommand(t, "", []string{programPath, mechanism})
				if err != nil {
					t.Fatal(err)
				}
				if actual := strings.Join(listOrderedPairs(t, recorded), " "); actual != expected {
					t.Errorf("ordered pairs %q, expected %q", actual, expected)
				}
			})
		}
	}
}

func requireOrderedPairs(t *testing.T, expected, setup string, command ...string) {
	t.Helper()
	testutil.RequirePrograms(t, command[0])
	if actual := strings.Join(listOrderedPairs(t, testutil.RequireValue(recordCommand(t, setup, command))(t)), " "); actual != expected {
		t.Errorf("%q has the ordered pairs %q, expected %q", command, actual, expected)
	}
}

func TestEpollOrdersProcesses(t *testing.T) {
	const program = `import os, select
reader, writer = os.pipe()
if os.fork() == 0: os.mkdir('a/x'); os.write(writer, b'x'); os._exit(0)
poller = select.epoll(); poller.register(reader); poller.poll(); os.mkdir('b/y')`
	requireOrderedPairs(t, "x<y", "", "python3", "-S", "-c", program)
}

func TestPolledHardLinkOrdersProcesses(t *testing.T) {
	requireOrderedPairs(t, "x<y", "echo 12345678 >log; ln log alias", compileProgram(t, "testdata/synchronize.c", "-lutil"), "hard-link")
}

func TestTimedWaitDoesNotOrderJob(t *testing.T) {
	t.Parallel()
	requireOrderedPairs(t, "", "mkfifo fifo", "bash", "-c", "mkdir a/x & read -t 2 <>fifo; mkdir b/y")
	requireOrderedPairs(t, "x<y", "mkfifo fifo", "bash", "-c", "mkdir a/x & read -t 0.5 <>fifo; wait $!; mkdir b/y")
	requireOrderedPairs(t, "x<y", "", "bash", "-c", "read -t 9 < <(mkdir a/x); [ $? = 1 ] && mkdir b/y")
}

func TestRepeatedStatOrdersNothing(t *testing.T) {
	t.Parallel()
	requireOrderedPairs(t, "", "touch log", "sh", "-c", "({ mkdir a/x; touch -c log; } &); sleep 0.3; [ -e log ]; [ -f log ]; mkdir b/y")
}

func TestOptionalCreationOrdersNothing(t *testing.T) {
	t.Parallel()
	const startJob = "({ mkdir a/x; mkdir -p logs; } &); sleep 0.3; "
	requireOrderedPairs(t, "", "", "sh", "-c", startJob+"mkdir -p logs; : >logs/own; mkdir b/y")
	requireOrderedPairs(t, "x<y", "", "sh", "-c", startJob+"until [ -d logs ]; do sleep 0.1; done; mkdir -p logs; mkdir b/y")
}

func TestImportOfPythonOrdersOnlyThroughItsModule(t *testing.T) {
	t.Parallel()
	testutil.RequirePrograms(t, "python3")
	const script = `({ mkdir a/x; : >flag.py; } &); sleep 0.3; python3 -B -c "$0"; mkdir b/y`
	const importLoop = "import importlib.util as util, importlib\nwhile not util.find_spec('flag'): importlib.invalidate_caches()"
	requireOrderedPairs(t, "", "", "sh", "-c", script, "import json")
	requireOrderedPairs(t, "x<y", "", "sh", "-c", script, importLoop)
	requireOrderedPairs(t, "x<y", "", "sh", "-c", script, "import json, os\nwhile 'flag.py' not in os.listdir(): pass")
}

func TestMakedirsOfASubdirectoryOrdersNothing(t *testing.T) {
	t.Parallel()
	testutil.RequirePrograms(t, "python3")
	const script = `({ mkdir a/x; mkdir -p logs/0; } &); sleep 0.3; python3 -B -c "$0" && mkdir b/y`
	const makeDirectory = "\npickle.loads(pickle.dumps(os.makedirs))('logs/1', exist_ok=True)"
	requireOrderedPairs(t, "", "", "sh", "-c", script, "import os, pickle"+makeDirectory)
	requireOrderedPairs(t, "x<y", "", "sh", "-c", script, "import os, pickle\nwhile not os.path.isdir('logs'): pass"+makeDirectory)
}
