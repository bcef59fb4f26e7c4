package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/scheduler"
)

// Coordinators whose directories have all been copied back cannot notice that by themselves. Workers and storage nodes
// keep an observation of the ledger. A leader has, at its election, all that earlier leaders have committed. So a later
// revision from another leadership proves a rollback, unless that leadership is a later one, which a quorum read excludes.

// rollbackFileName has the description of a proved rollback as text. The proof cannot be repeated after a restart, because
// the new history may have passed the observed revision by then.
const rollbackFileName = "ledger-rollback.txt"

func (s *Server) compareLedger(ctx context.Context, observed api.LedgerObservation) (api.LedgerObservation, error) {
	election, revision, err := s.getLeadership()
	current := api.LedgerObservation{LeadershipID: election.LeadershipID, Revision: revision}
	if err != nil || observed.LeadershipID == election.LeadershipID || observed.Revision <= election.Revision {
		return current, err
	}
	if err := s.synchronizeLedger(ctx); err != nil {
		return current, err
	}
	if confirmed, _, err := s.getLeadership(); err != nil || confirmed != election {
		return current, s.newRedirection()
	}
	caller := getCaller(ctx)
	s.recordRollback(fmt.Sprintf("the ledger has lost acknowledged changes: a node with the credential %q (serial %s) has seen revision %d, "+
		"but the leader was elected with revision %d; the coordinators' directories are earlier copies or new. "+
		"Stop all nodes, and pass the latest directories to 'crashcut cluster restore'",
		caller.Name, caller.Serial, observed.Revision, election.Revision))
	return current, s.getRollbackError()
}

// getLeadership returns the ledger as of this coordinator's election and its present revision, or a redirection.
func (s *Server) getLeadership() (election api.LedgerObservation, revision uint64, err error) {
	err = s.useScheduler(func(_ *scheduler.Scheduler, committed *ledger.Ledger) error {
		election, revision = s.machine.election, committed.Revision
		return nil
	})
	return election, revision, err
}

// recordRollback keeps the first description that is not empty, until the operator removes rollbackFileName.
func (s *Server) recordRollback(description string) {
	if description != "" && s.rollback.CompareAndSwap(nil, &description) {
		s.config.Logger.Error("the cluster serves no jobs", "error", description)
		if err := durable.WriteFile(filepath.Join(s.config.DataDirectory, rollbackFileName), []byte(description)); err != nil {
			s.config.Logger.Error("the proof of the rollback was not saved, and a restart can lose it", "error", err)
		}
	}
}

// loadRollback adopts the description that recordRollback has saved in an earlier process.
func (s *Server) loadRollback() error {
	path := filepath.Join(s.config.DataDirectory, rollbackFileName)
	description, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		s.rollback.Store(new(fmt.Sprintf("%s (recorded in %s on %s)", description, path, s.config.Address)))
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
