package lifecycle

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/testutil"
)

// rankSource takes one more statement for restart, and one for the check of a rank.
const rankSource = `ranks = 3
def setup(io):
    io.write(io.create("/shared"), 0, "old")
    for rank in range(ranks):
        io.mkdir("/%%d" %% rank)
        io.create("/%%d/data" %% rank)
def run(io, rank):
    io.write(io.open("/%%d/data" %% rank), 0, "new")
    io.mark("saved/%%d" %% rank)
    if rank == 0:
        io.write(io.open("/shared"), 0, "new")
        io.mark("done")
def restart(io, rank):
    own, other = "/%%d/data" %% rank, "/%%d/data" %% ((rank + 1) %% ranks)
    if io.size(own) == 0:
        io.write(io.open(own), 0, io.read_file("/shared"))
        %s
def check_path(io, path):
    io.expect(path, 0, "new")
def check_rank(io, rank):
    own, other = "/%%d/data" %% rank, "/%%d/data" %% ((rank + 1) %% ranks)
    if io.reached("saved/%%d" %% rank) and io.holds(own, 0, "old"):
        %s
def check(io):
    io.for_each(range(ranks), check_rank)
`

func TestRankGroupsGiveTheWholeVerdictOrAreDependent(t *testing.T) {
	for _, test := range []struct {
		restart, check string
		isIndependent  bool
	}{
		{"pass", `fail("lost")`, true},
		{`io.fsync_dir("/"); io.create("/restarted.%d" % rank)`, `io.reached("done") and io.expect("/shared", 0, "new")`, true},
		{`io.list_dir("/%d" % rank)`, "io.for_each([own], check_path)", true},
		{"io.exists(other)", "pass", false}, {`io.size("/%d/..%s" % (rank, other))`, "pass", false}, {`io.create("/shared")`, "pass", false},
		{`io.truncate(io.open("/shared"), 1)`, "pass", false}, {`io.rename(own, "/moved")`, "pass", false},
		{`io.attempt(io.rename, "/shared", own)`, "pass", false}, {`io.list_dir("/")`, "pass", false}, {`fail("stop")`, "pass", false},
		{`io.attempt(io.unlink, "/")`, "pass", false},
		{"pass", "io.size(other)", false}, {"pass", `io.expect(other, 0, "new")`, false},
		{"pass", `io.holds(other, 0, io.read_file("/shared"))`, false},
		{"pass", `io.reached("saved/0")`, false}, {"pass", "io.for_each([other], check_path)", false},
		{"pass", `io.list_dir("/")`, false}, {"pass", `io.for_each_name("/", check_path)`, false},
	} {
		graph, program := recordScript(t, fmt.Sprintf(rankSource, test.restart, test.check))
		table := guard.NewTable(graph)
		findFailedClass := func(oracle []task.Phase) (failed guard.Guard) {
			failed = guard.False
			explored := task.Program{Recovery: program.Recovery, Oracle: oracle}
			result := testutil.RequireValue(explore.FindClasses(table, explored, explore.Options{}))(t)
			for _, leaf := range result.Leaves {
				failed = table.Or(failed, leaf.Guard)
			}
			return failed
		}
		actual, expected, isIndependent := guard.False, findFailedClass(program.Oracle), true
		for _, ranks := range [][]int{{0, 1}, {2}} {
			group := program.SelectRanks(ranks)
			actual = table.Or(actual, findFailedClass(group.Oracle))
			isIndependent = isIndependent && group.IsIndependent()
		}
		difference := table.Or(table.And(actual, expected.Not()), table.And(actual.Not(), expected))
		if isIndependent != test.isIndependent ||
			isIndependent && (expected == guard.False || table.NewSolver().Solve(difference, classSolverBudget, nil) != guard.Unsatisfiable) {
			t.Errorf("%+v: the groups have isIndependent = %t, or other verdicts than the whole", test, isIndependent)
		}
	}
}

