package recorder

import (
	"fmt"
	"slices"
	"testing"

	"lakemoor.example/crashcut/sdk/trace"
)

func TestHandlerPreemptionsFollowPathsAndIgnoreTheRankCount(t *testing.T) {
	t.Parallel()
	// In each case every rank reads readPath at line 1, and then changes changedPath at line 2. %[1]d is the rank.
	for _, test := range []struct {
		readPath, changedPath string
		expected              []int
	}{
		{"/out/part%[1]d", "/out/error%[1]d", nil},
		{"/out/part%[1]d", "/out/part%[1]d", nil},
		{"/out/%[1]d/..", "/out/error%[1]d", []int{1, 2}},
		{"/out/%[1]d/../lock", "/out/%[1]d/../lock", []int{1, 2}},
		{"/out/part%[1]d", "/out/%[1]d/..", []int{1, 2}},
	} {
		for _, rankCount := range []int{2, 12} {
			var p profile
			var recorded Trace
			for rank := range rankCount {
				recorded.Calls = append(recorded.Calls, trace.Call{Path: fmt.Sprintf(test.changedPath, rank)})
				p.requests = append(p.requests,
					&sentRequest{rank: rank, call: trace.None, requestSite: requestSite{site: Site{Line: 1}}, readPath: fmt.Sprintf(test.readPath, rank)},
					&sentRequest{rank: rank, call: int32(rank), requestSite: requestSite{site: Site{Line: 2}}, usesDisk: true})
			}
			if actual := p.listHandlerPreemptions(&recorded, 0, nil); !slices.Equal(actual, test.expected) {
				t.Errorf("%v with %d ranks: the preemptions are %v", test, rankCount, actual)
			}
			if actual := p.listHandlerPreemptions(&recorded, 0, p.listSites()); len(actual) > 0 {
				t.Errorf("%v with %d ranks: lines of the baseline have the preemptions %v", test, rankCount, actual)
			}
		}
	}
}
