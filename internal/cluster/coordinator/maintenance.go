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
	// The ages of the jobs advance agingStepCount times per retention, and at least once per retentionInterval.
	agingStepCount    = 10
	retentionInterval = time.Minute
	// maximumAgingStep bounds the effect of a monotonic clock that jumps.
	maximumAgingStep = 2 * retentionInterval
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
	repeat(schedulerInterval, s.raiseRelease)
	repeat(min(retentionInterval, max(s.config.Retention/agingStepCount, schedulerInterval)), s.expireJobs)
	repeat(warningInterval, s.logUnreachablePeers)
	repeat(multiplex.SilenceTimeout/2, s.keepPeersConnected)
	repeat(healthInterval, s.checkLeaderHealth)
	repeat(latencyProbeInterval, s.probeLatencies)
	repeat(healthInterval, s.checkDeposition)
	repeat(api.HeartbeatInterval, s.removeDeadSources)
}

// keepPeersConnected spares an election the handshakes between the followers, which otherwise exchange nothing.
// It also logs those of another release.
func (s *Server) keepPeersConnected(ctx context.Context, _ time.Duration) {
	_, err := s.describePeers(ctx, s.getStatus().GetAddresses())
	if api.HasCode(err, api.Invalid) || api.HasCode(err, api.Forbidden) {
		s.config.Logger.Error("a coordinator is incompatible, and counts as dead", "error", err)
	}
}

// removeDeadSources keeps the blob service from directing downloads to workers that the leader has lost.
// It also adopts a rollback that the leader knows.
func (s *Server) removeDeadSources(ctx context.Context, _ time.Duration) {
	if peers, err := callLeader(ctx, s, api.ListPeers, s.listPeers); err == nil {
		s.blobs.RetainSources(peers.Incarnations)
		s.recordRollback(peers.Rollback)
	}
}

func (s *Server) advanceScheduler(ctx context.Context, elapsed time.Duration) {
	if s.getRollbackError() != nil { // All workers are refused, so the scheduler would abandon each job.
		return
	}
	var commands []ledger.Command
	var warnings []string
	_ = s.useScheduler(func(current *scheduler.Scheduler, _ *ledger.Ledger) error { // A follower has nothing to do.
		commands = current.AdvanceClock(elapsed)
		warnings = current.TakeWarnings()
		return nil
	})
	for _, warning := range warnings {
		s.config.Logger.Warn("results differ", "cause", warning)
	}
	for _, command := range commands {
		if command.Repudiation != nil {
			s.config.Logger.Error("committed results are evaluated again", "cause", command.Repudiation.Reason)
		}
		if _, err := s.proposeCommand(ctx, command); err != nil {
			return // The scheduler repeats the command, or is gone.
		}
	}
}

// ledgerObservation is a log index, and a monotonic time at which it had been applied.
type ledgerObservation struct {
	revision   uint64
	observedAt time.Time
}

// expireJobs counts the time since its previous call, and removes the jobs that are past retention. Each storage node
// then collects their blobs. It runs on one goroutine.
func (s *Server) expireJobs(ctx context.Context, _ time.Duration) {
	if previous := s.agingStart; !previous.observedAt.IsZero() && s.getRollbackError() == nil &&
		readLedger(s.machine, (*ledger.Ledger).NeedsAging) {
		aging := ledger.Aging{
			Revision: previous.revision, Elapsed: min(time.Since(previous.observedAt), maximumAgingStep), Retention: s.config.Retention,
		}
		// A follower's proposal fails. The time of a failed one is not counted.
		if effect, _ := s.proposeCommand(ctx, ledger.Command{Aging: &aging}); effect.ExpiredJobCount > 0 {
			s.config.Logger.Info("removed the jobs past retention", "job_count", effect.ExpiredJobCount)
		}
	}
	s.agingStart = readLedger(s.machine, func(state *ledger.Ledger) ledgerObservation { return ledgerObservation{state.Revision, time.Now()} })
}

// logUnreachablePeers tells the operator which coordinators this one waits for.
func (s *Server) logUnreachablePeers(ctx context.Context, _ time.Duration) {
	// Followers do not talk to each other, so only a follower without a quorum has anything to report.
	if s.requireLeadership() != nil && s.synchronizeLedger(ctx) == nil || ctx.Err() != nil {
		return
	}
	status := s.getStatus()
	if status.HasLostMajority {
		s.config.Logger.Error("the cluster cannot start", "error", errLostMajority)
	}
	if status.IsJoining {
		s.config.Logger.Warn("this replacement has not joined; the replaced coordinator must be stopped, and a majority must run with their ledgers",
			"replaced_address", s.config.ReplacedAddress, "coordinators", status.GetAddresses())
		return
	}
	for _, member := range status.Members {
		if member.State == replication.Unreachable {
			s.config.Logger.Warn("coordinator is unreachable; start it, or start a replacement with --replace", "peer", member.Address,
				"has_leader", status.Leader != "")
		}
	}
}
