package schedules

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

func TestRacingWritesLeaveEachReachableMixtureOfStripes(t *testing.T) {
	t.Parallel()
	const format = `ranks = 2
def setup(io):
    io.write(io.create("/file", stripe_count = 2, stripe_size = 4096), 0, "a" * 12288)
def run(io, rank):
    file = io.open("/file")
    if rank == 0:
        io.write(file, 0, "b" * 12288)
    elif %s:
        io.write(file, 0, "c" * 12288)
        io.write(file, 0, "d" * 4096)
    else:
        return
    io.fsync(file)
    io.mark("done%%d" %% rank)
def check(io):
    if io.reached("done0") and io.reached("done1") and io.holds("/file", 0, "".join([letter * 4096 for letter in %q.elems()])):
        fail("mixed stripes")
`
	// The truncate makes rank 0 repeat its write.
	for _, condition := range []string{"True", `io.read(file, 0, 1) == b"b" and not io.truncate(file, 0)`} {
		for _, test := range []struct {
			letters     string
			isReachable bool
		}{{"bcb", true}, {"dbc", true}, {"bcc", false}, {"cbc", false}} {
			source := fmt.Sprintf(format, condition, test.letters)
			executions := recordScript(t, source, workload.Options{NewSelector: newSelector})
			if requireNoScheduleErrors(t, executions); hasFailure(t, executions) != test.isReachable {
				t.Errorf("hasFailure is %v for\n%s", !test.isReachable, source)
			}
		}
	}
}

func TestSyncOfAReaderCoversOnlyTheServerOfItsStripe(t *testing.T) {
	t.Parallel()
	const format = `ranks = 2
def setup(io):
    io.write(io.create("/file", stripe_count = 2, stripe_size = 4096), 0, "o" * 16384)
data = %s
def run(io, rank):
    file = io.open("/file")
    if rank == 0:
        io.write(file, 0, data)
    elif io.read(file, 4096, 4096) == data[4096:8192]:
        io.fsync(file)
        io.mark("saved")
def check(io):
    if io.reached("saved"):
        io.expect("/file", %d, data[%[2]d:][:4096])
`
	for _, data := range []string{`b"n" * 16384`, `bytes("p" * 4096 + "q" * 4096 + "r" * 4096 + "s" * 4096)`} {
		for stripe := range 4 {
			source := fmt.Sprintf(format, data, stripe*4096)
			executions := recordScript(t, source, workload.Options{NewSelector: newSelector})
			if requireNoScheduleErrors(t, executions); hasFailure(t, executions) != (stripe%2 == 0) {
				t.Errorf("hasFailure is %v for\n%s", stripe%2 != 0, source)
			}
		}
	}
}
