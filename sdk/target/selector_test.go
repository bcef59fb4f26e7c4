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

// selectInUnits returns the trace file that the units of a selection write, and the number of their parts.
func selectInUnits(t *testing.T, unitWork explore.Work) (content []byte, partCount int) {
	t.Helper()
	s := &service{definition: Definition{
		BuildProgram: oracle.BuildIndexedProgram, BuildClientPhases: oracle.BuildClientPhases,
		GetGuarantees: stripefs.DeclareGuarantees, FileAccess: &FileAccess{OpenFileSystem: oracle.OpenFileSystem},
		RecordWorkload: workload.Options{}.RecordSource,
	}}
	request := protocol.SelectionRequest{RecordRequest: protocol.RecordRequest{
		Workload: trace.Workload{
			Main:           "a.star",
			Files:          map[string][]byte{"a.star": []byte(racingScript)},
			ExecutionLimit: 1,
		},
		Servers:    testutil.RequireValue(workload.Options{}.GetServers())(t),
		OutputPath: filepath.Join(t.TempDir(), "a.trace"),
	}}
	for {
		result := testutil.RequireValue(s.continueSelection(request, unitWork))(t)
		if result.EndIndex > 0 {
			if result.EndIndex < 3 || result.FirstExecution.HasSelectionLimit() {
				t.Fatalf("the result is %+v, expected a complete search with at least 3 executions", result)
			}
			return testutil.RequireValue(os.ReadFile(request.OutputPath))(t), partCount
		}
		request.Progress, request.Outcomes, partCount = result.Progress, nil, partCount+len(result.Parts)
		child := request
		for _, child.Part = range result.Parts {
			request.Outcomes = append(request.Outcomes, testutil.RequireValue(s.continueSelection(child, unitWork))(t).Outcomes)
		}
	}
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
