package explore_test

import (
	"errors"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/graphtest"
	"lakemoor.example/crashcut/test/testutil"
)

const sectorSize = 4096

// getLetterElement returns the element that reads the first byte of a sector of /f.
func getLetterElement(sectorIndex int) task.Element {
	return task.Element{Key: "letter", Index: int64(sectorIndex), Read: func(context task.Context, index int64) (string, error) {
		letter := make([]byte, 1)
		_, err := context.GetDisk(0).ReadAt("/f", letter, index*sectorSize)
		return string(letter), err
	}}
}

func TestBothContextsApplyTheSameRules(t *testing.T) {
	wrapInQuery := func(key string, call func(task.Context)) func(task.Context) {
		return func(context task.Context) {
			_, _ = context.Evaluate(key, func(context task.Context) (string, error) { call(context); return "", nil })
		}
	}
	insertKey := func(context task.Context) { context.Insert("table", "key") }
	createFile := func(context task.Context) { _ = context.GetDisk(0).Create("/g") }
	spawnTask := func(context task.Context) { context.Spawn("last", "") }
	callForEach := func(context task.Context) { context.ForEach(1, func(task.Context, int) error { return nil }) }
	graph := graphtest.BuildOverwriteGraph(t, 1)
	for index, test := range []struct {
		phase    task.Phase
		call     func(task.Context)
		expected string
	}{
		{task.Phase{}, insertKey, ""},
		{task.Phase{IsIndependent: true}, insertKey, "independent phase wrote"},
		{task.Phase{IsIndependent: true}, spawnTask, "spawned into another phase"},
		{task.Phase{}, createFile, "without AllowsWrites"},
		{task.Phase{AllowsWrites: true}, createFile, ""},
		{task.Phase{AllowsWrites: true}, func(context task.Context) { context.HasExecutedAny(0) }, "called HasExecutedAny"},
		{task.Phase{}, wrapInQuery("", insertKey), "query function wrote"},
		{task.Phase{}, wrapInQuery("key", spawnTask), "query function spawned"},
		{task.Phase{}, wrapInQuery("", callForEach), ""},
		{task.Phase{}, wrapInQuery("key", callForEach), "called ForEach"},
		{task.Phase{}, func(task.Context) { panic("bug") }, "panic: bug"},
		{task.Phase{}, func(context task.Context) {
			for {
				_ = context.GetDisk(0).Syncfs()
			}
		}, "disk calls in one task"},
	} {
		phase := test.phase
		phase.Keys, phase.Run = []string{""}, func(context task.Context, _ string) error { test.call(context); return nil }
		program := task.Program{Oracle: []task.Phase{phase, {Name: "last"}}}
		failures, limits := task.RunProgram(program, image.NewBuilder(graph).Build(graph.NewSet()).GetDisks(), nil)
		result := testutil.RequireValue(explore.FindClasses(guard.NewTable(graph), program, explore.Options{}))(t)
		var byRunner, byClass string
		for _, failure := range failures {
			byRunner += failure.Damage + failure.Message
		}
		for _, limit := range limits {
			byRunner += limit.Reason
		}
		for _, leaf := range result.Leaves {
			if leaf.Failure != nil {
				byClass += leaf.Failure.Damage + leaf.Failure.Message
			} else if strings.HasPrefix(leaf.Limit.Source, "explore/rules_test.go:") {
				byClass += leaf.Limit.Reason
			}
		}
		if byRunner != byClass || !strings.Contains(byRunner, test.expected) || (byRunner == "") != (test.expected == "") {
			t.Errorf("case %d: the runner gave %q and the classes %q, expected %q", index, byRunner, byClass, test.expected)
		}
	}
}

func TestQueriesAfterAWriteStayLinear(t *testing.T) {
	const sectorCount = 40
	graph := graphtest.BuildOverwriteGraph(t, sectorCount)
	for name, write := range map[string]func(task.Context) error{
		"scratch table": func(context task.Context) error { context.Insert("table", "key"); return nil },
		"another file":  func(context task.Context) error { return context.GetDisk(0).Create("/g") },
		"the same file": func(context task.Context) error { return context.GetDisk(0).WriteAt("/f", []byte("n"), 0) },
	} {
		result, err := explore.FindClasses(guard.NewTable(graph), buildRecovery(func(context task.Context) error {
			if err := write(context); err != nil {
				return err
			}
			areEqual, err := context.AreAllEqual("all", sectorCount, func(index int) (task.Element, string) { return getLetterElement(index), "n" })
			if err == nil && !areEqual {
				err = errors.New("torn")
			}
			return err
		}), explore.Options{})
		if err != nil || len(result.Leaves) != 1 || result.Leaves[0].Failure == nil || result.RunCount > 3*sectorCount {
			t.Errorf("after a write to %s: %d runs gave %+v and %v, expected one failing class", name, result.RunCount, result.Leaves, err)
		}
	}
}
