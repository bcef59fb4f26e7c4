package judge

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/contract/confirm"
	"lakemoor.example/crashcut/sdk/trace"
)

// newPairSelector returns a selector with the pairs of ranks 0 and 3, first crashes of 1, and an unconfirmed failure of 2.
func newPairSelector(work explore.Work, causes []confirm.Cause) *Selector {
	s := NewSelector(Oracle{}, &trace.Trace{})
	s.Progress.Work, s.Progress.Knowledge.Causes = work, causes
	s.Progress.Queue = []Item{
		{Ranks: []int{0}, IsSecondCrash: true},
		{Ranks: []int{1}},
		{Ranks: []int{2}, IsSecondCrash: true, FailingAssertions: []confirm.Assertion{{IsSecondCrash: true}}},
		{Ranks: []int{3}, IsSecondCrash: true},
	}
	return s
}

func TestPairsAreDroppedOnlyAfterAFindingAndWithALimit(t *testing.T) {
	const budget = pairWorkPerRun * explore.DefaultRunBudget
	for _, c := range []struct {
		work                     explore.Work
		causeCount, outcomeCount int
		expectedRanks            []int
	}{
		{budget, 1, 0, []int{0, 1, 2, 3}},
		{100 * budget, 0, 0, []int{0, 1, 2, 3}},
		{2 * budget, 1, 0, []int{1, 2}},
		{2 * budget, 1, 4, []int{1, 2, 3}},
	} {
		s := newPairSelector(c.work, make([]confirm.Cause, c.causeCount))
		s.Outcomes = make([]Outcome, c.outcomeCount)
		s.dropPairItems()
		var ranks []int
		for _, item := range s.Progress.Queue {
			ranks = append(ranks, item.Ranks...)
		}
		if !slices.Equal(ranks, c.expectedRanks) || len(s.Outcomes) != min(c.outcomeCount, len(ranks)) {
			t.Errorf("%+v leaves the ranks %v with %d outcomes", c, ranks, len(s.Outcomes))
		}
		if hasLimit := slices.Contains(s.Progress.listErrors(), omittedPairsReason); hasLimit != (len(ranks) < 4) {
			t.Errorf("%+v has the errors %q, expected a limit exactly if an item is dropped", c, s.Progress.listErrors())
		}
	}
}

func TestFirstRoundOfPairsOmitsMostGroups(t *testing.T) {
	s := newPairSelector(1, nil)
	s.Progress.ItemCount, s.Progress.Queue = 1, slices.Repeat([]Item{{IsSecondCrash: true}}, 24)
	if ranges := s.DivideQueue(); ranges[len(ranges)-1].End != 4 {
		t.Errorf("the round has the ranges %v, expected 4 items", ranges)
	}
}
