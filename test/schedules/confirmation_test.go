package schedules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// recordPlacements returns executions of a generated workload in each placement of its directories, with random
// priorities of the ranks.
func recordPlacements(t *testing.T, random *rand.Rand, first *trace.Trace) (executions []*trace.Trace) {
	t.Helper()
	job := testutil.RequireValue(workload.LoadScript(t.Context(), first.Workload))(t).NewJob(t.Context())
	job.Placement, job.Workload = stripefs.GetPlacement(), first.Workload
	classRecorder := job.NewClassRecorder(func() ([]recorder.Endpoint, error) { return workload.StartServers(first.Servers) })
	class := testutil.RequireValue(classRecorder.RecordClass(t.Context(), schedule.NewSearch(0).TakeTasks()[0]))(t)
	for index := range 16 {
		servers, priorities := recorder.Assignment{}, random.Perm(job.RankCount)
		for bit, path := range []string{"/a", "/b", "/c"} {
			servers[recorder.CreationKey{Path: path}] = index >> bit & 1
		}
		selectStep := func(enabled []int) int {
			if random.IntN(16) == 0 {
				priorities = random.Perm(job.RankCount)
			}
			return slices.MinFunc(
				enabled,
				func(a, b int) int { return priorities[class.Steps[a].Rank] - priorities[class.Steps[b].Rank] },
			)
		}
		executions = append(
			executions,
			testutil.RequireValue(classRecorder.RecordLinearization(t.Context(), class, selectStep, servers))(t),
		)
	}
	return executions
}

func TestEachContractFailureIsConfirmedOrRightlyRefuted(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	models, confirmedCount, refutedCount := persistence.GetModelNames(), 0, 0
	for seed := range 2 * *caseCount {
		random, model := rand.New(rand.NewPCG(seed, 44)), models[seed/2%uint64(len(models))*(seed%2)]
		generated := generateWorkload(random, 3, 3)
		var literals []string
		for position, index := range random.Perm(len(generated.facts))[:min(2+random.IntN(4), len(generated.facts))] {
			literals = append(literals, strings.Repeat("not ", position%2)+generated.facts[index])
		}
		source := generated.script + fmt.Sprintf(
			"def check(io):\n  if %s: fail('forbidden')\n",
			strings.Join(literals, " and "),
		)
		selected := recordScript(
			t,
			source,
			workload.Options{NewSelector: newSelector, ExecutionLimit: 1, MetadataModel: model, StorageModel: model},
		)
		switch messages := selected[len(selected)-1].Execution.Errors; {
		case len(messages) > 0:
			t.Errorf("seed %d on %s: the selection has the errors %q for\n%s", seed, model, messages, source)
		case len(selected) > 1:
			if confirmedCount++; !hasFailure(t, selected[1:2]) {
				t.Errorf("seed %d on %s: a retained execution does not fail in\n%s", seed, model, source)
			}
		case countCoverage(selected[0], "refuted_failures") > 0 && !hasFailure(t, selected):
			if refutedCount++; hasFailure(t, recordPlacements(t, random, selected[0])) {
				t.Errorf("seed %d on %s: real servers have a refuted failure of\n%s", seed, model, source)
			}
		}
	}
	if t.Logf("%d workloads needed a derived execution, and %d a refutation", confirmedCount, refutedCount); confirmedCount == 0 {
		t.Error("expected a derived execution")
	}
}

func TestTwoMetadataServersCannotReorderThreeDirectories(t *testing.T) {
	t.Parallel()
	const source = `
def setup(io):
    for path in ["/a", "/b", "/c"]:
        io.mkdir(path)
def run(io, rank):
    for path in ["/a/lost", "/b/kept", "/b/lost", "/c/kept"]:
        io.create(path)
def check(io):
    if io.exists("/b/kept") and io.exists("/c/kept") and not io.exists("/a/lost") and %s:
        fail("reordered")
`
	for condition, expected := range map[string]bool{"True": true, `not io.exists("/b/lost")`: false} {
		executions := recordScript(
			t,
			fmt.Sprintf(source, condition),
			workload.Options{NewSelector: newSelector, ExecutionLimit: 1},
		)
		requireNoScheduleErrors(t, executions)
		if fails := hasFailure(t, executions); fails != expected ||
			!fails && countCoverage(executions[0], "refuted_failures") == 0 {
			t.Errorf(
				"with %s, an execution fails: %v, expected %v; the coverage is %+v",
				condition,
				fails,
				expected,
				executions[0].Execution.Coverage,
			)
		}
	}
}

func TestSizeThatEitherOfTwoWritesRaisesRefutesALoss(t *testing.T) {
	t.Parallel()
	const source = `
ranks = 3
def setup(io):
    io.mkdir("/a")
    io.mkdir("/b")
    io.write(io.create("/a/s"), 0, "0")
    io.create("/b/t")
def run(io, rank):
    if rank == 0:
        file_b_y = io.create("/b/y")
        io.attempt(io.write, file_b_y, 0, "B")
        io.attempt(io.fsync, file_b_y)
        io.mark("mG")
    if rank == 1:
        io.attempt(io.rename, "/b/x", "/b/y")
        for _ in range(3):
            if io.exists("/b/y"):
                break
        io.attempt(io.unlink, "/b/y")
        io.attempt(io.unlink, "/b/y")
    if rank == 2:
        file_b_x = io.create("/b/x")
        io.attempt(io.write, file_b_x, 0, "K")
        io.attempt(io.fsync, file_b_x)
def check(io):
    if io.exists("/b/x") and io.read_file("/b/x") == b"B" and io.reached("mG"):
        fail("forbidden outcome")
`
	executions := recordScript(t, source, workload.Options{NewSelector: newSelector, ExecutionLimit: 1})
	if requireNoScheduleErrors(t, executions); countCoverage(executions[0], "refuted_failures") == 0 {
		t.Errorf("the coverage is %+v, expected a refuted failure", executions[0].Execution.Coverage)
	}
}

func TestCauseOfAnExtendingWriteCoversTheTailOfALaterOverwrite(t *testing.T) {
	t.Parallel()
	const source = `
ranks = 2
def setup(io):
    io.write(io.create("/f"), 0, "0 header")
def run(io, rank):
    file = io.open("/f")
    if rank == 1:
        io.write(file, 8, "record")
    io.barrier()
    if rank == 0:
        io.write(file, 0, "1")
def check(io):
    if io.holds("/f", 0, "1"):
        io.expect("/f", 8, "record")
`
	executions := recordScript(t, source, workload.Options{NewSelector: newSelector, ExecutionLimit: 1})
	requireNoScheduleErrors(t, executions)
	if !hasFailure(t, executions) {
		t.Error("no execution fails, expected the loss of the record at offset 8")
	}
}
