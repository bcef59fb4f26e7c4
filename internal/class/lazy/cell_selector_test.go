package lazy

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// The cells draw their conditions from a few partitions, so one selector has cache hits, misses and changing variant counts.
func TestCellSelectorMatchesTruthTables(t *testing.T) {
	const stateCount = 72
	tables, random := newTruthTables(stateCount), rand.New(rand.NewPCG(1, 2))
	newRandomCell := func() (*cell, func(state int) string) {
		variantCount, stride, first := 1+random.IntN(4), 2+random.IntN(2), random.IntN(3)
		getIndex := func(state int) int { return min(state/stride%4, variantCount-1) }
		created := &cell{variants: listStrings("abcdef", 1)[first : first+variantCount]}
		for index := range variantCount {
			created.conditions = append(created.conditions, tables.selectStates(func(state int) bool { return getIndex(state) == index }))
		}
		return created, func(state int) string { return created.variants[getIndex(state)] }
	}
	isThen := func(state int) bool { return state%2 == 0 }
	selector := cellSelector{evaluator: newTestEvaluator(t, tables, "def compute(): pass"), test: tables.selectStates(isThen)}
	for iteration := range 200 {
		then, getThenContent := newRandomCell()
		otherwise, getOtherwiseContent := newRandomCell()
		selected := selector.selectCell(then, otherwise)
		for state := range stateCount {
			var actual []string
			for index, content := range selected.variants {
				if tables.hasState(selected.conditions[index], state) {
					actual = append(actual, content)
				}
			}
			expected := getOtherwiseContent(state)
			if isThen(state) {
				expected = getThenContent(state)
			}
			if !slices.Equal(actual, []string{expected}) {
				t.Fatalf("iteration %d: state %d has the variants %q, expected only %q", iteration, state, actual, expected)
			}
		}
	}
}
