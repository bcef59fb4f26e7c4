package judge

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
)

// Each evaluation of pairs of crashes has a budget of its own. This file bounds their sum in a job with a finding, and the
// time for which they delay the exploration of the first execution.

const (
	// pairWorkPerRun is the work, for each run of the run budget, after which a job with a finding evaluates no further
	// pairs: by default about 100 seconds. A job whose findings are accepted needs all its pairs for a verdict.
	pairWorkPerRun = 8 * searchWorkPerRun
	// pairRoundWorkPerRun is the work, for each run of the run budget, that an early round of pairs may take.
	pairRoundWorkPerRun = 2 * searchWorkPerRun
	// The pairs of one item may take these multiples of Selector.ClassWorkLimit, with and without a known finding.
	failingPairWorkFactor, passingPairWorkFactor = 8, 32
	// undividedRestartFactor multiplies the work from which the first crashes of a restart are divided. The pairs exclude only
	// the failures that are found before that, and are far more costly after a first crash that fails alone.
	undividedRestartFactor = 16
)

// omittedPairsReason is the limit of a job that has dropped an item at pairWorkPerRun.
const omittedPairsReason = "the search for further failing pairs of crashes has ended (run budget)"

// getPairWorkLimit returns 0, or the work past which the item defers the loop.
func (e *evaluation) getPairWorkLimit() explore.Work {
	if len(e.readKnowledge().Causes) > 0 {
		return failingPairWorkFactor * e.selector.ClassWorkLimit
	}
	return passingPairWorkFactor * e.selector.ClassWorkLimit
}

// isPastPairBudget reports whether item can only add further causes to a job that has used its budget for those.
// It then stays true for that item.
func (s *Selector) isPastPairBudget(item Item) bool {
	p := &s.Progress
	return item.IsSecondCrash && item.Latent == nil && len(p.Knowledge.Causes) > 0 && p.Work/pairWorkPerRun > s.getRunBudget() &&
		!p.Knowledge.lacksAssertion(item) && !s.isSettled(item)
}

// dropPairItems removes the first items of the queue that are past the budget, with their outcomes. If no outcome
// remains, it removes the later ones too.
func (s *Selector) dropPairItems() {
	p, itemCount := &s.Progress, len(s.Progress.Queue)
	for len(s.Outcomes) > 0 && s.isPastPairBudget(p.Queue[0]) {
		p.Queue, s.Outcomes = p.Queue[1:], s.Outcomes[1:]
	}
	if len(s.Outcomes) == 0 {
		p.Queue = slices.DeleteFunc(p.Queue, s.isPastPairBudget)
	}
	if len(p.Queue) < itemCount {
		p.Limits = listDistinct(append(p.Limits, omittedPairsReason))
	}
}

// limitPairRound returns the length of the prefix of the queue whose pairs of crashes are expected to take at most as much
// work as the loop so far, or as pairRoundWorkPerRun. Other pairs would be evaluated in vain if one of these fails.
func (s *Selector) limitPairRound() int {
	p := &s.Progress
	remainingCount := max(p.Work, pairRoundWorkPerRun*min(s.getRunBudget(), 1<<32)) / s.getMeanWork()
	remainingCount = min(remainingCount, 2*explore.Work(p.ItemCount+1)) // The first crashes predict little of the pairs.
	for index, item := range p.Queue {
		if item.IsSecondCrash {
			if remainingCount--; remainingCount <= 0 {
				return index + 1
			}
		}
	}
	return len(p.Queue)
}
