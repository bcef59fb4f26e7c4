package lazy

import (
	"math/rand/v2"
	"testing"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// Each state has random values of the addends, some of which exclude each other. Long sums exceed the limit of an exact diagram.
func TestComparisonsOfSumsMatchEnumeration(t *testing.T) {
	const stateCount = 256
	abandonedCount := 0
	for seed := range uint64(60) {
		random, tables := rand.New(rand.NewPCG(seed, 0)), newTruthTables(stateCount)
		var sum weightedSum
		var totals [stateCount]int64
		for range 1 + random.IntN(20) {
			values := uniteValues([]int64{0, random.Int64N(9000) - 2000, random.Int64N(9000)})
			var selected [stateCount]int64
			for state, period := 0, 1+random.IntN(3); state < stateCount; state++ {
				if state%period == int(values[len(values)-1])%period {
					selected[state] = values[random.IntN(len(values))]
				}
				totals[state] += selected[state]
			}
			sum = sum.appendAddend(newNumber(values, func(index int) condition {
				return tables.selectStates(func(state int) bool { return selected[state] >= values[index] })
			}))
		}
		for _, operator := range []syntax.Token{syntax.LT, syntax.LE, syntax.GT, syntax.GE, syntax.EQL, syntax.NEQ} {
			e, bound := newTestEvaluator(t, tables, "def compute(): pass"), starlark.MakeInt64(totals[random.IntN(stateCount)])
			e.postponesSums = true
			result, abandoned := e.runFlow(func() value { return e.applyBinary(operator, e.newSumThunk(sum), bound) }), never
			for _, path := range e.result.Abandoned {
				abandoned, abandonedCount = tables.Or(abandoned, tables.And(path...)), abandonedCount+1
			}
			isTrue := e.getTruth(result)
			for state, total := range totals {
				expected, _ := starlark.Compare(operator, starlark.MakeInt64(total), bound)
				if !tables.hasState(abandoned, state) && tables.hasState(isTrue, state) != expected {
					t.Fatalf("seed %d: %d %v %v is %t", seed, total, operator, bound, !expected)
				}
			}
		}
	}
	if abandonedCount == 0 {
		t.Error("expected a comparison with rounded addends")
	}
}
