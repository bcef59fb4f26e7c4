package judge

import "lakemoor.example/crashcut/internal/class/explore"

// Each evaluation of pairs of crashes has a budget of its own. This file bounds their sum in a job with a finding.

const (
	// pairWorkPerRun is the work, for each run of the run budget, after which a job with a finding evaluates no further
	// pairs: by default about 100 seconds. A job whose findings are accepted needs all its pairs for a verdict.
	pairWorkPerRun = 8 * searchWorkPerRun
	// pairRoundWorkPerRun is the work, for each run of the run budget, that an early round of pairs may take.
	pairRoundWorkPerRun = 2 * searchWorkPerRun
	// unmeasuredPairCount limits the items with pairs in a round while the work of none is known.
	unmeasuredPairCount = 4
	// undividedRestartFactor multiplies the work from which the first crashes of a restart are divided. The pairs exclude only
	// the failures that are found before that, and are far more costly after a first crash that fails alone.
	undividedRestartFactor = 16
)

// omittedPairsReason is the limit of a job that has dropped an item at pairWorkPerRun.
const omittedPairsReason = "the search for further failing pairs of crashes has ended (run budget)"

// isPastPairBudget reports whether item can only add further causes to a job that has used its budget for those.
// It then stays true for that item.
func (p *SchedulePlan) isPastPairBudget(item Item) bool {
	return item.IsSecondCrash && item.Latent == nil && len(p.Knowledge.Causes) > 0 && p.Work/pairWorkPerRun > p.RunBudget &&
		!p.Knowledge.lacksAssertion(item) && !p.Knowledge.isSettled(item, p.IsFixTrial)
}

// limitPairRound returns the number of items, at least 1, whose pairs of crashes are expected to take at most as much work as the
// loop so far, or as pairRoundWorkPerRun. Other pairs would be evaluated in vain if one of these fails.
func (p *SchedulePlan) limitPairRound() int {
	itemWork := explore.Work(1)
	for _, item := range p.Queue {
		if item.IsSecondCrash {
			itemWork = max(itemWork, p.predictWork(item))
		}
	}
	count := max(p.Work, pairRoundWorkPerRun*min(p.RunBudget, 1<<32)) / itemWork
	if p.PairWork.Count == 0 { // The first crashes predict little of the pairs.
		count = min(count, unmeasuredPairCount)
	}
	return int(max(1, count))
}
