package mutants

import (
	"fmt"
	"testing"
)

// No default schedule empties /archive/index while /dirty exists.
func TestSecondCrashThatNeedsAnOverlapOfTwoRanksDictatesIt(t *testing.T) {
	t.Parallel()
	const source = `ranks = 2
def write_file(io, path):
    file = io.create(path)
    io.write(file, 0, "v1")
    io.fsync(file)
def setup(io):
    io.mkdir("/archive")
    write_file(io, "/index")
    write_file(io, "/archive/index")
def run(io, rank):
    for part in range([8, 3][rank]):
        write_file(io, "/part.%%d.%%d" %% (rank, part))
    if rank == 0:
        io.create("/dirty")
        write_file(io, "/output")
        io.unlink("/dirty")
    else:
        write_file(io, "/archive/index")
def restart(io):
    if io.exists("/dirty") and %s:
        io.unlink("/dirty")
        write_file(io, "/index")
def check(io):
    if not io.holds("/index", 0, "v1") and not io.holds("/archive/index", 0, "v1"):
        fail("both copies are damaged")
`
	requireOneFinding(t, "--skip-fix-tests", writeWorkload(t, fmt.Sprintf(source, "True")))
	runCheck(t, exitPassed, writeWorkload(t, fmt.Sprintf(source, `io.holds("/archive/index", 0, "v1")`)))
}
