package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

// Raft replaces a leader only if the other coordinators lose it. This file transfers the leadership of one that
// still reaches them, but is slow, has a full disk or a wrong clock, or does not reach the workers; see journal/leadership-transfer.md.
const (
	healthInterval = 500 * time.Millisecond
	// contactWindow holds one heartbeat of a worker that the leader serves. A worker that it does not
	// serve asks every coordinator who leads, several times in this period.
	contactWindow = api.HeartbeatInterval * 3 / 2
	// isolationCheckCount consecutive checks must find that a follower has more workers than the leader.
	isolationCheckCount = 2
	// minorityCheckCount is the same for a narrow majority. These checks outlast the contacts of a former leader.
	minorityCheckCount = int(contactWindow/healthInterval) + 1
)

var getHealth = api.Method[api.Empty, peerHealth]{Name: "get-health"}

// peerHealth is what decides whether a coordinator would be a better leader.
type peerHealth struct {
	HasFreeSpace bool `json:"has_free_space"`
	// WorkerCount is the number of workers from which a request has arrived within contactWindow.
	WorkerCount int `json:"worker_count"`
	// UnixSeconds is the coordinator's clock, or 0 from an earlier release.
	UnixSeconds int64 `json:"unix_seconds,omitempty"`
	// IsLeaderSlow is the result of latencyMonitor.isSlow.
	IsLeaderSlow bool `json:"is_leader_slow,omitempty"`
	// Rollback, unless empty, is the coordinator's proof of a rollback. A former leader can be the only one that has it.
	Rollback string `json:"rollback,omitempty"`
}

// contactSet has the time of the last request on each connection. It is safe for concurrent use.
type contactSet struct{ contactTimes sync.Map }

func (c *contactSet) recordContact(remoteAddress string) {
	c.contactTimes.Store(remoteAddress, time.Now())
}

// countContacts also removes the contacts that are older than contactWindow.
func (c *contactSet) countContacts() (count int) {
	for remoteAddress, contactTime := range c.contactTimes.Range {
		if time.Since(contactTime.(time.Time)) < contactWindow {
			count++
		} else {
			c.contactTimes.CompareAndDelete(remoteAddress, contactTime)
		}
	}
	return count
}

func (s *Server) getHealth(context.Context, api.Empty) (peerHealth, error) {
	return peerHealth{
		HasFreeSpace: s.blobs.CheckFreeSpace() == nil, WorkerCount: s.workerContacts.countContacts(), UnixSeconds: time.Now().Unix(),
		Rollback: s.describeRollback(), IsLeaderSlow: s.latency.isSlow(s.getStatus().Leader),
	}, nil
}

// selectSuccessor asks the followers for their health, and returns the result of rankSuccessorsWithClocks.
func (s *Server) selectSuccessor(ctx context.Context) (bestSlot, workerCount int) {
	replies := s.collectHealth(ctx)
	return rankSuccessorsWithClocks(s.getStatus().Members, replies, s.checkedIndex.Load(), time.Now().Unix())
}

// collectHealth returns the health of each follower by its slot. The other elements are zero. It adopts their rollbacks.
func (s *Server) collectHealth(ctx context.Context) []peerHealth {
	ctx, cancel := context.WithTimeout(ctx, healthInterval)
	defer cancel()
	members := s.getStatus().Members
	replies := make([]peerHealth, len(members))
	var calls sync.WaitGroup
	for slot, member := range members {
		if member.State == replication.Following {
			// A failed call leaves HasFreeSpace false.
			calls.Go(func() { replies[slot], _ = getHealth.Call(ctx, s.httpClient, member.Address, api.Empty{}) })
		}
	}
	calls.Wait()
	for _, health := range replies {
		s.recordRollback(health.Rollback)
	}
	return replies
}

// rankSuccessors returns the slot of the follower with free space that most workers contact, or -1 if there is none.
// Its log must reach requiredIndex, because Raft drops all proposals until the successor has caught up.
func rankSuccessors(members []replication.MemberStatus, replies []peerHealth, requiredIndex uint64) (bestSlot, workerCount int) {
	bestSlot = -1
	for slot, health := range replies {
		logIndex := members[slot].LogIndex
		if !health.HasFreeSpace || logIndex < requiredIndex {
			continue
		}
		if bestSlot < 0 || cmp.Or(cmp.Compare(health.WorkerCount, workerCount), cmp.Compare(logIndex, members[bestSlot].LogIndex)) > 0 {
			bestSlot, workerCount = slot, health.WorkerCount
		}
	}
	return bestSlot, workerCount
}

// transferIfFull reports whether this leader's disk is full and a transfer has begun.
func (s *Server) transferIfFull(ctx context.Context) bool {
	spaceError := s.blobs.CheckFreeSpace()
	if spaceError == nil {
		return false
	}
	slot, _ := s.selectSuccessor(ctx)
	if slot >= 0 {
		s.transferLeadership(ctx, slot, spaceError.Error())
	}
	return slot >= 0
}

// checkLeaderHealth runs once per healthInterval, on one goroutine.
func (s *Server) checkLeaderHealth(ctx context.Context, _ time.Duration) {
	defer s.checkedIndex.Store(s.getStatus().AppliedIndex)
	ownCount, queryCount := s.workerContacts.countContacts(), s.leaderQueries.countContacts()
	if s.requireLeadership() != nil || s.transferIfFull(ctx) {
		s.isolationCount, s.minorityCount = 0, 0
		return
	}
	replies := s.collectHealth(ctx)
	slot, followerCount := rankSuccessorsWithClocks(s.getStatus().Members, replies, s.checkedIndex.Load(), time.Now().Unix())
	if s.observeWorkerCounts(ownCount, queryCount, followerCount) {
		s.transferLeadership(ctx, slot, fmt.Sprintf("%d workers reach the leader, and %d ask a follower for it", ownCount, followerCount))
	} else {
		s.transferIfClockDiffers(ctx, replies)
		s.transferIfSlow(ctx, s.getStatus().Members, replies)
	}
}

// observeWorkerCounts reports whether a transfer is due. Of the ownCount workers that reach the leader, queryCount ask
// who leads. Those of a slow leader ask all coordinators, which must cause no transfer.
func (s *Server) observeWorkerCounts(ownCount, queryCount, followerCount int) bool {
	if s.isolationCount++; followerCount <= ownCount*3/2 {
		s.isolationCount = 0
	}
	if s.minorityCount++; followerCount-queryCount <= ownCount {
		s.minorityCount = 0
	}
	return s.isolationCount >= isolationCheckCount || s.minorityCount >= minorityCheckCount
}

func (s *Server) transferLeadership(ctx context.Context, slot int, cause string) {
	s.config.Logger.Warn("transferring the leadership", "successor", s.getStatus().Members[slot].Address, "cause", cause)
	_ = s.replica.Load().TransferLeadership(ctx, slot) // The next check repeats a transfer that has failed.
}
