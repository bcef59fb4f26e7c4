package guard_test

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/test/graphtest"
)

func TestAtomsKeepTheirMeaningAndPruningRefutesOnlyEmptyClasses(t *testing.T) {
	var atomCount, refutedCount atomic.Int64
	t.Cleanup(func() {
		if atomCount.Load() == 0 || refutedCount.Load() == 0 {
			t.Errorf("%d atoms and %d refutations, expected some of each", atomCount.Load(), refutedCount.Load())
		}
	})
	graphtest.RunOnVectors(t, 300, func(t *testing.T, index int, graph *persistence.Graph, pairs []persistence.Set) {
		g := &generator{guard.NewTable(graph), graph, pairs, rand.New(rand.NewPCG(uint64(index), 3))}
		prefix, plainPrefix := guard.True, guard.True
		var operands []guard.Guard
		for range 5 {
			record := guard.True
			for range 3 {
				record = g.table.And(record, g.table.Or(g.drawFormula(2).guard, g.drawFormula(1).guard, g.drawFormula(0).guard))
			}
			literal := g.drawFormula(0).guard
			record = g.table.And(record, literal)
			prefix, plainPrefix = g.table.ExtendAtom(prefix, g.table.NewAtom(record)), g.table.And(plainPrefix, record)
			if !slices.Equal(g.getValues(g.table, prefix), g.getValues(g.table, plainPrefix)) {
				t.Fatal("the atom has another truth table than its definition")
			}
			if operands = append(operands, prefix, g.table.NewAtom(record), literal); g.table.HasAtom(prefix) {
				atomCount.Add(1)
			}
		}
		drawOperand := func() guard.Guard { return operands[g.random.IntN(len(operands))] ^ guard.Guard(g.random.IntN(2)) }
		for range 60 {
			f := g.table.And(drawOperand(), g.table.Or(drawOperand(), drawOperand()), g.drawFormula(0).guard)
			isSatisfiable := slices.Contains(g.getValues(g.table, f), true)
			isRefuted := g.table.NewPruningSolver().Solve(f, 1<<20, nil) == guard.Unsatisfiable
			if exact := g.table.NewSolver().Solve(f, 1<<20, nil); isRefuted && isSatisfiable || (exact == guard.Satisfiable) != isSatisfiable {
				t.Fatalf("isSatisfiable is %v, but the exact answer is %v and isRefuted %v", isSatisfiable, exact, isRefuted)
			} else if isRefuted {
				refutedCount.Add(1)
			}
		}
	})
}
