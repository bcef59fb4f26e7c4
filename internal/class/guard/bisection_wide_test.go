package guard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
)

// Two unions fix all sectors of each synced write. They contradict each other in one sector of each, except perhaps for one write.
func TestBisectionKeepsEveryOperandOfWideTerms(t *testing.T) {
	const stepCount, sectorCount = 30, 20
	step := []trace.Event{{Op: trace.Write, Path: "/f", Data: make([]byte, sectorCount*trace.PageSize)}, {Op: trace.Fsync, Path: "/f"}}
	setup := []trace.Event{{Op: trace.Create, Path: "/f"}, step[0]}
	graph, err := persistence.Build(tracetest.NewSingleServer(trace.DefaultModel, setup, slices.Repeat(step, stepCount)))
	if err != nil {
		t.Fatal(err)
	}
	for seed := range 2 * stepCount {
		random, table := rand.New(rand.NewPCG(uint64(seed), 0)), NewTable(graph)
		var first, second []Guard
		for index := range stepCount {
			var literals []Guard
			for node, end := graph.GetPersistNodes(int32(2 * index)); node < end; node++ {
				literals = append(literals, table.NewLiteral(node).copySign(Guard(node)))
			}
			first = append(first, table.And(literals...))
			if index != seed {
				literals[random.IntN(sectorCount)] ^= 1
			}
			second = append(second, table.And(literals...))
		}
		b := bisector{table: table, solver: table.NewSolver()}
		answer := b.solveBisected(nil, []Guard{table.Or(first...), table.Or(second...)}, partStepBudget)
		if expected := []Answer{Satisfiable, Unsatisfiable}[seed/stepCount]; answer != expected {
			t.Fatalf("seed %d: bisection answers %d, expected %d", seed, answer, expected)
		}
	}
}
