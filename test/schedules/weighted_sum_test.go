package schedules

import (
	"errors"
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// rotationSource takes the numbers of ranks and steps, the body of the loop over the files, and the failing condition.
const rotationSource = `ranks, STEPS = %d, %d
def get_size(rank, step): return 1000 * (rank + 1) + 7 * rank * rank + step
def get_total(steps):
    total = 0
    for size in [get_size(rank, step) for rank in range(ranks) for step in steps]:
        total += size
    return total
QUOTA, FINAL = get_total(range(STEPS - 3, STEPS)), get_total(range(STEPS - 2, STEPS))
def setup(io): io.mkdir("/out")
def run(io, rank):
    for step in range(STEPS):
        file = io.create("/out/%%d-%%d" %% (step, rank), stripe_count = 1)
        io.write(file, 0, "d" * get_size(rank, step))
        io.fsync(file)
        if step >= 2:
            io.unlink("/out/%%d-%%d" %% (step - 2, rank))
            io.fsync_dir("/out")
    io.barrier()
    io.mark("done")
def check(io):
    total, other = 0, 0
    for name in io.list_dir("/out"):
        size = io.size("/out/" + name)
        %s
    if %s:
        fail("selected: %%s" %% total)
`

const sumWorkLimit = 4 * explore.DefaultWorkBudget

// exploreContractGraph evaluates the client phases of source on the graph of its first class.
func exploreContractGraph(t *testing.T, source string) (work explore.Work, hasFailure, hasLimit bool) {
	t.Helper()
	first := recordScript(t, source, workload.Options{ExecutionLimit: 1})[0]
	class := listClasses(t, first, schedule.NewSearch(0))[0]
	class.Trace.System.Guarantees = first.System.Guarantees
	g := testutil.RequireValue(graph.Build(class.Trace, class.Edges))(t)
	phases, _ := oracle.BuildClientPhases(trace.Indexed{Trace: g.Trace, Order: g.Order}, g.OpenFileSystem())
	result := testutil.RequireValue(explore.FindClasses(g.Table, task.Program{Oracle: phases}, explore.Options{RunBudget: 512}))(t)
	for _, leaf := range result.Leaves {
		if g.Table.NewSolver().Solve(leaf.Guard, 1<<20, nil) != guard.Unsatisfiable {
			hasFailure, hasLimit = hasFailure || leaf.Failure != nil, hasLimit || leaf.Failure == nil
		}
	}
	return result.Work, hasFailure, hasLimit
}

func TestSumOfUnequalSizesOfIndependentRanksNeedsLittleWork(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		body, condition   string
		isFailureExpected bool
	}{
		{"total += size", "total > QUOTA", false},
		{"total += size", "total >= QUOTA", true},
		{"total = size + total", `io.reached("done") and total != FINAL`, false},
		{"total += size\n        if total > QUOTA: fail()", "False", false},
		{"other += size", "QUOTA - other < 0", false},
		{"other -= size", "-QUOTA > other", false},
		{"other -= size", "QUOTA + other <= 0", true},
	} {
		work, hasFailure, hasLimit := exploreContractGraph(t, fmt.Sprintf(rotationSource, 12, 6, test.body, test.condition))
		if hasFailure != test.isFailureExpected || hasLimit || work > sumWorkLimit {
			t.Errorf("%+v: some crash fails: %t, or is undecided: %t, after the work %d of at most %d", test, hasFailure, hasLimit, work, sumWorkLimit)
		}
	}
}

func TestRestartThatWritesASumOfSizesStaysLazy(t *testing.T) {
	t.Parallel()
	work, hasFailure, hasLimit := exploreContractGraph(t, fmt.Sprintf(rotationSource, 12, 3, "pass", "False")+`
def restart(io):
    total = 0
    for name in io.list_dir("/out"):
        total += io.size("/out/" + name)
    io.write(io.create("/usage"), 0, str(total))
`)
	if hasFailure || work > 10*sumWorkLimit {
		t.Errorf("some crash fails: %t, after the work %d of at most %d", hasFailure, work, 10*sumWorkLimit)
	}
	var violation error
	if hasLimit {
		violation = errors.New("some crashes are undecided")
	}
	testutil.ExpectKnownBug(t, "a restart that writes a sum of unequal sizes is UNKNOWN", violation)
}
