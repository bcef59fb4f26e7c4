package schedules

import (
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

// unorderedSyncScript overwrites a file in which only two inner sectors change. No barrier orders the fsync after the write, but it
// is later in the first execution. The writes to the logs give that execution all features of the others.
const unorderedSyncScript = `
ranks = 2
def get_content(io, version):
    padding = io.pattern("padding", %d * 4096)
    return padding + io.pattern(version, 8192) + padding
def setup(io):
    io.write(io.create("/data", stripe_count=1), 0, get_content(io, "old"))
    io.create("/log0", stripe_count=1)
    io.create("/log1", stripe_count=1)
def run(io, rank):
    log, data = io.open("/log" + str(rank)), io.open("/data")
    for offset in range(12):
        io.write(log, offset, "x")
        io.fsync(log)
    io.write(log, 4096, io.pattern("first", 16384))
    io.write(log, 4096, io.pattern("second", 16384))
    io.barrier()
    if rank == 0:
        for _ in range(%d):
            io.write(data, 0, get_content(io, "new"))
    else:
        for offset in range(8):
            io.write(log, offset, "y")
        io.fsync(data)
        io.mark("synced")
def check(io):
    if io.reached("synced") and io.read_file("/data") not in (get_content(io, "old"), get_content(io, "new")):
        fail("torn")
`

func TestExecutionThatTearsInnerSectorsIsRetained(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		paddingSectorCount, writeCount int
	}{{1, 1}, {130, 1}, {130, 2}} {
		source := fmt.Sprintf(unorderedSyncScript, c.paddingSectorCount, c.writeCount)
		executions := recordScript(t, source, workload.Options{NewSelector: newSelector})
		if hasFailure(t, executions[:1]) || !hasFailure(t, executions[1:]) {
			t.Errorf("%+v: expected a failure only after the first of the %d executions", c, len(executions))
		}
	}
}

func TestExecutionThatHidesTheTailOfASectorIsRetained(t *testing.T) {
	t.Parallel()
	source := strings.NewReplacer(
		"io.pattern(version, 8192)", `io.pattern(version, 100 if version == "old" else 200)`,
		`if io.reached("synced")`, `if io.reached("synced") and io.size("/data") == 200 and io.holds("/data", 0, io.pattern("new", 8))`,
	).Replace(fmt.Sprintf(unorderedSyncScript, 0, 1))
	executions := recordScript(t, source, workload.Options{NewSelector: newSelector})
	if hasFailure(t, executions[:1]) || !hasFailure(t, executions[1:]) {
		t.Errorf("expected a failure only after the first of the %d executions", len(executions))
	}
}
