package coordinator

import (
	"context"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// A leader whose disk does not complete a write cannot step down, because its replica is blocked. This file makes it
// turn its callers away all the same, so that they find the next leader.

// unconfirmedCheckCount is the number of consecutive checks without a majority after which a leader is deposed.
// A replica that runs has stepped down long before.
const unconfirmedCheckCount = 6

// leadershipMonitor judges a leader by the views of all coordinators.
type leadershipMonitor struct {
	term             uint64
	unconfirmedCount int
}

// isDeposed takes one reply per coordinator, which is zero if there was none. own is the view of the leader.
func (m *leadershipMonitor) isDeposed(own api.Leader, replies []api.Leader) bool {
	supporterCount, hasLaterTerm := 0, false
	for _, reply := range replies {
		if reply.Term > own.Term {
			hasLaterTerm = true
		} else if reply.Term == own.Term && reply.Address == own.Address {
			supporterCount++
		}
	}
	hasMajority := supporterCount > len(replies)/2
	if hasLaterTerm && !hasMajority { // The later term of a minority may be that of a lost election.
		return true
	}
	if m.unconfirmedCount++; hasMajority || m.term != own.Term {
		m.term, m.unconfirmedCount = own.Term, 0
	}
	return m.unconfirmedCount >= unconfirmedCheckCount
}

// checkDeposition runs once per healthInterval, on one goroutine. It does not use the disk.
func (s *Server) checkDeposition(ctx context.Context, _ time.Duration) {
	status := s.replica.Load().GetStatus()
	if status.Leader != s.config.Address {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*healthInterval)
	defer cancel()
	own, replies := api.Leader{Address: status.Leader, Term: status.Term}, make([]api.Leader, len(status.Members))
	var calls sync.WaitGroup
	for slot, member := range status.Members {
		if replies[slot] = own; member.Address != own.Address {
			calls.Go(func() { replies[slot], _ = api.GetLeader.Call(ctx, s.httpClient, member.Address, api.Empty{}) })
		}
	}
	calls.Wait()
	if !s.leadership.isDeposed(own, replies) {
		s.deposedTerm.Store(0)
	} else if s.deposedTerm.Swap(own.Term) != own.Term {
		s.config.Logger.Warn("no majority follows this leader, and it has not stepped down; its disk may be stalled", "term", own.Term)
	}
}

// isDeposed reports whether the replica still has a term in which this coordinator has lost the leadership.
func (s *Server) isDeposed() bool {
	term := s.deposedTerm.Load()
	return term != 0 && term == s.getStatus().Term
}
