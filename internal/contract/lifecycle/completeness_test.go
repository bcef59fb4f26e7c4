package lifecycle

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// moveSource takes the number of ranks, the number of checkpoint steps, and the size of the file that it then moves.
const moveSource = `ranks = %d
def setup(io):
    io.mkdir("/scratch")
    io.mkdir("/archive")
def run(io, rank):
    for step in range(%d):
        io.checkpoint("/checkpoints", step, io.pattern("%%d/%%d" %% (step, rank), 100000), keep = 2)
    if rank == 0:
        file = io.create("/scratch/summary")
        io.write(file, 0, io.pattern("summary", %d))
        io.fsync(file)
        io.fsync_dir("/scratch")
        io.rename("/scratch/summary", "/archive/summary")
`

func runSearch(t *testing.T, graph *persistence.Graph, program task.Program) protocol.LifecycleResult {
	t.Helper()
	return testutil.RequireValue(NewRunner(graph, program).Search(protocol.LifecycleRequest{}, Features{}))(t)
}

func newPhases(name string, run func(task.Context, string) error) []task.Phase {
	return []task.Phase{{Name: name, Keys: []string{""}, Run: run}}
}

func TestLastOfManyScenariosRuns(t *testing.T) {
	graph, program := recordScript(t, fmt.Sprintf(moveSource, 1, 0, 8_000_000))
	scenario := task.Scenario{Name: "use", Layer: task.Filesystem, Run: func(task.Restart) (*trace.Trace, error) {
		return &trace.Trace{Events: make([]trace.Event, 10_000)}, nil
	}}
	program.Scenarios = slices.Repeat([]task.Scenario{scenario}, 10)
	for index := range program.Scenarios {
		program.Scenarios[index].Name += fmt.Sprint(index)
	}
	program.Scenarios[9].Run = func(task.Restart) (*trace.Trace, error) { return nil, errors.New("unusable") }
	if result := runSearch(t, graph, program); len(result.Findings) != 1 {
		t.Errorf("got %d findings, expected that of the last scenario", len(result.Findings))
	}
}

func TestLimitAfterASecondCrashIsUnexplorable(t *testing.T) {
	graph, program := recordScript(t, fmt.Sprintf(moveSource, 1, 0, 10))
	program.Scenarios = program.Scenarios[:1]
	program.Scenarios[0].BuildOracle = func(*trace.Trace, task.Restart) ([]task.Phase, error) {
		run := func(task.Context, string) error { return &task.LimitError{Reason: "endless loop"} }
		return []task.Phase{{Name: "loop", Keys: []string{""}, Run: run}}, nil
	}
	if limits := runSearch(t, graph, program).Limits; len(limits) != 1 || limits[0].Reason != "after a second crash, endless loop" {
		t.Errorf("the limits are %v, expected that of the second crash", limits)
	}
}

func TestRecoverRunsAfterSecondCrashes(t *testing.T) {
	for _, lockErr := range []error{errors.New("locked"), &task.LimitError{Reason: "endless wait"}} {
		graph, program := recordScript(t, fmt.Sprintf(moveSource, 1, 0, 10))
		program.Scenarios = program.Scenarios[:1]
		createLock := func(context task.Context, _ string) error {
			if context.GetDisk(0).Create("/lock") != nil {
				return lockErr
			}
			return nil
		}
		removeLock := func(context task.Context, _ string) error { return context.GetDisk(0).Unlink("/lock") }
		program.Recovery = slices.Concat(newPhases("lock", createLock), program.Recovery, newPhases("unlock", removeLock))
		_, isLimit := errors.AsType[*task.LimitError](lockErr)
		if result := runSearch(t, graph, program); (len(result.Limits) > 0) != isLimit || (len(result.Findings) > 0) == isLimit {
			t.Errorf("%v: got %d findings and the limits %v", lockErr, len(result.Findings), result.Limits)
		}
	}
}

