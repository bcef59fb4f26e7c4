package audit

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/graphtest"
	"lakemoor.example/crashcut/test/testutil"
)

func countStates(graph *persistence.Graph, pairs Pairs) int {
	states := map[string]bool{}
	for pair := range pairs {
		state := graph.NewPersistSet()
		state.Intersect(pair)
		states[fmt.Sprint(state)] = true
	}
	return len(states)
}

func TestSelectionsArePairsAndCoverFewStates(t *testing.T) {
	graphtest.RunOnVectors(t, 300, func(t *testing.T, _ int, graph *persistence.Graph, pairs []persistence.Set) {
		selector, stateCount, last := NewSelector(graph), countStates(graph, slices.Values(pairs)), pairs[len(pairs)/2].FindLast()
		prediction := Prediction{func(pair persistence.Set) bool { return pair.Contains(max(0, last)) }, pairs[len(pairs)/2:]}
		for pair := range interleavePairs(selector.SelectPairs(stateCount-1, prediction), selector.SelectWholeImages(16)) {
			if !slices.ContainsFunc(pairs, func(other persistence.Set) bool { return slices.Equal(pair, other) }) {
				t.Fatalf("the selected set %b is not down-closed", pair)
			}
		}
		if count := countStates(graph, selector.SelectPairs(stateCount, prediction)); count != stateCount {
			t.Errorf("SelectPairs covers %d states, expected all %d", count, stateCount)
		}
		if counts := selector.CountCategories(guard.Exported{}, 1<<30); !slices.Equal(counts, []int64{int64(stateCount)}) {
			t.Errorf("CountCategories returns %v, expected %d", counts, stateCount)
		}
	})
}

func TestSmallSiteBesideBulkDataIsEnumerated(t *testing.T) {
	recorded := tracetest.NewSingleServer("ext4-ordered", []trace.Event{
		{Op: trace.Create, Path: "/a"}, {Op: trace.Write, Path: "/a", Data: bytes.Repeat([]byte("o"), 505*trace.PageSize)},
	}, []trace.Event{
		{Op: trace.Write, Path: "/a", Data: bytes.Repeat([]byte("n"), 500*trace.PageSize)},
		{Op: trace.Write, Path: "/a", Offset: 500 * trace.PageSize, Data: bytes.Repeat([]byte("n"), 5*trace.PageSize)},
	})
	recorded.Calls, recorded.Events[0].Call, recorded.Events[1].Call = []trace.Call{{Site: 0}, {Site: 1}}, 0, 1
	graph := testutil.RequireValue(persistence.Build(recorded))(t)
	selector := NewSelector(graph)
	if focuses := selector.ListFocuses(graph.NewSet()); len(focuses) != 0 {
		t.Errorf("%d focuses without inputs, expected none", len(focuses))
	}
	focuses := selector.ListFocuses(graph.NewPersistSet())
	if len(focuses) != 2 || focuses[1].HasAtMostStates(EnumerationLimit) {
		t.Fatalf("%d focuses, expected one for the small write and one for both", len(focuses))
	}
	if count := countStates(graph, focuses[0].SelectPairs(100, Prediction{})); count != 32 {
		t.Errorf("the first focus has %d states, expected the 32 of five sectors", count)
	}
}
