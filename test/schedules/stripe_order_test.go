package schedules

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

func TestSyncOfAReaderCoversOnlyTheStripesThatItHasRead(t *testing.T) {
	t.Parallel()
	const format = `ranks = 2
def setup(io):
    io.write(io.create("/file", stripe_size = 4096), 0, "o" * %d)
def run(io, rank):
    file = io.open("/file")
    if rank == 0:
        io.write(file, 0, "n" * 12288)
    elif io.read(file, %d, %d) == bytes("n" * %[3]d):
        io.fsync(file)
        io.mark("saved")
def check(io):
    if io.reached("saved"):
        io.expect("/file", 0, "n" * 12288)
`
	for _, size := range []int{12288, 20000} {
		for _, offset := range []int{0, 8192} {
			executions := recordScript(t, fmt.Sprintf(format, size, offset, 12288-offset), workload.Options{NewSelector: newSelector})
			if requireNoScheduleErrors(t, executions); hasFailure(t, executions) != (offset > 0) {
				t.Errorf("with the size %d and the offset %d, hasFailure is %v", size, offset, offset == 0)
			}
		}
	}
}

func TestSyncsAddNoClassToOverlappingWrites(t *testing.T) {
	t.Parallel()
	const source = `ranks = 2
def setup(io):
    io.write(io.create("/file", stripe_size = 4096), 0, "o" * 16384)
def run(io, rank):
    file = io.open("/file")
    io.write(file, 0, "ab"[rank] * 16384)
    io.fsync(file)
`
	if count := countClasses(t, source); count > 16 {
		t.Errorf("the search has %d classes, expected at most one for each set of the 4 stripes", count)
	}
}

// The reader can see the new first stripe and the old second one, although the sync lies between its two requests.
func TestReadOfTwoStripesOrdersNoWriteBeforeASync(t *testing.T) {
	t.Parallel()
	const format = `ranks = 3
def setup(io):
    io.write(io.create("/file", stripe_size = 4096), 0, "o" * 8192)
def poll(io, file):
    for attempt in range(3):
        if io.read(file, 4096, 1) == b"n":
            return True
    fail("timeout")
def run(io, rank):
    file = io.open("/file")
    if rank == 0:
        io.write(file, 0, "n" * %d)
    elif rank == 1:
        if %s:
            io.fsync(file)
            io.mark("synced")
    elif %s:
        io.mark("torn")
def check(io):
    if io.reached("synced") and io.reached("torn"):
        io.expect("/file", 0, "n")
`
	const jointRead, separateReads = `io.read(file, 4095, 2) == b"no"`, `io.read(file, 4095, 1) == b"n" and io.read(file, 4096, 1) == b"o"`
	for _, test := range []struct {
		length    int
		condition string
	}{{8192, "poll(io, file)"}, {8192, `io.read(file, 4096, 1) == b"n"`}, {4096, `io.write(file, 4096, "n") or True`}} {
		for _, read := range []string{jointRead, separateReads} {
			source := fmt.Sprintf(format, test.length, test.condition, read)
			executions := recordScript(t, source, workload.Options{NewSelector: newSelector})
			if requireNoScheduleErrors(t, executions); hasFailure(t, executions) != (read == jointRead) {
				t.Errorf("hasFailure is %v for\n%s", read != jointRead, source)
			}
		}
	}
}
