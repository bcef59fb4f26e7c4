package lifecycle

import (
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestCopiedSyncLeavesConcurrentCallsUnforced(t *testing.T) {
	sync := newEvent(trace.Syncfs, "")
	sync.ConcurrentCount = 2
	first := buildTestGraph(t, "unordered", nil, []trace.Event{
		newEvent(trace.Create, "/earlier"), newEvent(trace.Create, "/concurrent"), newEvent(trace.Send, ""), sync,
	})
	copied := &trace.Trace{Servers: first.Trace.Servers, Processes: []string{"server", operatorName}}
	(&composer{trace: copied, operator: 1, siteIndexes: map[trace.Site]int32{}}).copyServerEvents(first, buildFinalCrashes(first)[0], 0)
	second := testutil.RequireValue(persistence.Build(copied))(t)
	for event, expected := range []int32{2, trace.None} {
		if node, _ := second.GetPersistNodes(int32(event)); second.GetForcingEvent(node) != expected {
			t.Errorf("event %d forces %s, expected %d", second.GetForcingEvent(node), copied.Events[event].Path, expected)
		}
	}
}
