package scheduler

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// A lost worker is listed for one night, and the list is bounded.
const (
	lostWorkerRetention    = 16 * time.Hour
	maximumLostWorkerCount = 1000
)

// lostWorker is the last view of a worker process that has timed out or has been replaced by a restart.
type lostWorker struct {
	view    api.Worker
	heardAt time.Duration
}

func (s *Scheduler) recordLostWorker(w *worker, cause string) {
	view := s.describeWorker(w)
	view.State, view.Fault = api.WorkerLost, cause
	s.lostWorkers = slices.DeleteFunc(s.lostWorkers, func(lost lostWorker) bool { return lost.view.Name == w.name })
	s.lostWorkers = append(s.lostWorkers[max(0, len(s.lostWorkers)+1-maximumLostWorkerCount):], lostWorker{view, w.heardAt})
}

func (s *Scheduler) describeWorker(w *worker) api.Worker {
	view := api.Worker{
		Name: w.name, Address: w.address, State: api.WorkerActive, Fault: cmp.Or(w.reportedFault, w.suspensionCause), SlotCount: w.slotCount,
		Running: []api.UnitID{}, IsDraining: s.ledger.Draining[w.name], BlobCount: len(w.blobs), HeartbeatAge: s.now - w.heardAt,
	}
	for _, l := range w.leases {
		view.Running = append(view.Running, l.unit.getID())
	}
	switch {
	case view.IsDraining && len(view.Running) > 0:
		view.State = api.WorkerDraining
	case view.IsDraining:
		view.State = api.WorkerDrained
	case s.isSuspended(w):
		view.State = api.WorkerSuspended
	}
	return view
}

// ListWorkers returns the live workers, sorted by name.
func (s *Scheduler) ListWorkers() []api.Worker {
	workers := make([]api.Worker, len(s.workers))
	for index, w := range s.workers {
		workers[index] = s.describeWorker(w)
	}
	slices.SortFunc(workers, func(a, b api.Worker) int { return strings.Compare(a.Name, b.Name) })
	return workers
}

// ListKnownWorkers returns the live and then the lost workers.
func (s *Scheduler) ListKnownWorkers() []api.Worker {
	return append(s.ListWorkers(), s.ListLostWorkers()...)
}

// listInheritedLosses returns the workers that an earlier leader has lost, or had and that have not reached this one.
func (s *Scheduler) listInheritedLosses() (losses []lostWorker) {
	isListed := map[string]bool{}
	for _, lost := range s.lostWorkers {
		isListed[lost.view.Name] = true
	}
	for _, view := range s.inheritedWorkers {
		wasLive := view.State != api.WorkerLost && view.State != api.WorkerReturned
		if isListed[view.Name] || wasLive && (s.HasWorker(view.Name) || s.now < workerTimeout) {
			continue
		}
		if view.State = api.WorkerLost; wasLive {
			view.Fault = "no heartbeat since the change of leader"
		}
		isListed[view.Name], losses = true, append(losses, lostWorker{view, -view.HeartbeatAge})
	}
	losses = losses[:min(len(losses), maximumLostWorkerCount-len(s.lostWorkers))]
	slices.Reverse(losses)
	return losses
}

// ListLostWorkers returns the latest loss of each worker, newest first.
func (s *Scheduler) ListLostWorkers() (workers []api.Worker) {
	for _, lost := range slices.Backward(append(s.listInheritedLosses(), s.lostWorkers...)) {
		if s.HasWorker(lost.view.Name) {
			lost.view.State = api.WorkerReturned
		}
		if lost.view.HeartbeatAge = s.now - lost.heardAt; lost.view.HeartbeatAge < lostWorkerRetention {
			workers = append(workers, lost.view)
		}
	}
	return workers
}
