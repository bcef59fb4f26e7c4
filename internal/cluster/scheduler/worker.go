package scheduler

import (
	"container/list"
	"encoding/binary"
	"net"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
)

// renewalTimeout is the time after which a lease ends if its worker's heartbeats do not list it. It
// covers a heartbeat that was sent before the grant arrived.
const renewalTimeout = 3 * api.HeartbeatInterval

// formerIncarnationCount suffices for a cluster in which all workers have one name.
const formerIncarnationCount = 1024

// worker is one process that has been heard from within workerTimeout.
type worker struct {
	name, address, engine string
	// machine is the host of address.
	machine     string
	incarnation uint64
	// formerIncarnations has those of the latest processes of the same name before this one.
	formerIncarnations []uint64
	slotCount          int
	lastContactAt      time.Duration
	// isSilent means that lastContactAt is older than silenceTimeout.
	isSilent bool

	// isSlow means that the worker has lost against a later copy of a unit, and has not finished one in time since.
	isSlow bool
	reputation
	// audit is nil unless the worker runs one.
	audit *audit

	leases []*lease
	// request is the unanswered long poll, and idleElement the worker's element in idleWorkers.
	request     *Request
	idleElement *list.Element
	// suspension doubles with each consecutive fault.
	suspension, suspendedUntil time.Duration
	suspensionCause            string
	// reportedFault is api.WorkerState.Fault of the latest heartbeat.
	reportedFault    string
	freeScratchBytes int64
	// Until awaitsCommitsUntil, a slot counts as free only when its result is committed. That follows a
	// preemption, and keeps the slot for the result's children instead of another unit that hangs.
	awaitsCommitsUntil time.Duration

	blobs        map[digest.Hash]bool
	hasInventory bool
	// lastJob and lastTarget belong to the latest grants. No other target is announced to the worker before keepsTargetUntil.
	lastJob          *ledger.Job
	lastTarget       digest.Hash
	keepsTargetUntil time.Duration
}

// RecordHeartbeat renews a worker's leases.
func (s *Scheduler) RecordHeartbeat(state api.WorkerState) (api.HeartbeatResponse, error) {
	w, obsolete, err := s.updateWorker(state)
	if err != nil {
		return api.HeartbeatResponse{}, err
	}
	if state.HasStopped {
		s.releaseLeases(w, func(*lease) bool { return true })
		s.removeWorker(w, api.WorkerStopped, "it has stopped")
	}
	w.reportedFault = state.Fault
	s.updateIdleness(w)
	s.releaseLeases(w, func(l *lease) bool { return s.now-l.renewedAt > renewalTimeout })
	s.dispatchUnits()
	return api.HeartbeatResponse{Obsolete: obsolete, NeedsInventory: !w.hasInventory, PeerVersion: s.peerVersion, HasShortTurns: s.hasShortTurns && w.awaitsCommitsUntil > s.now}, nil
}

// updateWorker registers or refreshes a worker, and returns the units that it must stop.
func (s *Scheduler) updateWorker(state api.WorkerState) (w *worker, obsolete []api.UnitID, err error) {
	if w, err = s.registerWorker(state); err != nil {
		return nil, nil, err
	}
	s.slotCount += max(state.SlotCount, 1) - w.slotCount
	w.lastContactAt, w.slotCount, w.freeScratchBytes = s.now, max(state.SlotCount, 1), state.FreeScratchBytes
	s.setSilence(w, false)
	for _, id := range state.Running {
		u := s.findUnit(id)
		if u == nil {
			if !s.keepsAudit(w, id) {
				obsolete = append(obsolete, id)
			}
		} else if l := u.findLease(w); l != nil {
			if l.renewedAt = s.now; l.isPreempted {
				obsolete = append(obsolete, id)
			}
		} else if u.failedWorker != w && !u.hasCopyOn(w) {
			s.counters.AdoptedLeases++
			s.addLease(u, w)
		}
	}

	if state.IsInventory {
		s.removeAllHolders(w)
		w.hasInventory = true
	}
	for _, hash := range state.RemovedBlobs {
		s.removeHolder(hash, w)
	}
	for _, hash := range state.AddedBlobs {
		s.addHolder(hash, w)
	}
	return w, obsolete, nil
}

