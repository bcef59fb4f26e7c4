package lifecycle

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

var (
	outcomeScriptCount = flag.Uint64("outcome-scripts", 36, "number of random scripts whose outcomes after two crashes are compared")
	firstOutcomeSeed   = flag.Uint64("first-outcome-seed", 0, "seed of the first of them")
	firstCrashCount    = flag.Int("first-crashes", 3, "number of real first crashes per script")
	secondCrashCount   = flag.Int("second-crashes", 100, "number of real second crashes per first crash")
)

// outcomeSource takes the bodies of run and restart. Only the first restart changes files, so check describes what the
// second crash has left. The names of directories start with "d".
const outcomeSource = `ranks = 2
def setup(io):
    for path in ["/d1", "/d2", "/d3"]:
        io.mkdir(path)
    io.write(io.create("/a"), 0, "0" * 700)
    io.write(io.create("/d1/b"), 0, "b")
def run(io, rank):
    file = io.open("/a")
%s
def restart(io):
    if io.exists("/restarted"):
        io.create("/repeated")
        return
    io.create("/restarted")
    io.fsync_dir("/")
    file = io.open("/a")
%s
def describe_path(io, path):
    if path == "" or path.split("/")[-1].startswith("d"):
        return [(name, describe_path(io, path + "/" + name)) for name in io.list_dir(path or "/")]
    return io.read_file(path)
def report_description(io, description):
    fail(description)
def check(io):
    if io.exists("/repeated"):
        io.for_each([describe_path(io, "")], report_description)
`

func drawDataStatement(random *rand.Rand, letter byte) string {
	offset, length := 100*random.IntN(11), 100+100*random.IntN(4)
	return []string{
		fmt.Sprintf("io.write(file, %d, '%c' * %d)", offset, letter, length), fmt.Sprintf("io.write(file, %d, '%c' * 50)", offset, letter),
		fmt.Sprintf("io.write(file, io.size('/a'), '%c' * %d)", letter, length), fmt.Sprintf("io.truncate(file, %d)", offset),
		"io.fsync(file)", "file = io.create('/a')", fmt.Sprintf("io.write(file, %d, io.read(file, 600, 200))", offset),
	}[random.IntN(7)]
}

func drawNameStatement(random *rand.Rand, letter byte) string {
	files, directories := []string{"/d1/b", "/d1/b", "/d1/c", "/d2/b", "/d3/b", "/d4/b"}, []string{"/d1", "/d2", "/d4", "/d2/d5"}
	drawPath := func(paths []string) string { return "'" + paths[random.IntN(len(paths))] + "'" }
	file, otherFile, directory, otherDirectory := drawPath(files), drawPath(files), drawPath(directories), drawPath(directories)
	return "io.attempt(" + []string{
		"io.create, " + file, "io.unlink, " + file, "io.rename, " + file + ", " + otherFile, "io.rename, '/d1/b', " + otherFile,
		"io.mkdir, " + directory, "io.rmdir, " + directory, "io.rename, " + directory + ", " + otherDirectory, "io.fsync_dir, " + directory,
		fmt.Sprintf("lambda: io.write(io.create(%s), 0, '%c')", file, letter), "lambda: io.fsync(io.open(" + file + "))",
	}[random.IntN(10)] + ")"
}

// drawDirectoryStatement reuses three names of one directory.
func drawDirectoryStatement(random *rand.Rand, letter byte) string {
	drawPath := func() string { return "'/d1/" + []string{"b", "c", "c", "e"}[random.IntN(4)] + "'" }
	create, rename := "io.create, "+drawPath(), "io.rename, "+drawPath()+", "+drawPath()
	return "io.attempt(" + []string{
		create, create, rename, rename, rename, "io.unlink, " + drawPath(), "lambda: io.fsync(io.open(" + drawPath() + "))",
		fmt.Sprintf("lambda: io.write(io.open(%s), 1, '%c')", drawPath(), letter),
	}[random.IntN(8)] + ")"
}

// drawSectorStatement changes the end of the file and the hole after it, mostly within one sector.
func drawSectorStatement(random *rand.Rand, letter byte) string {
	offset := []int{0, 600, 650, 700, 710, 750, 800, 1100, 1600}[random.IntN(9)]
	write := fmt.Sprintf("io.write(file, %d, '%c' * %d)", offset, letter, []int{10, 50, 200}[random.IntN(3)])
	truncate := fmt.Sprintf("io.truncate(file, %d)", offset)
	return []string{write, write, write, truncate, truncate, "io.fsync(file)"}[random.IntN(6)]
}

