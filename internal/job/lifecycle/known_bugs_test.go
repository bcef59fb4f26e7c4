package lifecycle

import (
	"errors"
	"fmt"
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

func TestRestartThatCopiesSeveralOfManyLossesDoesNotPass(t *testing.T) {
	graph, program := recordScript(t, readScript(t, "copied_flags"))
	program.Scenarios = program.Scenarios[len(program.Scenarios)-1:]
	testutil.ExpectKnownBug(t, "above 1,000 crashes, second crashes of restart follow representatives only", rejectPass(runSearch(t, graph, program)))
}

func TestScenarioThatDependsOnFileContentDoesNotPass(t *testing.T) {
	graph, program := recordScript(t, strings.Replace(readScript(t, "middle_step"), "1100", "20", 1))
	program.Scenarios = []task.Scenario{{Name: "use", Layer: task.Filesystem, Run: func(restart task.Restart) (*trace.Trace, error) {
		if holdsText(restart.Disks, "/state", "0010") {
			return nil, errors.New("refused")
		}
		return &trace.Trace{}, nil
	}}}
	testutil.ExpectKnownBug(t, "the built-in scenarios follow representatives only", rejectPass(runSearch(t, graph, program)))
}

func TestRecoverThatDependsOnSeveralOfManyReadsDoesNotPass(t *testing.T) {
	graph, program := recordScript(t, strings.Replace(readScript(t, "copied_flags"), "COUNT = 11", "COUNT = 20", 1))
	program.Scenarios, program.Recover = nil, func(disks []disk.Disk) error {
		isRefused := true
		for index, flag := range "01001011010010110100" {
			isRefused = holdsText(disks, fmt.Sprint("/flag", index), strings.Repeat(string(flag), 8192)) && isRefused
		}
		if isRefused {
			return errors.New("refused")
		}
		return stripefs.Recover(disks)
	}
	testutil.ExpectKnownBug(t, "Recover runs on only 512 combinations of its own reads", rejectPass(runSearch(t, graph, program)))
}
