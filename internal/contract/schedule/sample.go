package schedule

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// The samples cycle through these numbers of priority changes.
const minimumChangeCount, maximumChangeCount = 2, 6

// Sample is a random priority schedule (PCT; Burckhardt et al., ASPLOS 2010) of a program with about StepCount steps.
type Sample struct {
	Seed, Index uint64
	StepCount   int
	// SiteCount, unless 0, replaces the priority changes by a preemption after one of that many steps at Site. Once
	// another rank conflicts with that step, the two alternate. PCT rarely has several changes that close together.
	Site      uint64
	SiteCount int
	// IsInterleaved replaces them by a preemption after every second step on average, as if all ranks ran side by side.
	IsInterleaved bool
}

// takeSample alternates between the kinds of Sample, and cycles through the sites.
func (s *Search) takeSample() *Sample {
	s.SampleCount++
	sample := &Sample{Seed: s.Seed, Index: s.SampleCount, StepCount: s.StepCount, IsInterleaved: s.SampleCount%4 == 1}
	if sites := slices.Sorted(maps.Keys(s.SiteCounts)); s.SampleCount%2 == 0 && len(sites) > 0 {
		sample.Site = sites[s.SampleCount/2%uint64(len(sites))]
		sample.SiteCount = s.SiteCounts[sample.Site]
	}
	return sample
}

// priorityScheduler runs the first selectable element of ranks.
type priorityScheduler struct {
	random *rand.Rand
	ranks  []int
	// changes are the ascending numbers of steps after which the running rank gets the lowest priority.
	changes       []int
	isInterleaved bool
	// The preemption follows the step with the number siteIndex, from 1, at site.
	site      uint64
	siteIndex int
	// preemptedAccesses are those of that step. pair has its rank, and then also the first one that conflicts with it.
	preemptedAccesses []Access
	pair              []int
}

func newPriorityScheduler(sample Sample, rankCount int) *priorityScheduler {
	random := rand.New(rand.NewPCG(sample.Seed, sample.Index))
	p := &priorityScheduler{random: random, ranks: random.Perm(rankCount), isInterleaved: sample.IsInterleaved}
	if sample.SiteCount > 0 {
		p.site, p.siteIndex = sample.Site, 1+random.IntN(sample.SiteCount)
		return p
	}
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
	if p.isInterleaved && p.random.IntN(2) == 0 {
		p.demoteRank(rank)
	}
	for ; len(p.changes) > 0 && p.changes[0] <= stepCount; p.changes = p.changes[1:] {
		p.demoteRank(rank)
	}
}

// interleaveRanks is called when rank has made step, which has the number siteIndex at its site.
func (p *priorityScheduler) interleaveRanks(rank int, step Step, siteIndex int) {
	position := slices.Index(p.pair, rank)
	switch {
	case len(step.Accesses) == 0:
	case p.pair == nil && step.Site == p.site && siteIndex == p.siteIndex:
		p.pair, p.preemptedAccesses = []int{rank}, slices.Clone(step.Accesses)
		p.demoteRank(rank)
	case len(p.pair) == 1 && position < 0 && hasConflict(step.Accesses, p.preemptedAccesses):
		p.pair = append(p.pair, rank)
		p.promoteRank(p.pair[0])
	case len(p.pair) == 2 && position >= 0 && p.random.IntN(2) == 0:
		p.promoteRank(p.pair[1-position])
	}
}

func (p *priorityScheduler) promoteRank(rank int) {
	index := slices.Index(p.ranks, rank)
	p.ranks = slices.Insert(slices.Delete(p.ranks, index, index+1), 0, rank)
}

// selectTimeout lets about one in two rounds of waits of all ranks have a timeout.
func (p *priorityScheduler) selectTimeout() bool { return p.random.IntN(2*len(p.ranks)) == 0 }
