package recorder

import (
	"maps"
	"slices"
)

// The search of schedules has covered the races among the lines that run without a fault. Any other line is taken for a part of an
// error handler, whose races get one preemption in each order of the ranks.

// listSites returns the lines that have made a request.
func (p *profile) listSites() map[Site]bool {
	sites := map[Site]bool{}
	for _, request := range p.requests {
		sites[request.site] = true
	}
	return sites
}

// listHandlerPreemptions returns the values of plan.preemption, beyond the first startIndex requests, that let a request pass a
// conflicting one, unless both have lines in baselineSites. Each line of each rank has at most one, its first.
func (p *profile) listHandlerPreemptions(startIndex int, baselineSites map[Site]bool) []int {
	type serverUse struct {
		phase, server       int
		usesDisk, isHandler bool
	}
	type rankSite struct {
		rank int
		site Site
	}
	// laterRanks has up to two ranks, of which one differs from any third.
	laterRanks, preemptions := map[serverUse][]int{}, map[rankSite]int{}
	for index := len(p.requests) - 1; index >= startIndex; index-- {
		request := p.requests[index]
		use := serverUse{request.phase, request.server, request.usesDisk, !baselineSites[request.site]}
		for _, usesDisk := range []bool{true, !use.usesDisk} {
			for _, isHandler := range []bool{true, !use.isHandler} {
				if slices.ContainsFunc(laterRanks[serverUse{use.phase, use.server, usesDisk, isHandler}], func(rank int) bool { return rank != request.rank }) {
					preemptions[rankSite{request.rank, request.site}] = index + 1
				}
			}
		}
		if ranks := laterRanks[use]; len(ranks) < 2 && !slices.Contains(ranks, request.rank) {
			laterRanks[use] = append(ranks, request.rank)
		}
	}
	return slices.Sorted(maps.Values(preemptions))
}