// searchAndReplay returns whether the restart of source has a finding, whose witness must fail.
func searchAndReplay(t *testing.T, source string, expectsRanks bool) bool {
	// An unused file makes each rank large enough for a group of its own.
	padding := "def setup(io):\n    for rank in range(ranks):\n        io.write(io.create('/padding.%d' % rank), 0, 'p' * (1500 * 4096))\n"
	graph, program := recordScript(t, strings.Replace(source, "def setup(io):\n", padding, 1))
	program.Scenarios = program.Scenarios[len(program.Scenarios)-1:]
	runner := NewRunner(graph, program)
	result := testutil.RequireValue(runner.Search(protocol.LifecycleRequest{}, Features{}))(t)
	for _, found := range result.Findings {
		request := protocol.ReplayRequest{Set: testutil.RequireValue(graph.DecodeCrash(*found.Crash))(t), Restart: found.Crash.Restart}
		replayed := testutil.RequireValue(runner.Replay(request))(t)
		if len(replayed.Failures) == 0 || (request.Restart.Ranks != nil) != expectsRanks {
			t.Errorf("the witness with the ranks %v gives %+v for:\n%s", request.Restart.Ranks, replayed, source)
		}
	}
	if len(result.Limits) > 0 {
		t.Errorf("got the limits %v for:\n%s", result.Limits, source)
	}
	return len(result.Findings) > 0
}

// Each of two ranks runs the random script in its own directory, and the check forbids outcomes only for the second.
func TestSearchByRankAgreesWithAllPairsOfCrashes(t *testing.T) {
	addRank := strings.NewReplacer("PATHS", "list_paths(rank)", `"/")`, `"/%d" % rank)`, `io.mark("`, `io.mark(str(rank) + "`).Replace
	helpers, _, _ := strings.Cut(scriptPrelude, "def describe_files")
	for seed := range *scriptCount {
		run, restart := drawScript(rand.New(rand.NewPCG(seed, 1)))
		outcomes := listTwoCrashOutcomes(t, "INITIAL = [\"0\", \"0\", None]\ndef run(io, rank):\n"+run, restart)
		source := helpers + addRank("def run(io, rank):\n"+run+"def restart(io, rank):\n"+restart) + fmt.Sprintf(`ranks = 2
def list_paths(rank):
    return ["/%%d%%s" %% (rank, path) for path in PATHS]
def setup(io):
    for rank in range(ranks):
        io.mkdir("/%%d" %% rank)
        for path in list_paths(rank)[:2]:
            store_file(io, path, "0", False)
def check(io):
    files = repr([load_file(io, path) for path in list_paths(1)])
    if (files, len([step for step in range(%d) if io.reached("1step%%d" %% step)])) in [%s]:
        fail("forbidden files")
`, strings.Count(run, "io.mark"), strings.Join(outcomes, ", "))
		if hasFinding := searchAndReplay(t, source, true); hasFinding != (len(outcomes) > 0) {
			t.Errorf("seed %d: hasFinding = %t for:\n%s", seed, hasFinding, source)
		}
	}
}

func TestSearchRestartsDependentRanksTogether(t *testing.T) {
	source := strings.Replace(fmt.Sprintf(redoSource, 3, 3, "rank == 1"), `fail("a saved`, `io.list_dir("/") and fail("a saved`, 1)
	if !searchAndReplay(t, scriptPrelude+source, false) {
		t.Error("expected a finding")
	}
}

func TestLoopOverRanksIsSearchedByRank(t *testing.T) {
	for condition, expected := range map[string]bool{"False": false, "rank == 1": true} {
		source := strings.Replace(fmt.Sprintf(redoSource, 3, 3, condition), "def restart(", "def restart_rank(", 1) +
			"def restart(io):\n    for rank in range(ranks):\n        restart_rank(io, rank)\n"
		if hasFinding := searchAndReplay(t, scriptPrelude+source, true); hasFinding != expected {
			t.Errorf("the sync is skipped if %s: hasFinding = %t", condition, hasFinding)
		}
	}
}
