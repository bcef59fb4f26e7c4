package schedule

import (
	"math/rand/v2"
	"slices"
)

// The samples cycle through these numbers of priority changes.
const minimumChangeCount, maximumChangeCount = 2, 6

// Sample is a random priority schedule (PCT; Burckhardt et al., ASPLOS 2010) of a program with about StepCount steps.
type Sample struct {
	Seed, Index uint64
	StepCount   int
}

// priorityScheduler runs the first selectable element of ranks.
type priorityScheduler struct {
	random *rand.Rand
	ranks  []int
	// changes are the ascending numbers of steps after which the running rank gets the lowest priority.
	changes []int
}

func newPriorityScheduler(sample Sample, rankCount int) *priorityScheduler {
	random := rand.New(rand.NewPCG(sample.Seed, sample.Index))
	p := &priorityScheduler{random: random, ranks: random.Perm(rankCount)}
	for range minimumChangeCount + sample.Index%(maximumChangeCount-minimumChangeCount+1) {
		p.changes = append(p.changes, random.IntN(sample.StepCount+1))
	}
	slices.Sort(p.changes)
	return p
}

func (p *priorityScheduler) demoteRank(rank int) {
	index := slices.Index(p.ranks, rank)
	p.ranks = append(slices.Delete(p.ranks, index, index+1), rank)
}

// countStep is called when rank has made the step with the number stepCount.
func (p *priorityScheduler) countStep(rank, stepCount int) {
	for ; len(p.changes) > 0 && p.changes[0] <= stepCount; p.changes = p.changes[1:] {
		p.demoteRank(rank)
	}
}

// selectTimeout lets about one in two rounds of waits of all ranks have a timeout.
func (p *priorityScheduler) selectTimeout() bool { return p.random.IntN(2*len(p.ranks)) == 0 }
