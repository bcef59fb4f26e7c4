package coordinator

import (
	"context"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/multiplex"
	"lakemoor.example/crashcut/internal/cluster/replication"
	"lakemoor.example/crashcut/internal/cluster/scheduler"
)

const (
	schedulerInterval = 100 * time.Millisecond
	retentionInterval = time.Minute
	// pressureRetention replaces a longer retention while the ledger holds nine tenths of its limit.
	pressureRetention = 24 * time.Hour
)

// runMaintenance does the periodic work until ctx ends.
func (s *Server) runMaintenance(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	repeat := func(interval time.Duration, work func(context.Context, time.Duration)) {
		group.Go(func() {
			ticker := time.NewTicker(interval)
			defer ticker.Stop()
			for previous := time.Now(); ; {
				select {
				case <-ctx.Done():
					return
				case now := <-ticker.C:
					work(ctx, now.Sub(previous))
					previous = now
				}
			}
		})
	}
	repeat(schedulerInterval, s.advanceScheduler)
	repeat(min(retentionInterval, s.config.Retention), s.expireJobs)
	repeat(warningInterval, s.logUnreachablePeers)
	repeat(multiplex.SilenceTimeout/2, s.keepPeersConnected)
	repeat(healthInterval, s.checkLeaderHealth)
	repeat(api.HeartbeatInterval, s.removeDeadSources)
}

// keepPeersConnected spares an election the handshakes between the followers, which otherwise exchange nothing.
func (s *Server) keepPeersConnected(ctx context.Context, _ time.Duration) {
	_, _ = s.collectMembers(ctx, s.getStatus().GetAddresses()) // Only the calls matter.
}

// removeDeadSources keeps the blob service from directing downloads to workers that the leader has lost.
func (s *Server) removeDeadSources(ctx context.Context, _ time.Duration) {
	if peers, err := callLeader(ctx, s, api.ListPeers, s.listPeers); err == nil {
		s.blobs.RetainSources(peers.Incarnations)
	}
}

func (s *Server) advanceScheduler(ctx context.Context, elapsed time.Duration) {
	var commands []ledger.Command
	_ = s.useScheduler(func(current *scheduler.Scheduler, _ *ledger.Ledger) error { // A follower has nothing to do.
		commands = current.AdvanceClock(elapsed)
		return nil
	})
	for _, command := range commands {
		if _, err := s.proposeCommand(ctx, command); err != nil {
			return // The scheduler repeats the command, or is gone.
		}
	}
}

// expireJobs removes the jobs that are past retention. Each storage node then collects their blobs.
func (s *Server) expireJobs(ctx context.Context, _ time.Duration) {
	limit := readLedger(s.machine, func(state *ledger.Ledger) *time.Time {
		retention := s.config.Retention
		if len(state.Jobs) >= s.config.Limits.RetainedJobCount*9/10 {
			retention = min(retention, pressureRetention)
		}
		if limit := time.Now().Add(-retention); state.HasExpiredJobs(limit) {
			return &limit
		}
		return nil
	})
	if limit == nil {
		return
	}
	// A follower's proposal fails, and a failed one is repeated in the next period.
	if _, err := s.proposeCommand(ctx, ledger.Command{Expire: limit}); err == nil {
		s.config.Logger.Info("removed the jobs past retention", "finished_before", *limit)
	}
}

// logUnreachablePeers tells the operator which coordinators this one waits for.
func (s *Server) logUnreachablePeers(ctx context.Context, _ time.Duration) {
	// Followers do not talk to each other, so only a follower without a quorum has anything to report.
	if s.requireLeadership() != nil && s.synchronizeLedger(ctx) == nil || ctx.Err() != nil {
		return
	}
	status := s.getStatus()
	for _, member := range status.Members {
		if member.State == replication.Unreachable {
			s.config.Logger.Warn("coordinator is unreachable; start it, or start a replacement with --replace", "peer", member.Address,
				"has_leader", status.Leader != "")
		}
	}
}