func drawOutcomeScript(random *rand.Rand) string {
	drawStatement, restartLength := drawDataStatement, 2+random.IntN(3)
	switch random.IntN(4) {
	case 0:
		drawStatement, restartLength = drawNameStatement, 5+random.IntN(6)
	case 1:
		drawStatement, restartLength = drawDirectoryStatement, 4+random.IntN(4)
	case 2:
		drawStatement = drawSectorStatement
	}
	var run, restart string
	for index := range random.IntN(3) {
		run += fmt.Sprintf("    if rank == %d:\n        %s\n", random.IntN(2), drawStatement(random, 'A'+byte(index)))
		if random.IntN(2) == 0 {
			run += "    io.barrier()\n"
		}
	}
	for index := range restartLength {
		restart += "    " + drawStatement(random, 'm'+byte(index)) + "\n"
	}
	return fmt.Sprintf(outcomeSource, run, restart)
}

// drawCrashes returns up to count of the first 4,096 crashes of g.
func drawCrashes(random *rand.Rand, g *persistence.Graph, count int) (crashes []persistence.Set) {
	for state := range g.EnumerateStates() {
		crash := slices.Clone(state)
		g.CloseDownward(crash)
		if crashes = append(crashes, crash); len(crashes) == 4096 {
			break
		}
	}
	random.Shuffle(len(crashes), func(a, b int) { crashes[a], crashes[b] = crashes[b], crashes[a] })
	return crashes[:min(count, len(crashes))]
}

// listRealOutcomes performs pairs of crashes on whole images, with the real servers and the stock interpreter.
func listRealOutcomes(t *testing.T, random *rand.Rand, g *persistence.Graph, program task.Program) map[string]bool {
	runner, outcomes := NewRunner(g, program), map[string]bool{}
	for _, crash := range drawCrashes(random, g, *firstCrashCount) {
		second, result := runner.recordRestart(crash, runner.builder.Build(crash).GetDisks(), runner.selectRanks(runner.findScriptRestart(), nil))
		if second == nil || second.buildGraph() != nil {
			t.Fatalf("restart has the result %+v, expected a trace", result)
		}
		builder := image.NewBuilder(second.graph)
		for _, secondCrash := range drawCrashes(random, second.graph, *secondCrashCount) {
			failures, _ := task.RunProgram(second.program, builder.Build(secondCrash).GetDisks(), nil)
			for _, failure := range failures {
				outcomes[failure.Message] = true
			}
		}
	}
	return outcomes
}

func TestSecondCrashesIncludeEveryRealOutcome(t *testing.T) {
	t.Parallel()
	models, realCount, symbolicCount := persistence.GetModelNames(), 0, 0
	for seed := *firstOutcomeSeed; seed < *firstOutcomeSeed+*outcomeScriptCount; seed++ {
		random, model := rand.New(rand.NewPCG(seed, 3)), models[seed%uint64(len(models))]
		source := drawOutcomeScript(random)
		files := trace.Workload{Main: "test.star", Files: map[string][]byte{"test.star": []byte(source)}}
		loaded := testutil.RequireValue(workload.LoadScript(t.Context(), files))(t)
		recorded := testutil.RequireValue(workload.Record(t.Context(), loaded, workload.Options{MetadataModel: model, StorageModel: model, SectorSize: 512}))(t)
		if seed%5 > 0 { // The bare contract must include the outcomes too.
			recorded.System.Guarantees = stripefs.DeclareGuarantees(recorded.Servers)
		}
		g, program := testutil.RequireValue(persistence.Build(recorded))(t), testutil.RequireValue(oracle.BuildProgram(recorded, ""))(t)
		expected := listRealOutcomes(t, random, g, program)
		buildPhases := func(contract *graph.Graph) []task.Phase {
			phases, _ := oracle.BuildClientPhases(trace.Indexed{Trace: contract.Trace, Order: contract.Order}, contract.OpenFileSystem())
			return phases
		}
		newGraph := func() (*graph.Graph, error) { return graph.Build(recorded, nil) }
		for name, evaluation := range map[string]*secondcrash.Evaluation{
			"execution":      testutil.RequireValue(secondcrash.EvaluateExecution(g, program, guard.Exported{}, explore.Options{}))(t),
			"contract graph": testutil.RequireValue(secondcrash.EvaluateContract(recorded, newGraph, buildPhases, guard.Exported{}, explore.Options{}))(t),
		} {
			missed := maps.Clone(expected)
			for _, leaf := range evaluation.Leaves {
				if leaf.Limit != nil {
					t.Fatalf("seed %d: the %s has the limit %v", seed, name, leaf.Limit)
				}
				delete(missed, leaf.Failure.Message)
			}
			if realCount, symbolicCount = realCount+len(expected), symbolicCount+len(evaluation.Leaves); len(missed) > 0 {
				t.Errorf("seed %d, model %s: the %s lacks %s for:\n%s", seed, model, name, slices.Min(slices.Collect(maps.Keys(missed))), source)
			}
		}
	}
	t.Logf("%d real outcomes are among %d symbolic ones", realCount, symbolicCount)
	if realCount < 4*int(*outcomeScriptCount) {
		t.Errorf("got %d real outcomes, expected at least 4 per script", realCount)
	}
}
