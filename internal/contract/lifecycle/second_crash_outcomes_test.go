package lifecycle

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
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
	pairLimit          = flag.Int("pair-limit", 1000, "number of pairs of images above which a script is generated again")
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
	for index := range 1 + random.IntN(3) {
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

// listIdleNodes returns the unsynced micro-operations of the servers on which no client call changes anything.
func listIdleNodes(g *persistence.Graph) (nodes []persistence.Node) {
	isUsed := map[int32]bool{}
	for node := range g.NewPersistSet().GetNodes() {
		if g.Trace.Events[g.GetEvent(node)].Call != trace.None {
			isUsed[g.GetProcess(node)] = true
		} else if g.GetForcingEvent(node) == trace.None {
			nodes = append(nodes, node)
		}
	}
	return slices.DeleteFunc(nodes, func(node persistence.Node) bool { return isUsed[g.GetProcess(node)] })
}

// listDistinctCrashes returns one crash per image of g, or nil if g has too many states to enumerate. The start-up of
// ten idle servers alone has 3^10 states, so the results of listIdleNodes are all lost or all kept.
func listDistinctCrashes(g *persistence.Graph) (crashes []persistence.Set) {
	builder, isSeen, remainingCount := image.NewBuilder(g), map[digest.Hash]bool{}, 4**pairLimit
	class, state, idleNodes := g.NewClass(), g.NewSet(), listIdleNodes(g)
	for _, node := range idleNodes {
		class.Exclude(node)
	}
	addCrash := func(keptNodes []persistence.Node) {
		crash := slices.Clone(state)
		for _, node := range keptNodes {
			crash.Add(node)
		}
		g.CloseDownward(crash)
		if hash := builder.Hash(crash); !isSeen[hash] {
			isSeen[hash], crashes = true, append(crashes, crash)
		}
	}
	var enumerateStates func(nodes []persistence.Node)
	enumerateStates = func(nodes []persistence.Node) {
		switch {
		case remainingCount < 0:
		case len(nodes) == 0:
			remainingCount--
			addCrash(nil)
			addCrash(idleNodes)
		case class.GetValue(nodes[0]) == persistence.Out:
			enumerateStates(nodes[1:])
		default:
			state.Add(nodes[0])
			enumerateStates(nodes[1:])
			state.Remove(nodes[0])
			mark := class.GetMark()
			class.Exclude(nodes[0])
			enumerateStates(nodes[1:])
			class.Undo(mark)
		}
	}
	if enumerateStates(slices.Collect(g.NewPersistSet().GetNodes())); remainingCount < 0 {
		return nil
	}
	return crashes
}

// listRealOutcomes performs every pair of crashes on whole images, with the real servers and the stock interpreter.
// It returns nil if pairCount would exceed *pairLimit.
func listRealOutcomes(t *testing.T, g *persistence.Graph, program task.Program) (outcomes map[string]bool, pairCount int) {
	runner, secondCrashes := NewRunner(g, program), map[*secondTrace][]persistence.Set{}
	for _, crash := range listDistinctCrashes(g) {
		scenario := runner.selectRanks(runner.findScriptRestart(), nil)
		second, result := runner.recordRestart(crash, runner.builder.Build(crash).GetDisks(), scenario)
		if second == nil || second.buildGraph() != nil {
			t.Fatalf("restart has the result %+v, expected a trace", result)
		}
		secondCrashes[second] = listDistinctCrashes(second.graph)
		if pairCount += len(secondCrashes[second]); secondCrashes[second] == nil || pairCount > *pairLimit {
			return nil, 0
		}
	}
	outcomes = map[string]bool{}
	for second, crashes := range secondCrashes {
		builder := image.NewBuilder(second.graph)
		for _, crash := range crashes {
			failures, _ := task.RunProgram(second.program, builder.Build(crash).GetDisks(), nil)
			for _, failure := range failures {
				outcomes[failure.Message] = true
			}
		}
	}
	return outcomes, pairCount
}

// recordWithModels records source on the models that seed selects.
func recordWithModels(t *testing.T, source string, seed uint64) (*persistence.Graph, task.Program, workload.Options) {
	models := persistence.GetModelNames()
	count := uint64(len(models))
	options := workload.Options{MetadataModel: models[seed%count], StorageModel: models[(seed+seed/count)%count], SectorSize: 512}
	files := trace.Workload{Main: "test.star", Files: map[string][]byte{"test.star": []byte(source)}}
	loaded := testutil.RequireValue(workload.LoadScript(t.Context(), files))(t)
	recorded := testutil.RequireValue(workload.Record(t.Context(), loaded, options))(t)
	if seed%5 > 0 { // The bare contract must include the outcomes too.
		recorded.System.Guarantees = stripefs.DeclareGuarantees(recorded.Servers)
	}
	return testutil.RequireValue(persistence.Build(recorded))(t), testutil.RequireValue(oracle.BuildProgram(recorded, ""))(t), options
}

// compareOutcomes requires that both symbolic evaluations of source have each real outcome. pairCount is 0 if the
// pairs are too many. seed selects the models.
func compareOutcomes(t *testing.T, source string, seed uint64) (outcomeCount, pairCount int) {
	g, program, options := recordWithModels(t, source, seed)
	expected, pairCount := listRealOutcomes(t, g, program)
	if pairCount == 0 {
		return 0, 0
	}
	for name, evaluation := range map[string]*secondcrash.Evaluation{
		"execution":      testutil.RequireValue(secondcrash.EvaluateExecution(g, program, guard.Exported{}, explore.Options{}))(t),
		"contract graph": testutil.RequireValue(secondcrash.EvaluateContract(g.Trace, nil, buildContractPhases, guard.Exported{}, nil, explore.Options{}))(t),
	} {
		if missed := listMissedOutcomes(t, source, expected, evaluation); len(missed) > 0 {
			t.Errorf("with %+v, the %s lacks %s for:\n%s", options, name, missed[0], source)
		}
	}
	return len(expected), pairCount
}

func TestSecondCrashesIncludeEveryRealOutcome(t *testing.T) {
	t.Parallel()
	var totalOutcomeCount, totalPairCount, generatedCount atomic.Int64
	t.Cleanup(func() {
		t.Logf("generated %d scripts; the enumerated ones have %d pairs and %d outcomes",
			generatedCount.Load(), totalPairCount.Load(), totalOutcomeCount.Load())
		if count := totalOutcomeCount.Load(); count < 4*int64(*outcomeScriptCount) {
			t.Errorf("got %d real outcomes, expected at least 4 per script", count)
		}
	})
	for seed := *firstOutcomeSeed; seed < *firstOutcomeSeed+*outcomeScriptCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, outcomeCount, pairCount := rand.New(rand.NewPCG(seed, 3)), 0, 0
			for ; pairCount == 0; generatedCount.Add(1) {
				outcomeCount, pairCount = compareOutcomes(t, drawOutcomeScript(random), seed)
			}
			totalOutcomeCount.Add(int64(outcomeCount))
			totalPairCount.Add(int64(pairCount))
		})
	}
}

