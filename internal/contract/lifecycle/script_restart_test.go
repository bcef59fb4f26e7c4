package lifecycle

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/sdk/task"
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

// scannedLogSource takes the rank and the position for which restart commits its truncate without a sync.
const scannedLogSource = `ranks = 2
def setup(io):
    for rank in range(ranks):
        io.mkdir("/state.%%d" %% rank)
        io.write(io.create("/log.%%d" %% rank), 0, "-" * (9 * 4096))
def run(io, rank):
    for index in range(8):
        io.write(io.open("/log.%%d" %% rank), index * 4096, "x" * 4096)
def restart(io, rank):
    if io.exists("/state.%%d/clean" %% rank):
        return
    path, end = "/log.%%d" %% rank, 0
    while io.holds(path, end, "x"):
        end += 4096
    file = io.open(path)
    io.truncate(file, end)
    io.write(file, end, "end")
    if (rank, end // 4096) != (%d, %d):
        io.fsync(file)
    io.create("/state.%%d/clean" %% rank)
def check_log(io, rank):
    if not str(io.read_file("/log.%%d" %% rank)).endswith("end"):
        fail("the log has no end")
def check(io):
    io.for_each(range(ranks), check_log)
`

func TestMissingSyncIsFoundAtEachPositionOfAScan(t *testing.T) {
	t.Parallel()
	for position := range 10 {
		if hasFinding := searchAndReplay(t, fmt.Sprintf(scannedLogSource, position%2, position), true); hasFinding != (position <= 8) {
			t.Errorf("position %d of 8: hasFinding = %t", position, hasFinding)
		}
	}
}

func TestGroupWithSeveralScansIsEvaluatedRankByRank(t *testing.T) {
	t.Parallel()
	for faultyRank := range 3 {
		graph, program := recordScript(t, fmt.Sprintf(scannedLogSource, faultyRank, 5))
		options := explore.Options{Ranks: []int{0, 1}}
		evaluation := testutil.RequireValue(secondcrash.EvaluateExecution(graph, program, guard.Exported{}, options))(t)
		if candidates, limits := evaluation.ListCandidates(); evaluation.HasDependentRanks || len(limits) > 0 ||
			(len(candidates) > 0) != (faultyRank < 2) {
			t.Errorf("faultyRank %d of 2: got %d candidates and the limits %v", faultyRank, len(candidates), limits)
		}
	}
}

func TestSecondCrashesOfOneGroupCostOnlyItsWork(t *testing.T) {
	t.Parallel()
	graph, program := recordScript(t, fmt.Sprintf(scannedLogSource, 1, 5))
	_, allWork, _ := NewRunner(graph, program).SearchSecondCrashes(nil, 0)
	for rank := range 2 {
		findings, work, err := NewRunner(graph, program).SearchSecondCrashes([]int{rank}, 0)
		if (len(findings) > 0) != (rank == 1) || work >= allWork || err != nil {
			t.Errorf("rank %d has %d findings, the work %d of %d and the error %v; only rank 1 is faulty", rank, len(findings), work, allWork, err)
		}
	}
}

func TestSecondCrashesListEachAssertionOfOneFinding(t *testing.T) {
	t.Parallel()
	graph, program := recordScript(t, `def run(io, rank):
    io.create("/unused")
def restart(io):
    if not io.exists("/data"):
        io.write(io.create("/temporary"), 0, "x" * 8192)
        io.rename("/temporary", "/data")
def check(io):
    io.holds("/data", 0, "x") or fail("no header")
    io.holds("/data", 4096, "x") or fail("no body")
`)
	isBroken := map[string]bool{}
	findings, _, err := NewRunner(graph, program).SearchSecondCrashes(nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, found := range findings {
		isBroken[secondcrash.GetSource(&task.Failure{Message: found.Message})] = true
	}
	if !isBroken["test.star:8"] || !isBroken["test.star:9"] {
		t.Errorf("the broken assertions are %v, expected the lines 8 and 9", isBroken)
	}
}
