package lifecycle

import (
	"errors"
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

// refusingDisk cannot trim a file with the content "0010".
type refusingDisk struct{ disk.Disk }

func (d refusingDisk) Trim(path string, size int64) error {
	content := make([]byte, 4)
	if _, _ = d.ReadAt(path, content, 0); string(content) == "0010" {
		return errors.New("refused")
	}
	return d.Disk.Trim(path, size)
}

func TestWrappedDiskThatDependsOnFileContentDoesNotPass(t *testing.T) {
	graph, program := recordScript(t, strings.Replace(readScript(t, "middle_step"), "1100", "20", 1))
	program.Scenarios, program.Recover = nil, func(disks []disk.Disk) error {
		var wrapped []disk.Disk
		for _, local := range disks {
			wrapped = append(wrapped, refusingDisk{local})
		}
		return stripefs.Recover(wrapped)
	}
	testutil.ExpectKnownBug(t, "what Recover changes inside its phases runs on representatives only", rejectPass(runSearch(t, graph, program)))
}
