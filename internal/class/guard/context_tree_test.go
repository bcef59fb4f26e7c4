package guard

import (
	"math/rand/v2"
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

func TestHalvedContextKeepsIntersections(t *testing.T) {
	const nodeCount = 900
	recorded := &trace.Trace{Processes: []string{"rank0"}}
	for range nodeCount {
		recorded.Events = append(recorded.Events, trace.Event{Op: trace.Mark, Call: trace.None, Site: trace.None})
	}
	graph, err := persistence.Build(recorded)
	if err != nil {
		t.Fatal(err)
	}
	table, random := NewTable(graph), rand.New(rand.NewPCG(1, 0))
	newInterval := func(start, end int) Guard {
		return table.And(table.NewLiteral(persistence.Node(start)), table.NewLiteral(persistence.Node(end)).Not())
	}
	var intervals []Guard
	for start := 0; start < nodeCount; start += 3 {
		intervals = append(intervals, newInterval(start, start+1+random.IntN(2)))
	}
	context := table.Or(intervals...)
	for range 100 {
		start := random.IntN(nodeCount - 40)
		path := newInterval(start, start+1+random.IntN(39))
		actual, expected, pair := table.Intersect(context, path), table.And(path, context), graph.NewSet()
		for node := range persistence.Node(nodeCount) {
			if pair.Add(node); table.Evaluate(actual, pair) != table.Evaluate(expected, pair) {
				t.Fatalf("the intersection with the interval from node %d is wrong at node %d", start, node)
			}
		}
	}
	if table.contexts.halves[context].pivot == noNode {
		t.Error("the context was not halved")
	}
}
