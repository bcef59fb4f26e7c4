package judge

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/contract/confirm"
	"lakemoor.example/crashcut/sdk/trace"
)

// newPairPlan returns a plan with first crashes of the ranks 4 and 1, the pairs of 0 and 3, and an unconfirmed failure of 2.
func newPairPlan(work explore.Work, causes []confirm.Cause) *SchedulePlan {
	p := NewSchedulePlan(trace.Workload{})
	p.Work = work
	p.PairWork.addWork(1)
	p.Knowledge.Causes = causes
	p.Queue = []Item{
		{Ranks: []int{4}, IsKnownClass: true},
		{Ranks: []int{0}, IsKnownClass: true, IsSecondCrash: true},
		{Ranks: []int{1}, IsKnownClass: true},
		{Ranks: []int{2}, IsKnownClass: true, IsSecondCrash: true, FailingAssertions: []confirm.Assertion{{IsSecondCrash: true}}},
		{Ranks: []int{3}, IsKnownClass: true, IsSecondCrash: true},
	}
	return p
}

func TestPairsAreDroppedOnlyAfterAFindingAndWithALimit(t *testing.T) {
	const budget = pairWorkPerRun * explore.DefaultRunBudget
	for _, c := range []struct {
		work          explore.Work
		causeCount    int
		expectedRanks []int
	}{
		{budget, 1, []int{4, 0, 1, 2, 3}},
		{100 * budget, 0, []int{4, 0, 1, 2, 3}},
		{2 * budget, 1, []int{4, 1, 2}},
	} {
		for _, isRoundwise := range []bool{false, true} {
			p := newPairPlan(c.work, make([]confirm.Cause, c.causeCount))
			var ranks []int
			for len(p.Queue) > 0 && p.Queue[0].Ranks != nil {
				_, steps := p.ListSteps()
				if !isRoundwise {
					steps = steps[:1]
				}
				for _, current := range steps {
					ranks = append(ranks, current.Input.Ranks...)
				}
				p.ApplyOutputs(make([]Outcome, len(steps)))
			}
			if !slices.Equal(ranks, c.expectedRanks) {
				t.Errorf("%+v evaluates the ranks %v with isRoundwise = %t", c, ranks, isRoundwise)
			}
			if hasLimit := slices.Contains(p.listErrors(), omittedPairsReason); hasLimit != (len(ranks) < 5) {
				t.Errorf("%+v has the errors %q, expected a limit exactly if an item is dropped", c, p.listErrors())
			}
		}
	}
}

func TestFirstRoundOfPairsOmitsMostGroups(t *testing.T) {
	p := newPairPlan(1, nil)
	p.PairWork = workMean{}
	p.Queue = slices.Repeat([]Item{{IsSecondCrash: true}}, 24)
	if _, steps := p.ListSteps(); len(steps) != 4 {
		t.Errorf("the round has %d items, expected 4", len(steps))
	}
	p.Queue[0].IsKnownClass = true
	p.ApplyOutputs([]Outcome{{EvaluationWork: explore.DefaultWorkBudget}})
	if _, steps := p.ListSteps(); len(steps) != 23 {
		t.Errorf("the round after a measured item has %d items, expected all 23", len(steps))
	}
}
