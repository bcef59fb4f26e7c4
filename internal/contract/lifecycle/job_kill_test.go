package lifecycle

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/test/testutil"
)

// comparedOutcomeLimit is the number of outcomes of one script for which the kills are evaluated.
const comparedOutcomeLimit = 6

// drawObservingScript is drawOutcomeScript with a restart that first stores what it has read, and sometimes calls syncfs.
func drawObservingScript(random *rand.Rand) string {
	const marker = "    io.fsync_dir(\"/\")\n"
	source := strings.Replace(drawOutcomeScript(random), marker, "", 1)
	source = strings.Replace(source, `io.create("/restarted")`, `io.create("/d3/seen%d" % hash(str(describe_path(io, ""))))`, 1)
	source = strings.Replace(source, `io.exists("/restarted")`, `any([name.startswith("seen") for name in io.list_dir("/d3")])`, 1)
	if random.IntN(4) == 0 {
		source = strings.Replace(source, "\ndef describe_path", "    io.syncfs()\ndef describe_path", 1)
	}
	if random.IntN(4) == 0 {
		source = strings.Replace(source, "    io.barrier()\n", "    io.syncfs()\n", 1)
	}
	return source
}

// listRealKillOutcomes is listRealOutcomes for the kills of the job alone after each call.
func listRealKillOutcomes(t *testing.T, g *persistence.Graph, program task.Program) (outcomes map[string]bool) {
	runner, pairCount := NewRunner(g, program), 0
	index := slices.IndexFunc(program.Scenarios, func(scenario task.Scenario) bool { return scenario.FollowsJobKill })
	outcomes = map[string]bool{}
	for _, end := range listKillEvents(g.Trace) {
		kill := buildCrash(g, []persistence.Node{g.GetEventNode(end)}, nil)
		second, result := runner.recordRestart(kill, runner.builder.Build(kill).GetDisks(), runner.selectRanks(&program.Scenarios[index], nil))
		if second == nil || second.buildGraph() != nil {
			t.Fatalf("restart has the result %+v, expected a trace", result)
		}
		crashes, builder := listDistinctCrashes(second.graph), image.NewBuilder(second.graph)
		pairCount += len(crashes)
		if crashes == nil || pairCount > *pairLimit {
			return nil
		}
		for _, crash := range crashes {
			failures, _ := task.RunProgram(second.program, builder.Build(crash).GetDisks(), nil)
			for _, failure := range failures {
				outcomes[failure.Message] = true
			}
		}
	}
	return outcomes
}

// hasRace reports whether both ranks of a result of drawOutcomeScript change something between two barriers.
func hasRace(source string) bool {
	return slices.ContainsFunc(strings.Split(source, "io.barrier()"), func(phase string) bool {
		return strings.Contains(phase, "rank == 0") && strings.Contains(phase, "rank == 1")
	})
}

// Each real outcome that no ordinary pair has becomes the only failure of a check, which the evaluation of kills must find.
func TestJobKillsIncludeEveryRealOutcome(t *testing.T) {
	t.Parallel()
	var comparedCount atomic.Uint64
	t.Cleanup(func() {
		t.Logf("compared %d outcomes that need a kill of the job alone", comparedCount.Load())
		if count := comparedCount.Load(); count < *outcomeScriptCount {
			t.Errorf("got %d such outcomes, expected at least 1 per script", count)
		}
	})
	for seed := *firstOutcomeSeed; seed < *firstOutcomeSeed+*outcomeScriptCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for random := rand.New(rand.NewPCG(seed, 4)); ; {
				source := drawObservingScript(random)
				if hasRace(source) {
					continue
				}
				g, program, options := recordWithModels(t, source, seed)
				outcomes := listRealKillOutcomes(t, g, program)
				if len(outcomes) == 0 {
					continue
				}
				ordinary := testutil.RequireValue(secondcrash.EvaluateContract(g.Trace, nil, buildContractPhases, guard.Exported{}, nil, explore.Options{}))(t)
				remaining := listMissedOutcomes(t, source, outcomes, ordinary)
				random.Shuffle(len(remaining), func(a, b int) { remaining[a], remaining[b] = remaining[b], remaining[a] })
				for _, outcome := range remaining[:min(len(remaining), comparedOutcomeLimit)] {
					_, description, _ := strings.Cut(outcome, "fail: ")
					narrowed := strings.Replace(source, "    fail(description)", fmt.Sprintf("    if str(description) == %q: fail()", description), 1)
					g, _, _ := recordWithModels(t, narrowed, seed)
					kills := testutil.RequireValue(secondcrash.EvaluateJobKills(g.Trace, nil, buildContractPhases, guard.Exported{}, nil, explore.Options{}))(t)
					if !slices.ContainsFunc(kills.Leaves, func(leaf explore.Leaf) bool { return leaf.Failure != nil }) {
						t.Errorf("with %+v, the kills lack %s for:\n%s", options, outcome, source)
					}
					comparedCount.Add(1)
				}
				return
			}
		})
	}
}

// convertedLogSource takes the first statement of restart.
const convertedLogSource = `def setup(io):
    io.mkdir("/layers")
    io.write(io.create("/log"), 0, "records")
def run(io, rank):
    file = io.create("/layers/0")
    io.write(file, 0, "records")
    io.fsync(file)
    io.fsync_dir("/layers")
    io.unlink("/log")
def restart(io):
    %s
    if io.exists("/log") and io.holds("/layers/0", 0, "records"):
        io.unlink("/log")
def check(io):
    if not io.exists("/log"):
        io.expect("/layers/0", 0, "records")
`

func TestRestartAfterJobKillMustSyncWhatItReliesOn(t *testing.T) {
	t.Parallel()
	const syncFile, syncDirectory = `io.attempt(lambda: io.fsync(io.open("/layers/0")))`, `io.fsync_dir("/layers")`
	for statement, expectedCount := range map[string]int{"pass": 1, syncDirectory: 1, syncFile + "; " + syncDirectory: 0, "io.syncfs()": 0} {
		g, program := recordScript(t, fmt.Sprintf(convertedLogSource, statement))
		program.Scenarios = slices.DeleteFunc(program.Scenarios, func(s task.Scenario) bool { return !s.IsScriptRestart && !s.FollowsJobKill })
		runner := NewRunner(g, program)
		runner.BuildClientPhases = oracle.BuildClientPhases
		result := testutil.RequireValue(runner.Search(protocol.LifecycleRequest{}, Features{}))(t)
		if len(result.Findings) != expectedCount || len(result.Limits) > 0 {
			t.Errorf("%s: got %d findings and the limits %v, expected %d findings", statement, len(result.Findings), result.Limits, expectedCount)
		}
		for _, found := range result.Findings {
			request := protocol.ReplayRequest{Set: testutil.RequireValue(g.DecodeCrash(*found.Crash))(t), Restart: found.Crash.Restart}
			if replayed := testutil.RequireValue(runner.Replay(request))(t); !found.FollowsJobKill() || len(replayed.Failures) == 0 {
				t.Errorf("%s: the witness of %q has the result %+v, expected a failure after a kill", statement, found.Title, replayed)
			}
		}
	}
}
