package coordinator

import (
	"context"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
)

// getRelease returns the ledger.Release of the next command.
func (s *Server) getRelease() ledger.Release {
	// The jobs that a migration repeats must have the engine of the workers.
	if !s.machine.release.Load().Includes(ledger.OldestRelease) && (s.arePeersUpgraded.Load() || s.isNewCluster()) {
		return s.config.Release
	}
	if release := *s.machine.release.Load(); release.Includes(ledger.OldestRelease) {
		return release
	}
	return ledger.OldestRelease
}

// isNewCluster reports whether there is nothing that an earlier release could return to, so that a peer which does not
// answer does not matter. Only a leader knows that its ledger is complete.
func (s *Server) isNewCluster() bool {
	return s.machine.isLeading.Load() && !s.hasSeenEarlierPeer.Load() &&
		readLedger(s.machine, func(state *ledger.Ledger) bool { return state.Revision == 0 })
}

// migrateLedger precedes each read of jobs and each grant, so that neither sees a ledger before ledger.OldestRelease.
func (s *Server) migrateLedger(ctx context.Context) error {
	if s.machine.release.Load().Includes(ledger.OldestRelease) || !readLedger(s.machine, (*ledger.Ledger).NeedsMigration) {
		return nil
	}
	_, err := s.proposeCommand(ctx, ledger.Command{})
	return err
}

// raiseRelease ends a rolling upgrade of the coordinators, once each of them runs this release. So does a cluster that is
// restored from the earlier release. Followers observe their peers too, so that the death of one does not prevent the raise.
func (s *Server) raiseRelease(ctx context.Context, _ time.Duration) {
	if s.machine.release.Load().Includes(s.config.Release) {
		return
	}
	s.observePeerReleases(ctx)
	if !s.arePeersUpgraded.Load() || s.requireLeadership() != nil || s.getRelease().Includes(s.config.Release) {
		return
	}
	if _, err := s.proposeCommand(ctx, ledger.Command{Release: s.config.Release}); err == nil {
		s.config.Logger.Info("all coordinators are upgraded; the earlier release cannot start again", "release", s.config.Release)
	}
}

func (s *Server) observePeerReleases(ctx context.Context) {
	peers, err := s.describePeers(ctx, s.getStatus().GetAddresses())
	if slices.ContainsFunc(peers, func(d groupDescription) bool { return !d.Release.Includes(s.config.Release) }) {
		s.hasSeenEarlierPeer.Store(true)
		s.arePeersUpgraded.Store(false)
	} else if err == nil {
		s.arePeersUpgraded.Store(true)
	}
}

// checkEngine returns why the cluster accepts no job of a client with engine, or nil.
func (s *Server) checkEngine(ctx context.Context, engine string) *api.Error {
	if !s.getRelease().Includes(ledger.Release{EngineVersion: engine}) {
		s.raiseRelease(ctx, 0)
	}
	release := s.getRelease()
	switch {
	case release.HasRetired(engine):
		return api.NewError(api.Invalid, "the cluster has engine version %s, and the client an earlier one; "+
			"upgrade crashcut and rebuild the target", release.EngineVersion)
	case !release.Includes(ledger.Release{EngineVersion: engine}):
		return api.NewError(api.Invalid, "the cluster has engine version %s, and the client %.20s; "+
			"upgrade all coordinators first, or use their release of crashcut", release.EngineVersion, engine)
	}
	return nil
}
