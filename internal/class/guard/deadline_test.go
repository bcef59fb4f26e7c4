package guard

import (
	"math/rand/v2"
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
)

func TestIntersectInTimeEqualsAnd(t *testing.T) {
	events := []trace.Event{{Op: trace.Create, Path: "/a"}, {Op: trace.Create, Path: "/b"}}
	random := rand.New(rand.NewPCG(1, 0))
	for range 60 {
		op, data := trace.Fsync, []byte(nil)
		if random.IntN(2) == 0 {
			op, data = trace.Write, make([]byte, 3*trace.PageSize)
		}
		events = append(events, trace.Event{Op: op, Path: []string{"/a", "/b"}[random.IntN(2)], Data: data})
	}
	graph, err := persistence.Build(tracetest.NewSingleServer(trace.DefaultModel, nil, events))
	if err != nil {
		t.Fatal(err)
	}
	table, deadlineCount := NewTable(graph), 0
	drawClause := func() Guard {
		first, literals := random.IntN(graph.GetNodeCount()-7), make([]Guard, 4)
		for index := range literals {
			if literals[index] = table.NewLiteral(persistence.Node(first + random.IntN(8))); random.IntN(4) > 0 {
				literals[index] = literals[index].Not()
			}
		}
		return table.Or(literals[0], literals[1], table.And(literals[2:]...))
	}
	for round := range 500 {
		context, path := False, drawClause()
		for range 8 {
			context = table.Or(context, table.And(drawClause(), drawClause().Not()))
		}
		if table.getWindow(path).deadline != noNode {
			deadlineCount++
		}
		actual, expected := table.IntersectInTime(context, path), table.And(context, path)
		difference := table.Or(table.And(actual, expected.Not()), table.And(actual.Not(), expected))
		if table.NewSolver().Solve(difference, 1<<30, nil) != Unsatisfiable {
			t.Fatalf("round %d: IntersectInTime and And differ", round)
		}
	}
	if deadlineCount < 100 {
		t.Errorf("%d paths have a deadline, expected at least 100", deadlineCount)
	}
}
