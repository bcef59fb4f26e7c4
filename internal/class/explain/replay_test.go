package explain

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/testutil"
)

// The check fails if sector 0 is lost and sector 7 persists. The exploration gave up on every pair.
func TestFailingSampleInAnUnexploredClassGetsItsTrueCause(t *testing.T) {
	write := trace.Event{Op: trace.Write, Path: "/f", Data: make([]byte, 8*trace.PageSize)}
	setup := []trace.Event{{Op: trace.Create, Path: "/f"}, write}
	graph := testutil.RequireValue(persistence.Build(tracetest.NewSingleServer(trace.DefaultModel, setup, []trace.Event{write})))(t)
	const firstSector, lastSector = 1, 8
	failure := task.Failure{Layer: task.Application, Damage: "torn"}
	replay := func(pair persistence.Set) ([]task.Failure, error) {
		if !pair.Contains(firstSector) && pair.Contains(lastSector) {
			return []task.Failure{failure}, nil
		}
		return nil, nil
	}
	buildPair := func(nodes ...persistence.Node) persistence.Set {
		pair := graph.NewSet()
		for _, node := range nodes {
			pair.Add(node)
		}
		return pair
	}
	samples := []FailingSample{{buildPair(0, 3, 5, lastSector), failure}, {buildPair(0, 2, lastSector), failure}}
	result := explore.Result{Leaves: []explore.Leaf{{Guard: guard.True, Limit: &task.LimitError{Reason: "budget"}}}}
	explanation := testutil.RequireValue(BuildExplanation(guard.NewTable(graph), result, samples, replay))(t)
	if len(explanation.Categories) != 2 || explanation.Categories[0].Finding == nil {
		t.Fatalf("the categories are %+v, expected one finding and the limit", explanation.Categories)
	}
	if witness := explanation.Categories[0].Witness; !slices.Equal(witness, buildPair(0, 2, 3, 4, 5, 6, 7, lastSector)) {
		t.Errorf("the witness is %v, expected only the first sector to be lost", graph.EncodeCrash(witness))
	}
}
