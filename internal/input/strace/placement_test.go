package strace

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// describeSchedules returns the distinct sequences of the calls that change or sync something.
func describeSchedules(schedules []*sdktrace.History) string {
	var descriptions []string
	for _, schedule := range schedules {
		var calls []string
		for _, call := range schedule.Calls {
			if call.Name == "write" {
				calls = append(calls, fmt.Sprintf("%s@%d", call.Data, call.Offset))
			} else if call.Name != "open" && call.Name != "close" {
				calls = append(calls, call.Name)
			}
		}
		descriptions = append(descriptions, strings.Join(calls, " "))
	}
	slices.Sort(descriptions)
	return strings.Join(slices.Compact(descriptions), "; ")
}

func TestSchedulesHaveExactlyThePossibleResults(t *testing.T) {
	formatOpen := func(pid int, flags string) string {
		return fmt.Sprintf("%d open(\"`/d/f`\", %s) = 3<`/d/f`>\n", pid, flags)
	}
	const fork, firstWrite, secondWrite = "1 fork() = 2\n", "1 write(3<`/d/f`>, \"`a`\", 1) = 1\n", "2 write(3<`/d/f`>, \"`bb`\", 2) = 2\n"
	const status, mkdir = "2 stat(\"`/d/f`\", {st_size=1}) = 0\n", "2 mkdir(\"`/d/x`\", 0755) = 0\n"
	const overwrite = "1 pwrite64(3<`/d/f`>, \"`c`\", 1, 0) = 1\n"
	const unlink = "1 unlink(\"`/d/f`\") = 0\n"
	appends := fork + formatOpen(1, "O_WRONLY|O_APPEND") + formatOpen(2, "O_WRONLY|O_APPEND") + firstWrite + secondWrite
	opened := formatOpen(1, "O_WRONLY")
	for _, test := range []struct{ log, expected string }{
		{fork + formatOpen(1, "O_WRONLY|O_TRUNC") + formatOpen(2, "O_WRONLY|O_TRUNC") + firstWrite, "a@0; a@0 truncate"},
		{opened + fork + "1 fallocate(3<`/d/f`>, 0, 0, 1) = 0\n" + secondWrite, "bb@0; truncate bb@0"},
		{opened + fork + secondWrite + "1 fallocate(3<`/d/f`>, 0, 0, 1) = 0\n", "bb@0; truncate bb@0"},
		{appends, "a@0 bb@1; bb@0 a@2"},
		{appends + "2 lseek(3<`/d/f`>, 0, SEEK_CUR) = 3\n", "a@0 bb@1"},
		{opened + fork + firstWrite + secondWrite, "a@0 bb@1; bb@0 a@2"},
		{opened + fork + firstWrite + status + mkdir, "a@0 mkdir"},
		{opened + firstWrite + fork + overwrite + status + mkdir, "a@0 c@0 mkdir; a@0 mkdir c@0"},
		{opened + unlink + firstWrite, "unlink"},
		{opened + firstWrite + unlink + overwrite, ""},
		{opened + firstWrite + unlink + "1 open(\"`/d`\", O_RDONLY) = 4<`/d`>\n1 fsync(4<`/d`>) = 0\n" + overwrite, "a@0 unlink fsync_dir"},
	} {
		r := &recording{roots: []string{"/d"}, setup: []trace.Event{{Op: trace.Create, Path: "/f"}}, workingDirectory: "/"}
		calls := requireValue(parseTestLog(test.log))
		requireValue(r.applyCalls(calls))
		if schedules, err := r.buildHistory(calls, "/disk"); describeSchedules(schedules) != test.expected {
			t.Errorf("%sgives %q and the error %v, expected %q", test.log, describeSchedules(schedules), err, test.expected)
		}
	}
}

// recordSchedules returns describeSchedules for a command that runs in the traced directory.
func recordSchedules(t *testing.T, command ...string) string {
	t.Helper()
	testutil.RequirePrograms(t, "strace", command[0])
	directory := t.TempDir()
	server := Server{trace.Server{Name: "disk", Model: trace.DefaultModel, SectorSize: 4096}, directory}
	options := Options{Servers: []Server{server}, Command: command, WorkingDirectory: directory, Stderr: os.Stderr}
	return describeSchedules(testutil.RequireValue(RecordHistory(t.Context(), options))(t))
}

