package tally

import (
	"math/big"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/count/statespace"
)

const (
	// prefixAttemptCount is the number of failed attempts that use up the budget of a region.
	prefixAttemptCount = 4
	// firstPrefixLength is the number of terms that the first attempt counts.
	firstPrefixLength = 48
)

// regionTask tallies as much as it can of a job whose complete counts may not finish.
type regionTask struct {
	Region statespace.Region `json:"region,omitempty"`
	// Size is nil if the number of states of the region is unknown.
	Size   *big.Int `json:"size,omitempty"`
	Budget int64    `json:"budget"`
	// IsWhole is whether the unit splits the region, instead of counting a prefix of the terms.
	IsWhole bool `json:"whole,omitempty"`
}

func (u *unitRun) runRegionTask(t *tallier, task regionTask, classesHash digest.Hash) error {
	if err := t.space.ValidateRegion(task.Region); err != nil {
		return inputError{err}
	}
	if !task.IsWhole {
		return u.storeProgress(progress{Parts: []part{t.countLongestPrefix(task.Region, map[int]*big.Int{0: task.Size}, task.Budget, &u.workBudget)}})
	}
	easy, hard := u.splitRegion(t, task)
	for index := range hard {
		hard[index].Budget, hard[index].IsWhole = min(u.policy.prefixWork, (task.Budget-u.workBudget.Work)/int64(len(hard))), false
		u.addClassesUnit(payload{Region: &hard[index], Classes: classesHash})
	}
	return u.storeProgress(progress{Parts: easy})
}

// splitRegion splits the region of task for half a slice, breadth first, and tallies the parts that are easy.
func (u *unitRun) splitRegion(t *tallier, task regionTask) (easy []part, hard []regionTask) {
	hard = []regionTask{task}
	for len(hard) > 0 && len(hard) < maxRegionCount && u.workBudget.Work < min(u.policy.sliceWork/2, task.Budget/2) {
		regions := t.space.Split(statespace.Selection{Region: hard[0].Region, TermCount: t.getTermCount()}, &u.workBudget)
		if regions == nil {
			break
		}
		hard = hard[1:]
		for _, region := range regions {
			if counts := map[int]*big.Int{}; t.addCounts(region, t.getTermCount(), counts, u.policy.probeWork, &u.workBudget) {
				easy = append(easy, t.newRegionPart(region, t.getTermCount(), counts))
			} else {
				hard = append(hard, regionTask{Region: region, Size: counts[0]})
			}
		}
	}
	return easy, hard
}

// countLongestPrefix spends budget on counting as many terms as it can. Each term removes a fraction of the
// states, so where most states fail, a few dozen terms leave a vanishing share.
func (t *tallier) countLongestPrefix(region statespace.Region, counts map[int]*big.Int, budget int64, workBudget *statespace.WorkBudget) part {
	best, start := 0, workBudget.Work
	hasSize := t.addCounts(region, 0, counts, budget*3/4, workBudget)
	// An attempt must be able to take longer than the size did, which it repeats with terms.
	sizeWork := workBudget.Work - start
	end, attemptWork := workBudget.Work+budget-sizeWork/2, max(budget/prefixAttemptCount, sizeWork*3/2)
	// A failed attempt costs the most, so the search starts with few terms, and fewer if the size was hard.
	firstLength := max(1, firstPrefixLength-int(firstPrefixLength*min(attemptWork, sizeWork*7/5)/max(1, attemptWork)))
	for failed := t.getTermCount() + 1; hasSize && best+1 < failed; {
		termCount := min((best+failed)/2, 4*best+firstLength)
		if t.addCounts(region, termCount, counts, min(end-workBudget.Work, attemptWork), workBudget) {
			best = termCount
		} else {
			failed = termCount
		}
	}
	return t.newRegionPart(region, best, counts)
}
