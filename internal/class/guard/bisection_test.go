package guard

import (
	"math/rand/v2"
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
)

// Each formula is a union of short intervals of a synced history, as the guard of a recurring value is.
func TestBisectionAgreesWithClauseLearning(t *testing.T) {
	events := []trace.Event{{Op: trace.Create, Path: "/f"}}
	for range 200 {
		events = append(events, trace.Event{Op: trace.Write, Path: "/f", Data: make([]byte, 2*trace.PageSize)}, trace.Event{Op: trace.Fsync, Path: "/f"})
	}
	graph, err := persistence.Build(tracetest.NewSingleServer(trace.DefaultModel, nil, events))
	if err != nil {
		t.Fatal(err)
	}
	answerCounts := map[Answer]int{}
	for seed := range uint64(200) {
		random, table := rand.New(rand.NewPCG(seed, 0)), NewTable(graph)
		var clauses []Guard
		for range 6 {
			var terms []Guard
			for range 60 + seed/2 {
				first := random.IntN(graph.GetNodeCount() - 8)
				pickLiteral := func() Guard { return table.NewLiteral(persistence.Node(first + random.IntN(8))) }
				terms = append(terms, table.And(table.NewLiteral(persistence.Node(first)), pickLiteral().Not()))
			}
			clauses = append(clauses, table.Or(terms...))
		}
		actual := (&bisector{table: table, solver: table.NewSolver()}).solveBisected(nil, clauses, partStepBudget)
		if expected := NewCDCLSolver(table, false)(clauses, 1<<30, nil); actual != expected && actual != Unknown {
			t.Fatalf("seed %d: bisection answers %d, and clause learning %d", seed, actual, expected)
		}
		answerCounts[actual]++
	}
	if min(answerCounts[Satisfiable], answerCounts[Unsatisfiable]) < 30 {
		t.Errorf("the answers are %v, expected each of satisfiable and unsatisfiable at least 30 times", answerCounts)
	}
}
