package coordinator

import (
	"context"
	"fmt"
	"time"

	"lakemoor.example/crashcut/internal/cluster/replication"
)

// The leader's clock decides which credentials have expired, so a leader hands over if a majority contradicts its clock.
const (
	clockToleranceSeconds = 60
	// Such transfers are attempted for clockTransferWindow once per clockTransferInterval, because the leadership
	// returns at once if the workers reach no other coordinator.
	clockTransferWindow, clockTransferInterval = 4 * healthInterval, time.Minute
)

// selectMajorityClocks returns replies with only the followers whose clocks agree with a majority of the coordinators.
// It returns nil if the leader's clock, ownSeconds, agrees with a majority.
func selectMajorityClocks(replies []peerHealth, ownSeconds int64) []peerHealth {
	selected, isOwnInMajority := compareClocks(replies, ownSeconds)
	if isOwnInMajority {
		return nil
	}
	return selected
}

// compareClocks returns replies with only the followers whose clocks agree with a majority, and whether ownSeconds does.
func compareClocks(replies []peerHealth, ownSeconds int64) (selected []peerHealth, isOwnInMajority bool) {
	clocks := []int64{ownSeconds}
	for _, health := range replies {
		if health.UnixSeconds != 0 {
			clocks = append(clocks, health.UnixSeconds)
		}
	}
	hasMajority := func(seconds int64) bool {
		agreementCount := 0
		for _, other := range clocks {
			if max(seconds-other, other-seconds) <= clockToleranceSeconds {
				agreementCount++
			}
		}
		return agreementCount > len(replies)/2
	}
	selected = make([]peerHealth, len(replies))
	for slot, health := range replies {
		if hasMajority(health.UnixSeconds) {
			selected[slot] = health
		}
	}
	return selected, hasMajority(ownSeconds)
}

// rankSuccessorsWithClocks is rankSuccessors, but prefers the slot of a follower whose clock agrees with a majority if two thirds as
// many workers reach it. observeWorkerCounts tolerates that ratio for a leader.
func rankSuccessorsWithClocks(
	members []replication.MemberStatus, replies []peerHealth, requiredIndex uint64, ownSeconds int64,
) (bestSlot, highestWorkerCount int) {
	bestSlot, highestWorkerCount = rankSuccessors(members, replies, requiredIndex)
	selected, _ := compareClocks(replies, ownSeconds)
	if slot, workerCount := rankSuccessors(members, selected, requiredIndex); slot >= 0 && highestWorkerCount <= workerCount*3/2 {
		bestSlot = slot
	}
	return bestSlot, highestWorkerCount
}

// transferIfClockDiffers takes a new result of collectHealth. Only checkLeaderHealth calls it.
func (s *Server) transferIfClockDiffers(ctx context.Context, replies []peerHealth) {
	now := time.Now()
	slot, _ := rankSuccessors(s.getStatus().Members, selectMajorityClocks(replies, now.Unix()), s.checkedIndex.Load())
	if slot < 0 {
		return
	}
	if now.Sub(s.clockTransferStart) >= clockTransferInterval {
		s.clockTransferStart = now
	}
	if now.Sub(s.clockTransferStart) < clockTransferWindow {
		s.transferLeadership(ctx, slot, fmt.Sprintf("the leader's clock differs from those of a majority by %+d s", now.Unix()-replies[slot].UnixSeconds))
	}
}
