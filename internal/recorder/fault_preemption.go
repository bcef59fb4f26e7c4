package recorder

import (
	"maps"
	"path"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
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

// pathUse is a request's use of a path on a server. With isAncestor, the request names a path below it.
type pathUse struct {
	phase, server                   int
	path                            string
	isAncestor, usesDisk, isHandler bool
}

// listUsesWithAncestors returns the uses of the paths of request, and of the directories above them.
func (request *sentRequest) listUsesWithAncestors(t *Trace, isHandler bool) (uses []pathUse) {
	names := []string{request.readPath}
	if request.call != trace.None {
		call := &t.Calls[request.call]
		names = []string{call.Path, call.NewPath}
	}
	for index, name := range names {
		if index > 0 && name == "" {
			continue
		}
		use := pathUse{request.phase, request.server, path.Join("/", name), false, request.usesDisk, isHandler}
		for uses = append(uses, use); use.path != "/"; uses = append(uses, use) {
			use.path, use.isAncestor = path.Dir(use.path), true
		}
	}
	return uses
}

// listConflicts returns the uses of the same path that are not both an ancestor's, of which one uses a disk and one is a handler's.
func (use pathUse) listConflicts() (conflicts []pathUse) {
	for _, isAncestor := range []bool{false, !use.isAncestor} {
		for _, usesDisk := range []bool{true, !use.usesDisk} {
			for _, isHandler := range []bool{true, !use.isHandler} {
				conflicts = append(conflicts, pathUse{use.phase, use.server, use.path, isAncestor, usesDisk, isHandler})
			}
		}
	}
	return conflicts
}

// listHandlerPreemptions returns the values of plan.preemption, beyond the first startIndex requests, that let a request pass a
// conflicting one, unless both have lines in baselineSites. Each line has at most one, its first, so their number is independent
// of the rank count. t still has its failed calls.
func (p *profile) listHandlerPreemptions(t *Trace, startIndex int, baselineSites map[Site]bool) []int {
	// laterRanks has up to two ranks, of which one differs from any third.
	laterRanks, preemptions := map[pathUse][]int{}, map[Site]int{}
	for index := len(p.requests) - 1; index >= startIndex; index-- {
		request := p.requests[index]
		for _, use := range request.listUsesWithAncestors(t, !baselineSites[request.site]) {
			for _, conflict := range use.listConflicts() {
				if slices.ContainsFunc(laterRanks[conflict], func(rank int) bool { return rank != request.rank }) {
					preemptions[request.site] = index + 1
				}
			}
			if ranks := laterRanks[use]; len(ranks) < 2 && !slices.Contains(ranks, request.rank) {
				laterRanks[use] = append(ranks, request.rank)
			}
		}
	}
	return slices.Sorted(maps.Values(preemptions))
}
