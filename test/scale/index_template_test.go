package scale

import (
	"slices"
	"strconv"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// buildTwoPageGraph overwrites two pages. A range sync forces the first before a reply, and a later sync the second.
func buildTwoPageGraph(t *testing.T) *persistence.Graph {
	t.Helper()
	newWrite := func(content string) trace.Event {
		return trace.Event{Op: trace.Write, Path: "/a", Data: slices.Repeat([]byte(content), 2*trace.PageSize)}
	}
	recorded := tracetest.NewSingleServer("ext4-ordered", []trace.Event{{Op: trace.Create, Path: "/a"}, newWrite("o")},
		[]trace.Event{
			newWrite("n"),
			{Op: trace.Fdatasync, Path: "/a", Length: trace.PageSize},
			{Op: trace.Send},
			{Op: trace.Receive, Process: 1},
			{Op: trace.Fdatasync, Path: "/a"},
		})
	recorded.Servers[0].SectorSize, recorded.Processes = sectorSize, append(recorded.Processes, "client")
	return testutil.RequireValue(persistence.Build(recorded))(t)
}

func TestIndexOverTheRunBudgetIsNoTemplate(t *testing.T) {
	t.Parallel()
	const indexCount = 4
	graph := buildTwoPageGraph(t)
	program := task.Program{Oracle: []task.Phase{{Name: "read", Keys: []string{""}, Run: func(context task.Context, _ string) error {
		context.ForEach(indexCount, func(context task.Context, index int) error {
			_, err := context.EvaluateElement(getWholeSector(index))
			for event := range int32(len(graph.Trace.Events)) {
				context.HasExecutedAny(event)
			}
			return err
		})
		return nil
	}}}}
	countLeaves := func(disablesTemplates bool) int {
		options := explore.Options{RunBudget: 4, DisablesTemplates: disablesTemplates}
		return len(testutil.RequireValue(explore.FindClasses(guard.NewTable(graph), program, options))(t).Leaves)
	}
	if actual, expected := countLeaves(false), countLeaves(true); actual != expected || expected < indexCount {
		t.Errorf("%d leaves are unexplored with templates and %d without, expected equal counts of at least %d", actual, expected, indexCount)
	}
}

func TestIndexesFailWhereOnlyTheirTemplateWouldPass(t *testing.T) {
	t.Parallel()
	const pageSectorCount, write, reply, fileSync = trace.PageSize / sectorSize, 0, 3, 4
	graph := buildTwoPageGraph(t)
	for name, c := range map[string]struct {
		// durableAfter has, for each page, the event after which the check requires the new content.
		durableAfter  [2]int32
		expectedCount int
	}{
		"different forcing events": {[2]int32{reply, reply}, pageSectorCount},
		"different tested events":  {[2]int32{fileSync, write}, pageSectorCount - 1},
		"failing first index":      {[2]int32{write, write}, 2 * pageSectorCount},
	} {
		checkSector := func(context task.Context, index int) error {
			event := c.durableAfter[index/pageSectorCount]
			if index == pageSectorCount {
				event = c.durableAfter[0]
			}
			content, err := context.EvaluateElement(getWholeSector(index))
			if content[0] == 'o' && context.HasExecutedAny(event) {
				return &task.Failure{Damage: strconv.Itoa(index)}
			}
			return err
		}
		program := task.Program{Oracle: []task.Phase{{Name: "read", Keys: []string{""}, Run: func(context task.Context, _ string) error {
			context.ForEach(2*pageSectorCount, checkSector)
			return nil
		}}}}
		explored := exploreProgram(t, graph, program, 1, func(failure task.Failure) string { return failure.Damage })
		if len(explored.classes) != c.expectedCount {
			t.Errorf("%s: %d sectors fail, expected %d", name, len(explored.classes), c.expectedCount)
		}
	}
}
