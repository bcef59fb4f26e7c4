package explore_test

import (
	"errors"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestWorkLimitEndsANestedLoopAndKeepsEarlierFailures(t *testing.T) {
	empty := &trace.Trace{Servers: []trace.Server{{Name: "s", Model: "unordered", SectorSize: 4096}}, Processes: []string{"s"}}
	indexCount := 0
	runTask := func(context task.Context, key string) error {
		if key == "a" {
			return &task.Failure{Damage: "early"}
		}
		context.ForEach(100, func(context task.Context, _ int) error {
			indexCount++
			task.ChargeWork(context, millisecond)
			return nil
		})
		return nil
	}
	program := task.Program{Oracle: []task.Phase{{Name: "check", Keys: []string{"a", "b"}, Run: runTask}}}
	table := guard.NewTable(testutil.RequireValue(persistence.Build(empty))(t))
	result, err := explore.FindClasses(table, program, explore.Options{WorkLimit: 10 * millisecond})
	if !errors.Is(err, explore.ErrWorkLimit) || indexCount > 25 || len(result.Leaves) != 1 || result.Leaves[0].Failure.Damage != "early" {
		t.Errorf("%d indexes have run, with the leaves %+v and the error %v; expected about 10, one failure and the limit",
			indexCount, result.Leaves, err)
	}
}
