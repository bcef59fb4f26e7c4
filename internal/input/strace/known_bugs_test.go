package strace

import (
	"fmt"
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

func TestSignalDoesNotInterruptSyncOfStaticProgram(t *testing.T) {
	_, err := recordCommand(t, "", []string{compileProgram(t, "-static", "-DSTEP_COUNT=30000", "testdata/signals.c")})
	if err != nil && !strings.Contains(err.Error(), "Interrupted system call") {
		t.Fatal(err)
	}
	if err == nil {
		t.Skip("no signal arrived during a sync")
	}
	testutil.ExpectKnownBug(t, "without the preloaded library, fsync can fail with EINTR", err)
}

func TestSerialRankHasNoMPISymbols(t *testing.T) {
	programPath := compileProgram(t, "testdata/optional_mpi.c")
	_, err := recordCommand(t, "ln -s /usr/bin/env mpiexec", []string{"./mpiexec", programPath})
	testutil.ExpectKnownBug(t, "a launcher's descendant without MPI has the symbols of the profile", err)
}
