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
