package lifecycle

import (
	"fmt"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/testutil"
)

func TestUndecidedRequiredMemberIsALimit(t *testing.T) {
	const source = `INITIAL = ["0", "0", "0"]
def run(io, rank):
    for data in ["1", "2", "3"]:
        store_file(io, "/a", data, False)
        store_file(io, "/b", data, False)
def restart(io):
    if load_file(io, "/a") != load_file(io, "/b"):
        remove_file(io, "/c")
def check(io):
    if not io.exists("/a"):
        fail("/a is missing")
`
	defer func() { memberSolverBudget = pointSolverBudget }()
	for _, memberSolverBudget = range []int{pointSolverBudget, 0} {
		graph, program := recordScript(t, scriptPrelude+source)
		program.Scenarios = program.Scenarios[len(program.Scenarios)-1:]
		result := testutil.RequireValue(NewRunner(graph, program).Search(protocol.LifecycleRequest{}, Features{}))(t)
		hasLimit := slices.ContainsFunc(result.Limits, func(limit task.LimitError) bool { return limit.Reason == solverBudgetReason })
		if hasLimit != (memberSolverBudget == 0) || len(result.Findings) > 0 {
			t.Errorf("budget %d: %d findings and the limits %v", memberSolverBudget, len(result.Findings), result.Limits)
		}
	}
}

// requireFinding fails unless the required members of source show a finding.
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

func TestSkippedSyncBeforeAnotherSyncHasAClass(t *testing.T) {
	requireFinding(t, fmt.Sprintf(redoSource, 1, 30, `step == "14"`))
}

func TestScannedEndsHaveTheFirstAndLastCallThatLeadToAClass(t *testing.T) {
	graph, program := recordScript(t, scriptPrelude+fmt.Sprintf(redoSource, 5, 6, `rank == 2 and step in ("2", "5")`))
	s := &search{Runner: NewRunner(graph, program), table: guard.NewTable(graph)}
	selector := newMemberSelector(s.table, s.newClassSearch(&program.Scenarios[len(program.Scenarios)-1], 0).findClasses(false))
	for index, class := range selector.classes {
		for _, family := range selector.families {
			hasNoMember := func(end persistence.Node) bool {
				cut, conjuncts := crashPoint{end: end + 1}.buildCube(graph), []guard.Guard{class.guard}
				for _, node := range cut.In {
					conjuncts = append(conjuncts, s.table.NewLiteral(node))
				}
				for _, node := range cut.Out {
					conjuncts = append(conjuncts, s.table.NewLiteral(node).Not())
				}
				return s.table.NewSolver().Solve(s.table.And(conjuncts...), classSolverBudget, nil) == guard.Unsatisfiable
			}
			expected := slices.DeleteFunc(slices.Clone(family.ends), hasNoMember)
			actual := slices.DeleteFunc(selector.listScannedEnds(class, family), hasNoMember)
			if len(expected) > 0 && (len(actual) == 0 || actual[0] != expected[0] || actual[len(actual)-1] != expected[len(expected)-1]) {
				t.Fatalf("class %d has members at the scanned ends %v, expected the first and last of %v", index, actual, expected)
			}
		}
	}
}
