package coordinator

import (
	"crypto/rand"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/scheduler"
	"lakemoor.example/crashcut/internal/job"
)

// machine shares a scheduler.Machine between the replica and the request handlers.
type machine struct {
	logger  *slog.Logger
	metrics *metrics

	// isLeading, revokedKeys and release are copies from state that every request reads, without waiting for mutex.
	isLeading   atomic.Bool
	revokedKeys atomic.Pointer[map[string]bool]
	release     atomic.Pointer[ledger.Release]

	// leadershipID is a copy from election for each proposal.
	leadershipID atomic.Pointer[string]

	watchers jobWatchers
	quota    ledgerQuota

	mutex sync.RWMutex
	state *scheduler.Machine
	// election is the ledger as of the latest change of role.
	election api.LedgerObservation
	// finishedJobs has the jobs that became final during RunExclusively, as they were then.
	finishedJobs []ledger.Job
}

func newMachine(logger *slog.Logger, metrics *metrics) *machine {
	m := &machine{logger: logger, metrics: metrics, state: scheduler.NewMachine()}
	m.copyLedgerFields()
	return m
}

// copyLedgerFields requires m.mutex. The ledger only adds revoked keys.
func (m *machine) copyLedgerFields() {
	if copied := m.release.Load(); copied == nil || *copied != m.state.Ledger.Release {
		m.release.Store(new(m.state.Ledger.Release))
	}
	if copied := m.revokedKeys.Load(); copied == nil || len(*copied) != len(m.state.Ledger.Revoked) {
		m.revokedKeys.Store(new(maps.Clone(m.state.Ledger.Revoked)))
	}
}

// RunExclusively implements replication.StateMachine. With the lock taken for each command, each would wait
// behind all lease requests; see journal/scheduling.md.
func (m *machine) RunExclusively(apply func() error) error {
	m.mutex.Lock()
	err := apply()
	finishedJobs := m.finishedJobs
	m.finishedJobs = nil
	m.mutex.Unlock()
	for _, record := range finishedJobs {
		m.logger.Info("job finished", "job_id", record.ID, "name", record.Name, "developer", record.Developer, "status", record.Status,
			"finding_count", len(record.Summary.Findings), "unit_count", record.CommittedUnitCount, "error", record.Error)
	}
	return err
}

// Apply implements replication.StateMachine.
func (m *machine) Apply(index uint64, command []byte) (any, error) {
	result, err := m.state.Apply(index, command)
	m.copyLedgerFields()
	effect, _ := result.(ledger.Effect)
	m.quota.growthBytes.Add(int64(len(command)))
	if !m.isLeading.Load() { // The leader has counted the copies of results when it admitted them.
		m.quota.growthBytes.Add(int64(len(effect.Submitted)) * job.MaximumSummaryBytes)
	}
	for _, record := range effect.Finished {
		m.watchers.notifyWatchers(record.ID)
	}
	if m.isLeading.Load() {
		if effect.Committed != nil {
			m.metrics.committedUnits.Inc()
		}
		for _, record := range effect.Finished {
			m.finishedJobs = append(m.finishedJobs, *record)
		}
	}
	return result, err
}

// Capture implements replication.StateMachine.
func (m *machine) Capture() func() ([]byte, error) { return readLedger(m, (*ledger.Ledger).Capture) }

// Restore implements replication.StateMachine.
func (m *machine) Restore(snapshot []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	defer m.copyLedgerFields()
	m.quota.growthBytes.Add(int64(len(snapshot)))
	return m.state.Restore(snapshot)
}

// SetLeading implements replication.StateMachine.
func (m *machine) SetLeading(isLeading bool) {
	m.logger.Info("leadership changed", "is_leader", isLeading)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state.SetLeading(isLeading)
	m.election = api.LedgerObservation{LeadershipID: rand.Text(), Revision: m.state.Ledger.Revision}
	m.leadershipID.Store(new(m.election.LeadershipID))
	m.isLeading.Store(isLeading)
}

// readLedger returns the result of read, which must not keep the ledger.
func readLedger[Result any](m *machine, read func(*ledger.Ledger) Result) Result {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return read(m.state.Ledger)
}

func (m *machine) openView() *ledger.View { return readLedger(m, (*ledger.Ledger).OpenView) }

// cancelRequest also works on a deposed leader. A scheduler that has been discarded has answered all its requests.
func (m *machine) cancelRequest(request *scheduler.Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.state.Scheduler != nil {
		m.state.Scheduler.CancelRequest(request)
	}
}

// useScheduler calls use with exclusive access to the scheduler, or redirects the caller to the leader.
func (s *Server) useScheduler(use func(*scheduler.Scheduler, *ledger.Ledger) error) error {
	s.machine.mutex.Lock()
	defer s.machine.mutex.Unlock()
	if s.machine.state.Scheduler == nil || s.isDeposed() {
		return s.newRedirection()
	}
	return use(s.machine.state.Scheduler, s.machine.state.Ledger)
}

func (s *Server) requireLeadership() error {
	if !s.machine.isLeading.Load() || s.isDeposed() {
		return s.newRedirection()
	}
	return nil
}
