package explore_test

import (
	"errors"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/task"
)

// Recovery removes /a, so both images become equal, but it also tells the oracle that /a existed.
func TestEqualRecoveredImagesShareAnOracleRunOnlyIfRecoveryLeftNothingElse(t *testing.T) {
	graph, err := persistence.Build(tracetest.NewSingleServer(trace.DefaultModel, nil, []trace.Event{{Op: trace.Create, Path: "/a"}}))
	if err != nil {
		t.Fatal(err)
	}
	withoutFile, withFile := graph.NewSet(), graph.NewSet()
	withFile.Add(graph.GetEventNode(0) + 1)
	errNoted := errors.New("/a existed")
	for name, note := range map[string]func(task.Context) error{
		"nothing": func(task.Context) error { return nil },
		"set":     func(c task.Context) error { c.Insert("set", "a"); return nil },
		"maximum": func(c task.Context) error { c.RaiseMaximum("maximum", "a", 1); return nil },
		"spawn":   func(c task.Context) error { c.Spawn("oracle", "spawned"); return nil },
		"failure": func(task.Context) error { return errNoted },
	} {
		runCount := 0
		recovery := task.Phase{Name: "recovery", Layer: task.Filesystem, Keys: []string{""}, Run: func(c task.Context, _ string) error {
			if c.GetDisk(0).Unlink("/a") != nil {
				return nil //nolint:nilerr // The image has no /a.
			}
			return note(c)
		}}
		oracle := task.Phase{Name: "oracle", Layer: task.Filesystem, Keys: []string{""}, Run: func(c task.Context, key string) error {
			if runCount++; key != "" || c.Contains("set", "a") || c.GetMaximum("maximum", "a") > 0 {
				return errNoted
			}
			return nil
		}}
		judge := explore.NewImageJudge(graph, task.Program{Recovery: []task.Phase{recovery}, Oracle: []task.Phase{oracle}})
		for index, state := range []persistence.Set{withoutFile, withFile, withoutFile, withFile} {
			outcome, err := judge.JudgeImage(state)
			if expectsFailure := index%2 == 1 && name != "nothing"; err != nil || (len(outcome) > 0) != expectsFailure {
				t.Errorf("%s: image %d has the outcome %v and the error %v", name, index, outcome, err)
			}
		}
		if name == "nothing" && runCount != 3 { // Two further runs test the first image for determinism.
			t.Errorf("the oracle ran %d times, expected 3", runCount)
		}
	}
}
