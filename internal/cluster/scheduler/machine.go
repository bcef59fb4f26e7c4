package scheduler

import "lakemoor.example/crashcut/internal/cluster/ledger"

// Machine is a coordinator's whole deterministic state: the ledger and, while it leads, a scheduler that
// follows the ledger. It is not safe for concurrent use.
type Machine struct {
	Ledger *ledger.Ledger
	Policy Policy
	// Scheduler is nil unless the coordinator leads.
	Scheduler *Scheduler
}

// NewMachine returns a follower with an empty ledger.
func NewMachine() *Machine { return &Machine{Ledger: ledger.New()} }

// Apply executes an encoded ledger.Command, and returns its ledger.Effect.
func (m *Machine) Apply(index uint64, data []byte) (any, error) {
	command, err := ledger.DecodeCommand(data)
	if err != nil {
		return nil, err
	}
	effect := m.Ledger.Apply(index, command)
	if m.Scheduler != nil {
		if command.Complete != nil {
			m.Scheduler.recordSuccess(command.Complete)
		}
		if effect.Committed != nil {
			m.Scheduler.recordCommit(m.Scheduler.findUnit(*effect.Committed), command.Complete)
		}
		m.Scheduler.ObserveEffect(effect)
	}
	return effect, nil
}

// Capture returns the function that encodes the present ledger.
func (m *Machine) Capture() func() ([]byte, error) { return m.Ledger.Capture() }

// Restore replaces the ledger of a follower.
func (m *Machine) Restore(snapshot []byte) error {
	restored, err := ledger.Restore(snapshot)
	if err == nil {
		m.Ledger = restored
	}
	return err
}

// SetLeading creates or discards the scheduler.
func (m *Machine) SetLeading(isLeading bool) {
	if isLeading {
		m.Scheduler = New(m.Ledger, m.Policy)
	} else {
		m.Scheduler.cancelRequests()
		m.Scheduler = nil
	}
}