func TestExplicitEngineRunsRecover(t *testing.T) {
	graph, program := recordScript(t, fmt.Sprintf(moveSource, 1, 0, 10))
	program.Recovery = append(newPhases("refuse", func(context task.Context, _ string) error {
		for server := range stripefs.MetadataServerCount {
			if names, _ := context.GetDisk(server).List("/intents"); len(names) > 0 {
				return errors.New("a move is in progress")
			}
		}
		return nil
	}), program.Recovery...)
	judge, verdictCounts := explore.NewImageJudge(graph, program), map[bool]int{}
	for state := range graph.EnumerateStates() {
		verdictCounts[slices.ContainsFunc(testutil.RequireValue(judge.JudgeImage(state))(t), func(rejection explore.Rejection) bool {
			return len(rejection.Executed)+len(rejection.NotExecuted) == 0
		})]++
	}
	if len(verdictCounts) != 2 {
		t.Errorf("the verdicts are %v, expected states that fail at all cuts and others", verdictCounts)
	}
}

func TestScenariosUseALargeFile(t *testing.T) {
	graph, program := recordScript(t, fmt.Sprintf(moveSource, 1, 0, 34_000_000))
	runner, crash := NewRunner(graph, program), buildFinalCrashes(graph)[0]
	index := slices.IndexFunc(program.Scenarios, func(scenario task.Scenario) bool { return scenario.Name == "overwrite" })
	second, result := runner.recordRestart(crash, runner.builder.Build(crash).GetDisks(), runner.selectRanks(&program.Scenarios[index], nil))
	opensFile := func(call trace.Call) bool { return call.Name == "open" && call.Path == "/archive/summary" }
	if second == nil || !slices.ContainsFunc(second.recorded.Calls, opensFile) {
		t.Errorf("the scenario does not open the file; its result is %+v", result)
	}
}

func TestStartupScenariosFollowAWorkloadWithCalls(t *testing.T) {
	graph, program := recordScript(t, "def setup(io):\n    io.create('/a')\ndef run(io, rank):\n    io.mkdir('/b')\n")
	result := runSearch(t, graph, program)
	if len(result.Findings)+len(result.Limits) > 0 || len(result.Coverage) != 2 || !slices.Contains(result.Coverage[0].Items, "kill") {
		t.Errorf("the result is %+v, expected a pass of the scenario kill", result)
	}
}

func readScript(t *testing.T, name string) string {
	return string(testutil.RequireValue(os.ReadFile("testdata/" + name + ".star"))(t))
}

func TestSecondCrashOfRestartIsFoundAmongManyCrashes(t *testing.T) {
	if testing.Short() {
		t.Skip("each script has hundreds of restarts")
	}
	log := readScript(t, "preallocated_log")
	for name, source := range map[string]string{
		"middle step": readScript(t, "middle_step"), "dependent check": readScript(t, "dependent_check"),
		"shared helper": readScript(t, "shared_helper"), "independent ranks": log,
		"lost write": strings.NewReplacer("ranks = 2", "ranks = 1", "8192", "12288").Replace(log),
	} {
		t.Run(name, func(t *testing.T) {
			graph, program := recordScript(t, source)
			program.Scenarios = program.Scenarios[len(program.Scenarios)-1:]
			if result := runSearch(t, graph, program); len(result.Findings) == 0 || len(result.Limits) > 0 {
				t.Errorf("got %d findings and the limits %v, expected a finding and no limit", len(result.Findings), result.Limits)
			}
		})
	}
}

func TestScenariosStayWithinTheLimitsOfPathsAndSteps(t *testing.T) {
	for _, name := range []string{"long_path", "largest_step"} {
		graph, program := recordScript(t, readScript(t, name))
		if result := runSearch(t, graph, program); len(result.Findings)+len(result.Limits) > 0 {
			t.Errorf("%s has %d findings and the limits %v, expected none", name, len(result.Findings), result.Limits)
		}
	}
}