const (
	threadPrelude                        = "import mmap, os, threading, time\ndef sync(): os.fsync(os.open('.', 0))\n"
	orderedSchedules, unorderedSchedules = "fsync_dir mkdir", "fsync_dir mkdir; mkdir fsync_dir"
)

func TestSyncOfAnotherThreadPrecedesOnlyCallsThatWaitForIt(t *testing.T) {
	const startThread = "thread = threading.Thread(target=sync); thread.start(); time.sleep(0.2)\n"
	const startProcess = "page = mmap.mmap(-1, 1)\nif os.fork() == 0: sync(); page[0] = 1; os._exit(0)\ntime.sleep(0.2)\n"
	const listNames = "if os.fork() == 0: sync(); os.mkdir('../log'); os._exit(0)\ntime.sleep(0.2); os.listdir('..')\n"
	for program, expected := range map[string]string{
		listNames:   unorderedSchedules,
		startThread: unorderedSchedules, startThread + "thread.join()\n": orderedSchedules,
		startProcess: unorderedSchedules, startProcess + "os.wait()\n": orderedSchedules,
	} {
		if actual := recordSchedules(t, "python3", "-S", "-c", threadPrelude+program+"os.mkdir('done')"); actual != expected {
			t.Errorf("%sgives %q, expected %q", program, actual, expected)
		}
	}
}

func TestUntracedFilesAndLinksAreFollowed(t *testing.T) {
	for script, expected := range map[string]string{
		"printf ab >s; printf c >>s; mv s t; cp t u; cp u a/f; rm t u": "create /f; write /f 0 abc",
		"for d in a b; do ln -sfn $d current; mkdir current/$d; done":  "mkdir /a; mkdir /b",
	} {
		if recorded, err := recordCommand(t, "", getShellCommand(script)); err != nil {
			t.Errorf("%s: %v", script, err)
		} else if actual := describeEvents(recorded); actual != expected {
			t.Errorf("%s: events %q, expected %q", script, actual, expected)
		}
	}
}

func TestSyncfsDoesNotWaitForAConcurrentCreation(t *testing.T) {
	t.Parallel()
	if actual := recordSchedules(t, "sh", "-c", "(mkdir other &); sleep 0.3; sync -f ."); !strings.Contains(actual+";", orderedSchedules+";") {
		t.Errorf("schedules %q, expected one that ends with %q", actual, orderedSchedules)
	}
}

func TestSyncOfTheMainThreadIsNoJoin(t *testing.T) {
	t.Parallel()
	// The other thread reaches its sync last, without blocking.
	const program = threadPrelude + "threading.Thread(target=lambda: (time.sleep(0.2), sync())).start(); sync(); os.mkdir('done')"
	if actual := recordSchedules(t, "python3", "-S", "-c", program); !strings.Contains(actual, "fsync_dir mkdir fsync_dir") {
		t.Errorf("schedules %q, expected one with a sync after the mkdir", actual)
	}
}

func TestWatchedCloseOrdersProcesses(t *testing.T) {
	t.Parallel()
	const program = threadPrelude + `import ctypes
library, descriptor = ctypes.CDLL(None), os.open('../log', os.O_CREAT | os.O_WRONLY)
watcher, IN_CLOSE_WRITE = library.inotify_init(), 8
library.inotify_add_watch(watcher, b'..', IN_CLOSE_WRITE)
if os.fork() == 0: sync(); os.close(descriptor); os._exit(0)
os.close(descriptor); os.read(watcher, 256); os.mkdir('done')`
	if actual := recordSchedules(t, "python3", "-S", "-c", program); actual != orderedSchedules {
		t.Errorf("schedules %q, expected %q", actual, orderedSchedules)
	}
}

