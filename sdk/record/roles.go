package record

import (
	"context"
	"maps"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// addRoleExecutions lets a rank of each role run first and last, where no relaxed graph stands for that. The two rank
// orders do so only for the lowest and the highest rank.
func (s *executionSet) addRoleExecutions(ctx context.Context) error {
	if s.selector == nil || !s.profile.hasSharedServer() && !s.profile.hasRacingMark() ||
		s.selector.HasAllSchedules() && !s.profile.hasRacingRead() {
		return nil
	}
	for _, rank := range s.profile.listMiddleRoles(s.job.RankCount) {
		for _, order := range []int{-1, 1} {
			if err := s.addExecution(ctx, plan{rankOrder: order, pivotRank: rank}, s.isNotRedundant); err != nil {
				return err
			}
		}
	}
	return nil
}

// listMiddleRoles returns the first ranks whose set of call sites differs from those of all lower ranks and of the highest.
func (p *profile) listMiddleRoles(rankCount int) (ranks []int) {
	sites := make([]map[Site]bool, rankCount)
	for rank := range sites {
		sites[rank] = map[Site]bool{}
	}
	for _, current := range p.segments {
		sites[current.rank][p.getSite(current)] = true
	}
	ranks = []int{0, rankCount - 1}
	for rank := 1; rank < rankCount; rank++ {
		if !slices.ContainsFunc(ranks, func(other int) bool { return maps.Equal(sites[rank], sites[other]) }) {
			ranks = append(ranks, rank)
		}
	}
	return ranks[2:]
}

func hasRankError(t *Trace) bool {
	return slices.ContainsFunc(t.Events, func(event trace.Event) bool { return event.IsRankError() })
}

// addRoles reports whether the call sites of some rank in recorded differ from those of every rank in the earlier executions,
// or it has a new conflict. An execution in which a rank ends with an error has its finding, and adds none.
func (s *executionSet) addRoles(recorded *Trace, recordedProfile *profile) (isNew bool) {
	if hasRankError(recorded) {
		return false
	}
	roles := make([]map[Site]bool, s.job.RankCount)
	for rank := range roles {
		roles[rank] = map[Site]bool{}
	}
	for index := range recorded.Calls {
		if call := &recorded.Calls[index]; call.Begin != trace.None {
			roles[call.Rank][recorded.Sites[call.Site]] = true
		}
	}
	for _, role := range roles {
		if !slices.ContainsFunc(s.roles, func(known map[Site]bool) bool { return maps.Equal(known, role) }) {
			s.roles, isNew = append(s.roles, role), true
		}
	}
	for _, sites := range s.listNewConflictSites(recordedProfile) {
		s.conflictSites[sites], isNew = true, true
	}
	return isNew
}
