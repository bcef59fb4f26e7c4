package scheduler

import (
	"cmp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/cluster/api"
)

func (s *Scheduler) describeWorker(w *worker) api.Worker {
	view := api.Worker{
		Name: w.name, Address: w.address, State: api.WorkerActive, Fault: cmp.Or(s.ledger.DefectiveWorkers[w.name], w.reportedFault, w.suspensionCause), SlotCount: w.slotCount,
		Running: []api.UnitID{}, IsDraining: s.ledger.Draining[w.name], BlobCount: len(w.blobs), HeartbeatAge: s.now - w.lastContactAt,
		Incarnation: w.incarnation, EngineVersion: w.engine, IsTrusted: s.isTrusted(w), IsSlow: w.isSlow,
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
