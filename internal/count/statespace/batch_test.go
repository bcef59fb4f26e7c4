package statespace

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// batchRunner finishes a batch in slices of random lengths, each in a decoded copy.
type batchRunner struct {
	t                       *testing.T
	random                  *rand.Rand
	maxSliceWork            int64
	equations               []Equation
	denseCount, sparseCount int
}

func (r *batchRunner) finishBatch(batch *Batch) {
	budget := WorkBudget{Limit: 1 + r.random.Int64N(r.maxSliceWork)}
	if r.equations = append(r.equations, batch.Count(&budget)...); batch.IsFinished() {
		return
	}
	rangeCount := 2 + r.random.IntN(5)
	equations, ends := batch.Split(rangeCount, 1+r.random.Int64N(r.maxSliceWork), &budget)
	if r.equations = append(r.equations, equations...); batch.IsFinished() {
		return
	}
	data, first := batch.Encode(), 0
	if len(ends) > rangeCount || ends[len(ends)-1] != len(batch.solver.deferred) || !bytes.Equal(data, batch.Encode()) {
		r.t.Fatalf("%d counts split into at most %d ranges end at %v, or have two encodings", len(batch.solver.deferred), rangeCount, ends)
	}
	for _, end := range ends {
		part, err := DecodeBatch(data, first, end)
		if err != nil {
			r.t.Fatal(err)
		}
		if first = end; part.solver.deferred[0].sparse == nil {
			r.denseCount++
		} else {
			r.sparseCount++
		}
		r.finishBatch(part)
	}
}

func TestSplitBatchesMatchEnumeration(t *testing.T) {
	t.Parallel()
	r := &batchRunner{t: t, random: rand.New(rand.NewPCG(1, 1)), maxSliceWork: 60_000}
	forEachCase(t, *seedCount, 4000, func(t *testing.T, c testCase) {
		variables, selections, expected := []string{"total"}, []Selection{{}}, []int{len(c.states)}
		for index, g := range c.guards {
			c.states = slices.DeleteFunc(c.states, func(state persistence.Set) bool { return c.graph.evaluateGuard(g, state) })
			variables, selections = append(variables, fmt.Sprint(index)), append(selections, Selection{TermCount: c.space.GetTermCount(index + 1)})
			expected = append(expected, len(c.states))
		}
		r.equations = nil
		r.finishBatch(c.space.NewBatch(variables, selections))
		for index, count := range SolveEquations(r.equations, variables...) {
			checkCount(t, variables[index], count, expected[index])
		}
		if count := SolveEquations(r.equations[1:], "total")[0]; count != nil && r.equations[0].Variable == "total" {
			t.Errorf("the total is %v without its equation", count)
		}
	})
	if r.denseCount < 200 || r.sparseCount < 200 {
		t.Errorf("only %d dense and %d sparse ranges were decoded", r.denseCount, r.sparseCount)
	}
}

func TestSplitBatchesOfLargeGraphsMatchOneCount(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 3))
		g, terms := generateBand(random)
		space := NewSpace(g, g, []guard.Guard{g.newOr(terms...)})
		selection := Selection{TermCount: space.GetTermCount(1)}
		var whole WorkBudget
		expected := space.Count(selection, &whole)
		r := &batchRunner{t: t, random: random, maxSliceWork: whole.Work / 2}
		r.finishBatch(space.NewBatch([]string{"passed"}, []Selection{selection}))
		if actual := SolveEquations(r.equations, "passed")[0]; actual.Cmp(expected) != 0 || r.denseCount+r.sparseCount == 0 {
			t.Errorf("seed %d: %d ranges counted %v, expected %v in several", seed, r.denseCount+r.sparseCount, actual, expected)
		}
	}
}

func TestDecodeBatchRejectsBadInput(t *testing.T) {
	t.Parallel()
	g, _ := generateBand(rand.New(rand.NewPCG(1, 3)))
	data := NewSpace(g, nil, nil).NewBatch([]string{"total"}, []Selection{{}}).Encode()
	if _, err := DecodeBatch(data[:len(data)-1], 0, 1); err == nil {
		t.Error("a truncated batch was accepted")
	}
	if _, err := DecodeBatch(data, 0, 2); err == nil {
		t.Error("a range beyond the batch was accepted")
	}
}

func TestEachStrategyMatchesEnumeration(t *testing.T) {
	t.Parallel()
	forEachCase(t, *seedCount/3, 4000, func(t *testing.T, c testCase) {
		passed := slices.DeleteFunc(c.states, func(state persistence.Set) bool {
			return slices.ContainsFunc(c.guards, func(g guard.Guard) bool { return c.graph.evaluateGuard(g, state) })
		})
		for each := range strategyCount {
			s := c.space.newSolver(new(WorkBudget))
			s.strategy, s.firstTurnWork = each, 1<<60
			checkCount(t, fmt.Sprint("strategy ", each), s.countAssigned(c.space.base, nil).getConstant(), len(passed))
		}
	})
}
