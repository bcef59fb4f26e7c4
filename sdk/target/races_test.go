package target

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/test/testutil"
)

// overwritingScript passes in the races of the correct file system, and makes other calls in one class.
const overwritingScript = `
ranks = 3
def setup(io):
    io.create("/a")
def run(io, rank):
    file = io.open("/a")
    io.write(file, rank, "x")
    if rank == 0:
        io.truncate(file, 1)
        io.create("/done")
    elif rank == 1 and io.exists("/done"):
        io.mkdir("/late")
`

// buildProgramWithRaceBug has a file system that fails only if a rank is preempted.
func buildProgramWithRaceBug(t trace.Indexed, contract string) (task.Program, error) {
	program, err := oracle.BuildIndexedProgram(t, contract)
	if strings.Contains(t.Execution.Description, "conflicting calls are reordered") {
		program.Oracle = append(program.Oracle, task.Phase{
			Name: "race", Layer: task.Filesystem, Keys: []string{""},
			Run: func(task.Context, string) error { return &task.Failure{Damage: "lost update"} },
		})
	}
	return program, err
}

func TestDividedRacesEqualTheSequentialLoop(t *testing.T) {
	for _, hasBug := range []bool{false, true} {
		s, request := newStripefsService(), newRacingRequest(t)
		request.Workload.Files["a.star"] = []byte(overwritingScript)
		if hasBug {
			s.definition.BuildProgram = buildProgramWithRaceBug
		}
		stage := recorder.Stage{NewSelector: s.definition.NewSelector}
		expected := testutil.RequireValue(s.recordStage(request, stage))(t)
		stage.DefersRaces = true
		deferred := testutil.RequireValue(s.recordStage(request, stage))(t)
		request.Progress = testutil.RequireValue(deferred[0].Execution.GetDeferredWork(trace.DeferredRaces))(t)
		result, partCount := runRounds(t, request, func(request protocol.SelectionRequest) (protocol.SelectionResult, error) {
			return s.continueRaces(request, 1)
		})
		if result.HasFailingRace {
			request.Progress, request.RetainsRaces = nil, true
			result, _ = runRounds(t, request, func(request protocol.SelectionRequest) (protocol.SelectionResult, error) {
				return s.continueSelection(request, 1)
			})
		}
		expectedCoverage := slices.DeleteFunc(slices.Clone(expected[0].Execution.Coverage), func(entry trace.ScheduleCoverage) bool {
			return entry.Kind != trace.RedundantExecutions
		})
		if partCount < 3 || len(expectedCoverage) == 0 || !slices.Equal(result.FirstExecution.Coverage, expectedCoverage) {
			t.Errorf("hasBug %v: %d parts give the coverage %v, expected several and %v", hasBug, partCount, result.FirstExecution.Coverage, expectedCoverage)
		}
		if addedCount := result.EndIndex - result.StartIndex; len(deferred)+addedCount != len(expected) || hasBug != (addedCount > 0) {
			t.Fatalf("hasBug %v: the races add %d executions to %d, expected %d in all", hasBug, addedCount, len(deferred), len(expected))
		}
		if !hasBug {
			continue
		}
		actual := testutil.RequireValue(os.ReadFile(request.OutputPath))(t)
		if err := s.writeTrace(request.OutputPath, expected...); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(actual, testutil.RequireValue(os.ReadFile(request.OutputPath))(t)) {
			t.Error("the trace with the failing race differs from that of the sequential loop")
		}
	}
}

func TestRacesOfOneUnitShareOneInterpretation(t *testing.T) {
	s, request := newStripefsService(), newRacingRequest(t)
	request.Workload.Files["a.star"] = []byte(`
ranks = 7
def run(io, rank):
    for step in range(20000):
        text = str(step)
    file = io.create("/state.%d" % rank)
    io.write(file, 0, text)
    io.fsync(file)
`)
	var deferred []*Trace
	firstCount := testing.AllocsPerRun(1, func() {
		deferred = testutil.RequireValue(s.recordStage(request, recorder.Stage{NewSelector: s.definition.NewSelector, DefersRaces: true}))(t)
	})
	request.Progress = testutil.RequireValue(deferred[0].Execution.GetDeferredWork(trace.DeferredRaces))(t)
	raceCount := testing.AllocsPerRun(1, func() { testutil.RequireValue(s.continueRaces(request, 1<<30))(t) })
	if raceCount > 4*firstCount {
		t.Errorf("the races make %.0f allocations, expected at most 4 times the %.0f of the first executions", raceCount, firstCount)
	}
}

func TestFailingRaceThatDoesNotRecurIsAnError(t *testing.T) {
	s, request := newStripefsService(), newRacingRequest(t)
	request.Workload.Files["a.star"], request.RetainsRaces = []byte(overwritingScript), true
	result, _ := runRounds(t, request, func(request protocol.SelectionRequest) (protocol.SelectionResult, error) {
		return s.continueSelection(request, 1)
	})
	if addedCount := result.EndIndex - result.StartIndex; addedCount != 1 {
		t.Errorf("the loop over passing races adds %d executions, expected the one that holds the error", addedCount)
	}
}
