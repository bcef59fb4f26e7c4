package coordinator

import (
	"context"
	"fmt"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/backup"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/scheduler"
)

// Coordinators whose directories have all been copied back cannot notice that by themselves. Workers and storage nodes
// keep an observation of the ledger. A leader has, at its election, all that earlier leaders have committed. So a later
// revision from another leadership proves a rollback, unless that leadership is a later one, which a quorum read excludes.
// Once the new history has passed that revision, the leadership that the ledger has recorded for it is the proof.

func (s *Server) compareLedger(ctx context.Context, observed api.LedgerObservation) (api.LedgerObservation, error) {
	election, current, err := s.getLeadership()
	if err != nil {
		return current, err
	}
	contradiction := "but the ledger has other changes up to that revision"
	if !readLedger(s.machine, func(committed *ledger.Ledger) bool { return committed.HasDivergedFrom(observed) }) {
		if observed.LeadershipID == election.LeadershipID || observed.Revision <= election.Revision {
			return current, nil
		}
		if err := s.synchronizeLedger(ctx); err != nil {
			return current, err
		}
		if confirmed, _, err := s.getLeadership(); err != nil || confirmed != election {
			return current, s.newRedirection()
		}
		contradiction = fmt.Sprintf("but the leader was elected with revision %d", election.Revision)
	}
	caller := getCaller(ctx)
	s.recordRollback(fmt.Sprintf("the ledger has lost acknowledged changes: a node with the credential %q (serial %s) has seen revision %d, "+
		"%s; the coordinators' directories are earlier copies or new. "+
		"Stop all nodes, and pass the latest directories to 'crashcut cluster restore'",
		caller.Name, caller.Serial, observed.Revision, contradiction))
	return current, s.getRollbackError()
}

// getLeadership returns the ledger as of this coordinator's election and as of now, or a redirection.
func (s *Server) getLeadership() (election, current api.LedgerObservation, err error) {
	err = s.useScheduler(func(_ *scheduler.Scheduler, committed *ledger.Ledger) error {
		election = s.machine.election
		current = api.LedgerObservation{
			LeadershipID: election.LeadershipID, Revision: committed.Revision, ProposerID: committed.GetLatestLeadershipID(),
		}
		return nil
	})
	return election, current, err
}

// recordRollback keeps the first description that is not empty, until the operator removes backup.RollbackFileName.
func (s *Server) recordRollback(description string) {
	if description != "" && s.rollback.CompareAndSwap(nil, &description) {
		s.config.Logger.Error("the cluster serves no jobs", "error", description)
		if err := backup.WriteRollback(s.config.DataDirectory, description); err != nil {
			s.config.Logger.Error("the proof of the rollback was not saved, and a restart can lose it", "error", err)
		}
	}
}

// loadRollback adopts the description that recordRollback has saved in an earlier process.
func (s *Server) loadRollback() error {
	description, err := backup.ReadRollback(s.config.DataDirectory)
	if description != "" {
		s.rollback.Store(new(description + " on " + s.config.Address))
		s.config.Logger.Error("the cluster serves no jobs", "error", s.describeRollback())
	}
	return err
}

// describeRollback returns the empty string unless a rollback is known.
func (s *Server) describeRollback() string {
	if description := s.rollback.Load(); description != nil {
		return *description
	}
	return ""
}

// getRollbackError is Unavailable, so that workers stay and keep their observations.
func (s *Server) getRollbackError() error {
	if description := s.describeRollback(); description != "" {
		return api.NewError(api.Unavailable, "%s", description)
	}
	return nil
}