func (s *Scheduler) registerWorker(state api.WorkerState) (*worker, error) {
	known := s.workersByName[state.Name]
	if known != nil && known.incarnation == state.Incarnation {
		return known, nil
	}
	if view := s.departures[state.Name].view; view.State == api.WorkerStopped && view.Incarnation == state.Incarnation {
		return nil, api.NewError(api.Invalid, "worker %q has stopped", state.Name) // The request was delayed.
	}
	w := &worker{name: state.Name, address: state.Address, incarnation: state.Incarnation, reportedFault: state.Fault,
		engine: state.EngineVersion, blobs: map[digest.Hash]bool{}}
	w.machine, _, _ = net.SplitHostPort(state.Address) // Workers with invalid addresses count as one machine.
	w.canBeWithheld = state.CanBeWithheld
	if stored := s.ledger.Workers[state.Name]; stored.Incarnation == state.Incarnation {
		w.hasTrust = stored.IsTrusted
	}
	if known != nil {
		if slices.Contains(known.formerIncarnations, state.Incarnation) {
			return nil, api.NewError(api.Invalid, "worker name %q is in use by another process at %s", state.Name, known.address)
		}
		w.formerIncarnations = known.formerIncarnations[max(0, len(known.formerIncarnations)+1-formerIncarnationCount):]
		w.formerIncarnations = append(w.formerIncarnations, known.incarnation)
		s.removeWorker(known, api.WorkerLost, "it restarted")
	}
	s.workersByName[w.name], s.workers = w, append(s.workers, w)
	s.engineCounts[w.engine]++
	s.machineCounts[w.machine]++
	s.peers, s.peerVersion = nil, s.peerVersion+hashAddress(w.address)
	return w, nil
}

func (s *Scheduler) removeWorker(w *worker, state api.NodeState, cause string) {
	view := s.describeWorker(w)
	view.State, view.Fault = state, cause
	s.departures[w.name] = departure{view, w.lastContactAt}
	s.slotCount -= w.slotCount
	s.engineCounts[w.engine]--
	s.machineCounts[w.machine]--
	if s.machineCounts[w.machine] == 0 {
		delete(s.machineCounts, w.machine)
	}
	w.endAudit()
	s.engineDepartureTimes[w.engine] = max(s.engineDepartureTimes[w.engine], w.lastContactAt)
	s.CancelRequest(w.request)
	for len(w.leases) > 0 {
		l := w.leases[0]
		s.removeLease(l)
		s.recordLoss(l.unit, w.name, "worker "+w.name+": "+cause)
	}
	s.removeAllHolders(w)
	delete(s.workersByName, w.name)
	s.workers = removeElement(s.workers, w)
	s.peers, s.peerVersion = nil, s.peerVersion-hashAddress(w.address)
}

func (s *Scheduler) expireWorkers() {
	var expired []*worker
	for _, w := range s.workers {
		if s.now-w.lastContactAt > workerTimeout {
			expired = append(expired, w)
		}
		s.setSilence(w, s.now-w.lastContactAt > silenceTimeout)
		s.updateIdleness(w) // A suspension or a drain may have ended.
	}
	for _, w := range expired {
		s.removeWorker(w, api.WorkerLost, "no heartbeat for "+workerTimeout.String())
	}
}

// hashAddress returns an address's term of the peer version. The version is a function of the set of
// workers, so a new leader arrives at the same one.
func hashAddress(address string) uint64 {
	hash := digest.HashBytes([]byte(address))
	return binary.BigEndian.Uint64(hash[:])
}

func (s *Scheduler) addHolder(hash digest.Hash, w *worker) {
	if !hash.IsZero() && !w.blobs[hash] {
		w.blobs[hash], s.holders[hash] = true, append(s.holders[hash], w)
	}
}

func (s *Scheduler) removeHolder(hash digest.Hash, w *worker) {
	delete(w.blobs, hash)
	if s.holders[hash] = removeElement(s.holders[hash], w); len(s.holders[hash]) == 0 {
		delete(s.holders, hash)
		delete(s.fetchDurations, hash)
	}
}

func (s *Scheduler) removeAllHolders(w *worker) {
	for hash := range w.blobs {
		s.removeHolder(hash, w)
	}
}

// ListPeers returns the sorted addresses of the workers, which the caller must not modify.
func (s *Scheduler) ListPeers() []string {
	if s.peers == nil {
		for _, w := range s.workers {
			s.peers = append(s.peers, w.address)
		}
		slices.Sort(s.peers)
	}
	return s.peers
}

// ListIncarnations returns the incarnation of each worker.
func (s *Scheduler) ListIncarnations() []uint64 {
	incarnations := make([]uint64, len(s.workers))
	for index, w := range s.workers {
		incarnations[index] = w.incarnation
	}
	return incarnations
}

// GetPeerVersion returns a hash of the result of ListPeers.
func (s *Scheduler) GetPeerVersion() uint64 { return s.peerVersion }

// HasWorker reports whether a worker of that name is registered.
func (s *Scheduler) HasWorker(name string) bool { return s.workersByName[name] != nil }
