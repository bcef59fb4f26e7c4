package lifecycle

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/test/testutil"
)

// requireFinding fails unless the second crashes of source have a finding.
func requireFinding(t *testing.T, source string) {
	t.Helper()
	graph, program := recordScript(t, scriptPrelude+source)
	program.Scenarios = program.Scenarios[len(program.Scenarios)-1:]
	result := testutil.RequireValue(NewRunner(graph, program).Search(protocol.LifecycleRequest{}, Features{}))(t)
	if len(result.Findings) == 0 || len(result.Limits) > 0 {
		t.Errorf("got %d findings and the limits %v, expected a finding and no limit", len(result.Findings), result.Limits)
	}
}

// redoSource logs each step before it marks and applies it. Its restart copies the log, and syncs the copy unless a test holds.
const redoSource = `INITIAL = []
ranks, STEP_COUNT = %d, %d
def run(io, rank):
    for step in range(1, STEP_COUNT + 1):
        for path in ["/log.%%d" %% rank, "/data.%%d" %% rank]:
            store_file(io, path + ".tmp", str(step), True)
            io.rename(path + ".tmp", path)
            io.fsync_dir("/")
            io.mark("saved/%%d/%%d" %% (rank, step))
        io.unlink("/log.%%d" %% rank)
        io.fsync_dir("/")
def restart(io, rank):
    step = load_file(io, "/log.%%d" %% rank)
    if step:
        store_file(io, "/redo.%%d" %% rank, step, not (%s))
        io.fsync_dir("/")
        io.unlink("/log.%%d" %% rank)
def check_rank(io, rank):
    steps = [load_file(io, "%%s.%%d" %% (path, rank)) or "" for path in ["/data", "/redo"]]
    step = max([int(text) if text.isdigit() else 0 for text in steps])
    if step < STEP_COUNT and io.reached("saved/%%d/%%d" %% (rank, step + 1)):
        fail("a saved step is lost")
def check(io):
    io.for_each(range(ranks), check_rank)
`

func TestSkippedSyncBeforeAnotherSyncIsFound(t *testing.T) {
	requireFinding(t, fmt.Sprintf(redoSource, 1, 30, `step == "14"`))
}
