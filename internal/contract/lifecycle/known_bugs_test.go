package lifecycle

import (
	"errors"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

func TestRestartThatCopiesSeveralOfManyLossesDoesNotPass(t *testing.T) {
	graph, program := recordScript(t, readScript(t, "copied_flags"))
	program.Scenarios = program.Scenarios[len(program.Scenarios)-1:]
	if result := runSearch(t, graph, program); len(result.Findings) == 0 {
		t.Errorf("got no finding and the limits %v, expected a finding", result.Limits)
	}
}

// The failure needs the copy to survive without the write of /busy before it.
func TestPowerLossAfterCopyOfSeveralLossesDoesNotPass(t *testing.T) {
	graph, program := recordScript(t, strings.NewReplacer(
		"def setup(io):", "def setup(io):\n    io.write(io.create('/busy'), 0, '0')",
		"FATAL):", "FATAL) and io.holds('/busy', 0, '0'):",
		`flags = b""`, `flags = b""; io.write(io.open("/busy"), 0, "1")`,
	).Replace(readScript(t, "copied_flags")))
	program.Scenarios = program.Scenarios[len(program.Scenarios)-1:]
	if result := runSearch(t, graph, program); len(result.Findings) == 0 {
		t.Errorf("got no finding and the limits %v, expected a finding", result.Limits)
	}
}

func TestScenarioThatDependsOnFileContentDoesNotPass(t *testing.T) {
	graph, program := recordScript(t, strings.Replace(readScript(t, "middle_step"), "1100", "20", 1))
	program.Scenarios = []task.Scenario{{Name: "use", Layer: task.Filesystem, Run: func(restart task.Restart) (*trace.Trace, error) {
		if holdsText(restart, "/state", "0010") {
			return nil, errors.New("refused")
		}
		return &trace.Trace{}, nil
	}}}
	if result := runSearch(t, graph, program); len(result.Findings) != 1 {
		t.Errorf("got %d findings and the limits %v, expected one finding", len(result.Findings), result.Limits)
	}
}
