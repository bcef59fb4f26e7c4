package tally

import (
	"math/big"
	"testing"
)

func TestNegativeCountEndsTheJobWithAnError(t *testing.T) {
	for remainders, expectsError := range map[[3]int64]bool{
		{9, 5, 2}: false, {9, 9, 0}: false, {9, 10, 2}: true, {9, 5, 6}: true, {9, 5, -1}: true,
	} {
		state := jobState{Layout: layout{Categories: []Category{{FindingID: "a"}, {FindingID: "b"}}, TermEnds: []int{1, 2}}}
		for termCount, count := range remainders {
			state.Solutions = append(state.Solutions, newSolution(termCount, big.NewInt(count)))
		}
		u := &unitRun{policy: defaultPolicy}
		result, err := u.finishRun(u.advanceJob(state))
		if requireNoError(t, err); (result.Error != "") != expectsError {
			t.Errorf("the remainders %v give the error %q, expectsError = %t", remainders, result.Error, expectsError)
		}
	}
}
