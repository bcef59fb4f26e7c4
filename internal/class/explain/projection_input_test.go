package explain

import (
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/test/testutil"
)

func TestStartedCallsAreOmittedOnlyIfRedundant(t *testing.T) {
	write := trace.Event{Op: trace.Write, Path: "/f", Data: make([]byte, 2*minimumStartCount*trace.PageSize)}
	recorded := tracetest.NewSingleServer(trace.DefaultModel, []trace.Event{{Op: trace.Create, Path: "/f"}, write}, []trace.Event{write})
	for rank := range int32(minimumStartCount) {
		begin := int32(len(recorded.Events))
		recorded.Processes = append(recorded.Processes, string('a'+rank))
		recorded.Calls = append(recorded.Calls, trace.Call{Name: "read", Rank: rank, Parent: trace.None, Site: trace.None, Begin: begin, End: begin + 1})
		for _, op := range []trace.Op{trace.CallBegin, trace.CallEnd} {
			recorded.Events = append(recorded.Events, trace.Event{Op: op, Process: 1 + rank, Call: rank, Site: trace.None})
		}
	}
	graph := testutil.RequireValue(persistence.Build(recorded))(t)
	table := guard.NewTable(graph)
	redundant, expected, needed := guard.True, guard.True, guard.True
	for rank := range int32(minimumStartCount) {
		started := table.NewLiteral(graph.GetEventNode(recorded.Calls[rank].Begin))
		first, second := table.NewLiteral(persistence.Node(1+2*rank)), table.NewLiteral(persistence.Node(2+2*rank))
		notStarted := table.And(started.Not(), first)
		redundant = table.And(redundant, table.Or(notStarted, table.And(started, first, second)))
		expected = table.And(expected, table.Or(notStarted, table.And(first, second)))
		needed = table.And(needed, table.Or(notStarted, table.And(started, second)))
	}
	e := &explainer{table: table, graph: graph, solver: table.NewSolver()}
	if e.omitStartedCalls(redundant) != expected || e.omitStartedCalls(needed) != needed {
		t.Error("omitStartedCalls kept redundant literals, or omitted needed ones")
	}
}
