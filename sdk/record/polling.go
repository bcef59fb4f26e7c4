package record

import (
	"context"
	"slices"
)

// pollingExchangeLimit is the number of further exchanges of all polling ranks after which a loop is taken to have no retry limit.
const pollingExchangeLimit = 10_000

// addPollingExecutions repeats each plan in which a polling rank has ended a hold, with that hold kept until the rank reaches
// its retry limit. A rank that then ends with an error has reported its timeout, which is no finding.
// The plans of one line share pollingExchangeLimit, because a correct lock with many retries would otherwise exhaust the run budget.
func (s *executionSet) addPollingExecutions(ctx context.Context) error {
	exchangeCounts := map[Site]int{}
	for _, planned := range s.pollingPlans {
		if exchangeCounts[planned.pollingSite] >= pollingExchangeLimit || s.reportExceededBudget(planned.pollingSite) {
			continue
		}
		recorded, recordedProfile, _, err := s.recordPlan(ctx, planned)
		if recorded == nil {
			return err
		}
		exchangeCounts[planned.pollingSite] += recordedProfile.pollingExchangeCount
		if recordedProfile.pollingExchangeCount == pollingExchangeLimit || hasRankError(recorded) {
			continue
		}
		assignments := []assignment{planned.directoryServers}
		if s.addRaceOutcome(recorded, recordedProfile) {
			assignments = append(assignments, s.job.Placement.listAssignments(recorded)...)
		}
		for _, planned.directoryServers = range assignments {
			if err := s.addExecution(ctx, planned, s.hasNewFailure); err != nil {
				return err
			}
		}
	}
	return nil
}

// beginPolling is called before the idle rank would end a hold. It reports whether plan.pollingSite keeps that hold instead.
func (r *recorder) beginPolling(rank *tracedRank) bool {
	site := rank.segment.getSite()
	if len(r.holds) == 0 || r.pollingRank != nil || site == (Site{}) || rank.segment.retryIndex > 0 {
		return false
	}
	if site == r.plan.pollingSite {
		r.pollingRank, rank.idleExchangeCount = rank, r.plan.idleExchangeLimit+1
	} else if !slices.Contains(r.profile.pollingSites, site) {
		r.profile.pollingSites = append(r.profile.pollingSites, site)
	}
	return r.pollingRank != nil
}

// continuePolling reports whether rank and r.pollingRank are both idle, within pollingExchangeLimit. Such an exchange counts towards no other limit.
func (r *recorder) continuePolling(rank *tracedRank) bool {
	if r.pollingRank == nil {
		return false
	}
	isIdle := func(current *tracedRank) bool {
		return !current.hasReturned && current.idleExchangeCount > r.plan.idleExchangeLimit
	}
	if !isIdle(r.pollingRank) || r.profile.pollingExchangeCount == pollingExchangeLimit {
		r.pollingRank, r.plan.pollingSite = nil, Site{}
		return false
	}
	if isIdle(rank) {
		r.profile.pollingExchangeCount++
	}
	return isIdle(rank)
}

// getLimitedExchangeCount returns the number of exchanges that count towards plan.exchangeLimit.
func (r *recorder) getLimitedExchangeCount() int {
	return r.profile.exchangeCount - r.profile.pollingExchangeCount
}