func holdsText(disks stripefs.Disks, path, text string) bool {
	client := stripefs.NewLocalClient(disks)
	entry, _ := client.LookupPath(path)
	data, _ := client.ReadAll(entry, 0, -1)
	return string(data) == text
}

func TestRecoverThatDependsOnFileContentDoesNotPass(t *testing.T) {
	const source = `def setup(io):
    io.write(io.create("/state", stripe_count = 1), 0, "0")
def run(io, rank):
    state, log = io.open("/state"), io.create("/log")
    for step in range(1, 10):
        io.write(state, 0, str(step))
        io.fsync(state)
        io.write(log, step, "x")
        io.fsync(log)
`
	for expected, text := range []string{"none", "6"} {
		graph, program := recordScript(t, source)
		program.Recovery = append(program.Recovery, newPhases("refuse", func(context task.Context, _ string) error {
			if holdsText(context, "/state", text) {
				return errors.New("refused")
			}
			return nil
		})...)
		classes := testutil.RequireValue(explore.FindClasses(guard.NewTable(graph), program, explore.Options{}))(t)
		if len(classes.Leaves) != expected {
			t.Errorf("with the text %q, got %d failing classes, expected %d", text, len(classes.Leaves), expected)
		}
	}
}

func TestRestartWhoseDataDependsOnSeveralLossesDoesNotPass(t *testing.T) {
	if testing.Short() {
		t.Skip("each script has over a hundred restarts")
	}
	script := readScript(t, "copied_flags")
	for name, source := range map[string]string{
		"few calls":  strings.Replace(script, "COUNT = 11", "COUNT = 6", 1),
		"few values": strings.Replace(script, "store_index(io, flags)", `store_index(io, FATAL if flags == FATAL else "check")`, 1),
	} {
		graph, program := recordScript(t, source)
		program.Scenarios = program.Scenarios[len(program.Scenarios)-1:]
		if result := runSearch(t, graph, program); len(result.Findings) == 0 {
			t.Errorf("%s: got no finding and the limits %v, expected a finding", name, result.Limits)
		}
	}
}

func TestSecondCrashesCoverAllRanksFilesAndSectors(t *testing.T) {
	const rankCount = 8
	graph, program := recordScript(t, strings.Replace(fmt.Sprintf(moveSource, rankCount, 1, 10), "100000", "400000", 1))
	runner, crash := NewRunner(graph, program), buildFinalCrashes(graph)[0]
	recordScenario := func(name string) *secondTrace {
		index := slices.IndexFunc(program.Scenarios, func(scenario task.Scenario) bool { return scenario.Name == name })
		second, _ := runner.recordRestart(crash, runner.builder.Build(crash).GetDisks(), runner.selectRanks(&program.Scenarios[index], nil))
		return second
	}
	if !slices.ContainsFunc(recordScenario("save-again").recorded.Calls, func(call trace.Call) bool { return call.Rank == rankCount-1 }) {
		t.Error("the last rank does not restart")
	}
	// The damaged sector is the 17th of a middle rank's file.
	writes := slices.DeleteFunc(slices.Clone(graph.Trace.Events), func(event trace.Event) bool {
		return event.Op != trace.Write || graph.Trace.Calls[event.Call].Rank != 3 ||
			!bytes.HasPrefix(event.Data, graph.Trace.Calls[event.Call].Data[16*4096:][:4096])
	})
	second := recordScenario("recover-again")
	second.recovered = runner.builder.Build(crash)
	local := second.recovered.GetDisks()[writes[0].Process]
	if err := errors.Join(local.WriteAt(writes[0].Path, []byte("damage"), writes[0].Offset), second.buildGraph()); err != nil {
		t.Fatal(err)
	}
	if category, err := second.findFailure(); category.Finding == nil {
		t.Errorf("the result is %+v with the error %v, expected a finding", category, err)
	}
}