func TestDeferredCasesHaveTheFailureAtEachPosition(t *testing.T) {
	t.Parallel()
	for position := range 10 {
		g, _ := recordScript(t, fmt.Sprintf(scannedLogSource, position%2, position))
		pending, evaluationCount, failingCount := []*secondcrash.CaseSet{nil}, 0, 0
		for ; len(pending) > 0; pending, evaluationCount = pending[1:], evaluationCount+1 {
			options := explore.Options{Ranks: []int{position % 2}, WorkBudget: 1}
			evaluation := testutil.RequireValue(secondcrash.EvaluateContract(g.Trace, nil, buildContractPhases, guard.Exported{}, pending[0], options))(t)
			for _, deferred := range evaluation.DeferredCases {
				pending = append(pending, &deferred)
			}
			failingCount += min(1, len(evaluation.Leaves))
		}
		if evaluationCount < 9 || (failingCount > 0) != (position <= 8) {
			t.Errorf("position %d of 8: %d of %d evaluations fail", position, failingCount, evaluationCount)
		}
	}
}

func buildContractPhases(contract *graph.Graph) []task.Phase {
	phases, _ := oracle.BuildClientPhases(trace.Indexed{Trace: contract.Trace, Order: contract.Order}, contract.OpenFileSystem())
	return phases
}
