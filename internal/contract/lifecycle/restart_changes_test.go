package lifecycle

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/test/testutil"
)

// hiddenMethodSource takes the body of restart.
const hiddenMethodSource = `get_method, GETTERS, NAME = getattr, {"get": getattr}, "cre" + "ate"
def setup(io):
    io.write(io.create("/state"), 0, "old")
def run(io, rank):
    io.create("/unused")
def restart(io):
    %s
def check(io):
    io.expect("/state", 0, "old")
`

func TestPairsAreSkippedOnlyIfRestartChangesNothing(t *testing.T) {
	t.Parallel()
	// The lazy evaluator leaves an open of the root to the stock interpreter.
	const abandonment = `io.attempt(io.open, "/"); `
	for body, expected := range map[string]string{
		`data = io.read_file("/state"); get_method(io, "wri" + "te")(get_method(io, NAME)("/state"), 0, data)`:                         "failure",
		`io.exists("/state") and io.size("/state") and GETTERS["get"](io, "wri" + "te")(GETTERS["get"](io, NAME)("/state"), 0, "old")`: "failure",
		`io.read(io.open("/state"), 0, 3)`:                                            "pass",
		abandonment + `file = io.open("/state"); io.read(file, 0, 3); io.fsync(file)`: "pass",
		abandonment + `get_method(io, NAME)("/other")`:                                "limit",
	} {
		graph, program := recordScript(t, fmt.Sprintf(hiddenMethodSource, body))
		evaluation := testutil.RequireValue(secondcrash.EvaluateExecution(graph, program, guard.Exported{}, explore.Options{}))(t)
		actual := "pass"
		if candidates, limits := evaluation.ListCandidates(); len(limits) > 0 {
			actual = "limit"
		} else if len(candidates) > 0 {
			actual = "failure"
		}
		if actual != expected {
			t.Errorf("%s gives a %s, expected a %s", body, actual, expected)
		}
	}
}

func TestFailureIsConfirmedAfterAFirstCrashWithAChunk(t *testing.T) {
	t.Parallel()
	graph, program := recordScript(t, `def setup(io):
    io.create("/record")
def run(io, rank):
    io.create("/unused")
    io.write(io.open("/record"), 0, "12345")
    io.write(io.create("/other"), 0, "x")
def restart(io):
    if io.read_file("/record") == b"\x00" * 5:
        io.write(io.open("/record"), 0, "replacement")
def check(io):
    if io.holds("/record", 0, "r") and io.size("/record") == 11:
        io.expect("/record", 0, "replacement")
`)
	if findings, _, err := NewRunner(graph, program).SearchSecondCrashes(nil, 0); len(findings) == 0 || err != nil {
		t.Errorf("got no finding and the error %v", err)
	}
}
