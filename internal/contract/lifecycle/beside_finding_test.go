package lifecycle

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestScenarioThatFailsBesideAFindingHasAVerdict(t *testing.T) {
	graph, program := recordScript(t, fmt.Sprintf(moveSource, 1, 0, 10))
	run := func(task.Restart) (*trace.Trace, error) { return nil, &task.Failure{Damage: "unusable"} }
	program.Scenarios = []task.Scenario{{Name: "failing", Layer: task.Filesystem, Run: run}}
	result := testutil.RequireValue(NewRunner(graph, program).Search(protocol.LifecycleRequest{FailedLayer: task.Filesystem}, Features{}))(t)
	var violation error
	if len(result.Limits) > 0 {
		violation = fmt.Errorf("the limits are %v, expected none", result.Limits)
	}
	testutil.ExpectKnownBug(t, "a restart scenario that fails beside another finding is unexplorable", violation)
}
