package target

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// racingScript has a lost update, a missing sync and an error, each only in some classes.
const racingScript = `
ranks = 3
def setup(io):
    io.create("/token")
def run(io, rank):
    if io.exists("/token"):
        io.mark("elected%d" % rank)
        io.write(io.create("/leader%d" % rank), 0, "ready")
        io.unlink("/token")
    elif rank == 2 and io.exists("/leader1"):
        io.mark("followed")
def check(io):
    if io.reached("elected0") and io.reached("elected2"):
        fail("two leaders")
    if io.reached("followed"):
        io.expect("/leader1", 0, "ready")
`

func newStripefsService() *service {
	return &service{definition: Definition{
		BuildProgram: oracle.BuildIndexedProgram, BuildClientPhases: oracle.BuildClientPhases,
		GetGuarantees: stripefs.DeclareGuarantees, FileAccess: &FileAccess{OpenFileSystem: oracle.OpenFileSystem},
		RecordWorkload: workload.Options{}.RecordSource,
	}}
}

func newRacingRequest(t *testing.T) protocol.SelectionRequest {
	t.Helper()
	return protocol.SelectionRequest{RecordRequest: protocol.RecordRequest{
		Workload:   trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(racingScript)}, ExecutionLimit: 1},
		Servers:    testutil.RequireValue(workload.Options{}.GetServers())(t),
		OutputPath: filepath.Join(t.TempDir(), "a.trace"),
	}}
}

// runRounds returns the last result of the units that continueWork divides request into, and the number of their parts.
func runRounds(
	t *testing.T, request protocol.SelectionRequest, continueWork func(protocol.SelectionRequest) (protocol.SelectionResult, error),
) (result protocol.SelectionResult, partCount int) {
	t.Helper()
	for result = testutil.RequireValue(continueWork(request))(t); len(result.Parts) > 0; result = testutil.RequireValue(continueWork(request))(t) {
		request.Progress, request.Outcomes, partCount = result.Progress, nil, partCount+len(result.Parts)
		child := request
		for _, child.Part = range result.Parts {
			request.Outcomes = append(request.Outcomes, testutil.RequireValue(continueWork(child))(t).Outcomes)
		}
	}
	return result, partCount
}

// selectInUnits returns the trace file that the units of a selection write, and the number of their parts.
func selectInUnits(t *testing.T, unitWork explore.Work) (content []byte, partCount int) {
	t.Helper()
	s, request := newStripefsService(), newRacingRequest(t)
	result, partCount := runRounds(t, request, func(request protocol.SelectionRequest) (protocol.SelectionResult, error) {
		return s.continueSelection(request, unitWork)
	})
	if result.EndIndex < 3 || result.FirstExecution.HasSelectionLimit() {
		t.Fatalf("the result is %+v, expected a complete search with at least 3 executions", result)
	}
	return testutil.RequireValue(os.ReadFile(request.OutputPath))(t), partCount
}

func TestSelectionDoesNotDependOnItsDivision(t *testing.T) {
	expected, _ := selectInUnits(t, 0)
	for _, unitWork := range []explore.Work{1, 5_000_000} {
		if actual, partCount := selectInUnits(t, unitWork); partCount == 0 || !bytes.Equal(actual, expected) {
			t.Errorf("unitWork %d gives %d parts and a trace of %d bytes, expected some and the %d bytes of one unit",
				unitWork, partCount, len(actual), len(expected))
		}
	}
}
