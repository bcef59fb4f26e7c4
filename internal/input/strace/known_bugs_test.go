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

func TestEpollOrdersProcesses(t *testing.T) {
	testutil.RequirePrograms(t, "python3")
	const program = `import os, select
reader, writer = os.pipe()
if os.fork() == 0: os.mkdir('a/x'); os.write(writer, b'x'); os._exit(0)
poller = select.epoll(); poller.register(reader); poller.poll(); os.mkdir('b/y')`
	recorded := testutil.RequireValue(recordCommand(t, "", []string{"python3", "-S", "-c", program}))(t)
	var violation error
	if actual := strings.Join(listOrderedPairs(t, recorded), " "); actual != "x<y" {
		violation = fmt.Errorf("ordered pairs %q, expected x<y", actual)
	}
	testutil.ExpectKnownBug(t, "epoll_wait without a read orders nothing", violation)
}

func TestTimedWaitDoesNotOrderJob(t *testing.T) {
	t.Parallel()
	testutil.RequirePrograms(t, "bash")
	var violation error
	recorded := testutil.RequireValue(recordCommand(t, "mkfifo fifo", []string{"bash", "-c", "mkdir a/x & read -t 8 <>fifo; mkdir b/y"}))(t)
	if actual := listOrderedPairs(t, recorded); len(actual) > 0 {
		violation = fmt.Errorf("ordered pairs %q, expected none", actual)
	}
	if violation == nil {
		t.Skip("the timed wait ended before the tracer observed it")
	}
	testutil.ExpectKnownBug(t, "a shell's job that ends during a timed wait counts as awaited", violation)
}

func TestPolledFileOrdersProcesses(t *testing.T) {
	programPath := compileProgram(t, "testdata/synchronize.c", "-lutil")
	for _, mechanism := range []string{"modification-time", "hard-link"} {
		t.Run(mechanism, func(t *testing.T) {
			recorded := testutil.RequireValue(recordCommand(t, "echo 12345678 >log; ln log alias; touch -d @1 log", []string{programPath, mechanism}))(t)
			var violation error
			if actual := strings.Join(listOrderedPairs(t, recorded), " "); actual != "x<y" {
				violation = fmt.Errorf("ordered pairs %q, expected x<y", actual)
			}
			testutil.ExpectKnownBug(t, "polling st_mtime or another hard link of an untraced file orders nothing", violation)
		})
	}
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

func TestSerialRankLooksUpNoMPISymbol(t *testing.T) {
	testutil.RequirePrograms(t, "cc", "python3")
	const program = "import ctypes; assert not hasattr(ctypes.CDLL(None), 'MPI_Finalize')"
	_, err := recordCommand(t, "ln -s /usr/bin/env mpiexec", []string{"./mpiexec", "python3", "-S", "-c", program})
	testutil.ExpectKnownBug(t, "dlsym finds the symbols of the profile in a launcher's descendant without MPI", err)
}
