package mutants

import (
	"strings"
	"testing"
)

// The second rank is so late that only an execution in which it runs first has the failure.
func TestAdviceNamesTheBarrierOfRanksThatRanInTurn(t *testing.T) {
	t.Parallel()
	found := requireOneFinding(t, "--skip-fix-tests", writeWorkload(t, `ranks = 2
def write_file(io, path):
    file = io.create(path)
    io.write(file, 0, "data")
    io.fsync(file)
def run(io, rank):
    if rank == 0:
        write_file(io, "/grid")
        io.fsync_dir("/")
    else:
        for index in range(20):
            write_file(io, "/output.%d" % index)
        write_file(io, "/complete")
def check(io):
    if io.exists("/complete"):
        io.expect("/grid", 0, "data")
`))
	if !strings.Contains(found.Fix, "wait at a barrier") {
		t.Errorf("the advice is %q, expected a barrier", found.Fix)
	}
}
