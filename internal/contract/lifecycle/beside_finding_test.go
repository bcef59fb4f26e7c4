package lifecycle

import (
	"fmt"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestScriptRestartThatFailsBesideALowerFindingHasAVerdict(t *testing.T) {
	graph, program := recordScript(t, fmt.Sprintf(moveSource, 1, 0, 10)+"\ndef restart(io):\n    fail(\"no restart\")\n")
	result := testutil.RequireValue(NewRunner(graph, program).Search(protocol.LifecycleRequest{FailedLayer: task.Filesystem}, Features{}))(t)
	var violation error
	if len(result.Limits) > 0 {
		violation = fmt.Errorf("the limits are %v, expected none", result.Limits)
	}
	testutil.ExpectKnownBug(t, "a script's restart that fails beside a finding of a lower layer is unexplorable", violation)
}

func TestScenarioThatFailsBesideAFindingHasAVerdict(t *testing.T) {
	newScenario := func(name, damage string) task.Scenario {
		run := func(task.Restart) (*trace.Trace, error) { return nil, &task.Failure{Damage: damage} }
		return task.Scenario{Name: name, Layer: task.Filesystem, Run: run}
	}
	failed := protocol.LifecycleRequest{FailedLayer: task.Filesystem, Findings: []report.Finding{{ID: "first", Layer: string(task.Filesystem)}}}
	for _, test := range []struct {
		request                      protocol.LifecycleRequest
		secondDamage                 string
		findingCount, extensionCount int
	}{{failed, "unusable", 0, 2}, {secondDamage: "unusable", findingCount: 1}, {secondDamage: "unreadable", findingCount: 1, extensionCount: 1}} {
		graph, program := recordScript(t, fmt.Sprintf(moveSource, 1, 0, 10))
		program.Scenarios = []task.Scenario{newScenario("first", "unusable"), newScenario("second", test.secondDamage)}
		result := testutil.RequireValue(NewRunner(graph, program).Search(test.request, Features{}))(t)
		if len(result.Findings) != test.findingCount || len(result.Damage) != test.extensionCount || len(result.Limits) > 0 {
			t.Fatalf("%+v: got %d findings, the extensions %+v and the limits %v", test, len(result.Findings), result.Damage, result.Limits)
		}
		for _, added := range result.Damage {
			if id := append(result.Findings, failed.Findings...)[0].ID; added.ID != id || !slices.Contains(added.Assumptions, assumption.None) {
				t.Errorf("the extension is %+v, expected one that keeps the finding %s from being accepted", added, id)
			}
		}
	}
}