func TestSyncfsDoesNotPrecedeAConcurrentRemoval(t *testing.T) {
	const prefix = "1 mkdir(\"`/d/x`\", 0755) = 0\n1 creat(\"`/d/g`\", 0644) = 3<`/d/g`>\n1 close(3<`/d/g`>) = 0\n1 fork() = 2\n" +
		"2 open(\"`/d/f`\", O_WRONLY) = 3<`/d/f`>\n2 sync() = 0\n"
	const observed = "mkdir create fsync_dir fsync fsync_dir fsync "
	for _, test := range []struct{ log, expected string }{
		{"2 close(3<`/d/f`>) = 0\n1 unlink(\"`/d/f`\") = 0\n", observed + "unlink; mkdir create unlink fsync_dir fsync_dir fsync"},
		{"1 rename(\"`/d/g`\", \"`/d/f`\") = 0\n", observed + "rename; mkdir create rename fsync_dir fsync_dir fsync"},
		{"1 rmdir(\"`/d/x`\") = 0\n", observed + "rmdir; mkdir create rmdir fsync_dir fsync fsync"},
		{"2 write(3<`/d/f`>, \"`a`\", 1) = 1\n1 unlink(\"`/d/f`\") = 0\n", observed + "a@0 unlink"},
	} {
		r := &recording{roots: []string{"/d"}, setup: []trace.Event{{Op: trace.Create, Path: "/f"}}, workingDirectory: "/"}
		calls := requireValue(parseTestLog(prefix + test.log))
		requireValue(r.applyCalls(calls))
		schedules := requireValue(r.buildHistory(calls, "/disk"))
		if actual := describeSchedules(schedules); actual != test.expected {
			t.Errorf("%sgives %q, expected %q", test.log, actual, test.expected)
		}
		for _, schedule := range schedules {
			isOpen := map[[2]int]bool{}
			for _, call := range schedule.Calls {
				key := [2]int{call.Rank, call.FileID}
				if isOpen[key] = isOpen[key] || call.Name == "open" || call.Name == "create"; call.Name == "close" && !isOpen[key] {
					t.Errorf("%sgives a close of %s without an open", test.log, call.Path)
				}
			}
		}
	}
}

func TestSyncDoesNotWaitForATimer(t *testing.T) {
	t.Parallel()
	const program = threadPrelude + `timer = threading.Timer(1.4, os.mkdir, ['done']); timer.start(); sync(); sync(); timer.join()`
	for range 8 * maxRecordingCount { // A busy machine can delay the sync by itself.
		if strings.Contains(recordSchedules(t, "python3", "-S", "-c", program), "fsync_dir fsync_dir mkdir") {
			return
		}
	}
	t.Error("the second sync follows the mkdir of the timer in all recordings")
}

func TestStatusInTheOpenOfPythonOrdersNothing(t *testing.T) {
	const prefix = "1 open(\"`/d/f`\", O_WRONLY) = 3<`/d/f`>\n1 fork() = 2\n1 write(3<`/d/f`>, \"`a`\", 1) = 1\n2 open(\"`/d/f`\", O_RDWR) = 4<`/d/f`>\n"
	const status, mkdir = "2 fstat(4<`/d/f`>, {st_size=1}) = 0\n", "2 mkdir(\"`/d/x`\", 0755) = 0\n"
	const terminalTest = "2 ioctl(4<`/d/f`>, TCGETS, 0x1000) = -1 ENOTTY (Inappropriate ioctl for device)\n"
	for log, expected := range map[string]string{
		status + terminalTest: "a@0 mkdir; mkdir a@0",
		status:                "a@0 mkdir", status + terminalTest + status: "a@0 mkdir", status + status + terminalTest: "a@0 mkdir",
		status + strings.Replace(terminalTest, "4<", "3<", 1): "a@0 mkdir",
	} {
		r := &recording{roots: []string{"/d"}, setup: []trace.Event{{Op: trace.Create, Path: "/f"}}, workingDirectory: "/"}
		calls := requireValue(parseTestLog(prefix + log + mkdir))
		requireValue(r.applyCalls(calls))
		if actual := describeSchedules(requireValue(r.buildHistory(calls, "/disk"))); actual != expected {
			t.Errorf("%sgives %q, expected %q", log, actual, expected)
		}
	}
}
