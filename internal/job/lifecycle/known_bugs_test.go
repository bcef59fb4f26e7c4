package lifecycle

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

func rejectPass(result protocol.LifecycleResult) error {
	if len(result.Findings)+len(result.Limits) == 0 {
		return errors.New("the search has no finding and no limit")
	}
	return nil
}

func TestRestartWhoseDataDependsOnSeveralLossesDoesNotPass(t *testing.T) {
	source := strings.NewReplacer(`if complete == ["b", "e"]:`, "if False:", `"check"`, `"merge" if complete == ["b", "e"] else "check"`).
		Replace(readScript(t, "shared_helper"))
	graph, program := recordScript(t, source)
	program.Scenarios = program.Scenarios[len(program.Scenarios)-1:]
	testutil.ExpectKnownBug(t, "above 1,000 crashes, second crashes of restart follow representatives only", rejectPass(runSearch(t, graph, program)))
}

func TestRecoverThatDependsOnFileContentDoesNotPass(t *testing.T) {
	graph, program := recordScript(t, strings.Replace(readScript(t, "middle_step"), "1100", "20", 1))
	program.Scenarios, program.Recover = nil, func(disks []disk.Disk) error {
		client := stripefs.NewLocalClient(task.Restart{Disks: disks})
		entry, _ := client.LookupPath("/state")
		if data, _ := client.ReadAll(entry, 0, -1); string(data) == "0010" {
			return errors.New("refused")
		}
		return stripefs.Recover(disks)
	}
	testutil.ExpectKnownBug(t, "the class engine runs Recover outside its phases on representatives only", rejectPass(runSearch(t, graph, program)))
}

func TestScenariosContinueAfterAFindingOfTheirLayer(t *testing.T) {
	graph, program := recordScript(t, fmt.Sprintf(moveSource, 1, 0, 10))
	program.Scenarios[0].Run = func(task.Restart) (*trace.Trace, error) { return nil, errors.New("unusable") }
	result := testutil.RequireValue(NewRunner(graph, program).Search(protocol.LifecycleRequest{FailedLayer: task.Filesystem}, Features{}))(t)
	testutil.ExpectKnownBug(t, "an accepted finding ends the restart scenarios of its layer", rejectPass(result))
}

func TestScenariosUseAFileWithALargeHole(t *testing.T) {
	graph, program := recordScript(t, "def run(io, rank):\n    io.truncate(io.create('/sparse'), 257 << 20)\n")
	runner, crash := NewRunner(graph, program), buildFinalCrashes(graph)[0]
	index := slices.IndexFunc(program.Scenarios, func(scenario task.Scenario) bool { return scenario.Name == "overwrite" })
	second, result := runner.recordRestart(crash, runner.builder.Build(crash).GetDisks(), runner.selectRanks(&program.Scenarios[index], nil))
	if second == nil {
		t.Fatalf("the scenario has the result %+v", result)
	}
	var violation error
	if !slices.ContainsFunc(second.recorded.Calls, func(call trace.Call) bool { return call.Name == "open" && call.Path == "/sparse" }) {
		violation = errors.New("the scenario does not open the file")
	}
	testutil.ExpectKnownBug(t, "restart scenarios use no file with over 256 MiB of holes", violation)
}
