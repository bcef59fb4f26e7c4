package scheduler

import (
	"maps"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// departure is the last view of a worker process that this leader no longer has, or has never heard from.
type departure struct {
	view          api.Worker
	lastContactAt time.Duration
}

// inheritWorkers counts each worker of the ledger as departed, until it registers.
func (s *Scheduler) inheritWorkers() {
	for _, loss := range s.ledger.WorkerLosses {
		s.departures[loss.Name] = departure{loss.Worker, loss.Uptime - s.ledger.Uptime}
	}
	for name, view := range s.ledger.Workers {
		view.State, view.Fault = api.WorkerLost, "no heartbeat since the change of leader"
		s.departures[name] = departure{view: view}
	}
}

// listWorkerChanges returns the ledger.Command.Workers that makes the ledger's workers those of the scheduler.
func (s *Scheduler) listWorkerChanges() (changes []api.Worker) {
	for name, known := range s.ledger.Workers {
		w, departed := s.workersByName[name], s.departures[name]
		if w != nil && w.incarnation != known.Incarnation ||
			w == nil && (s.now > workerTimeout || departed.view.State == api.WorkerStopped) {
			departed.view.Incarnation, departed.view.HeartbeatAge = known.Incarnation, s.now-departed.lastContactAt
			changes = append(changes, departed.view)
		}
	}
	slices.SortFunc(changes, func(a, b api.Worker) int { return strings.Compare(a.Name, b.Name) })
	for _, w := range s.workers {
		if known, isKnown := s.ledger.Workers[w.name]; !isKnown || known.Incarnation != w.incarnation || known.IsTrusted != w.hasTrust {
			changes = append(changes, api.Worker{
				Name: w.name, Address: w.address, Incarnation: w.incarnation, SlotCount: w.slotCount, Running: []api.UnitID{}, IsTrusted: w.hasTrust,
			})
		}
	}
	maps.DeleteFunc(s.departures, func(name string, departed departure) bool {
		_, isKnown := s.ledger.Workers[name]
		return !isKnown && s.now-departed.lastContactAt >= absenceTimeout
	})
	return changes
}

// ListLostWorkers returns the latest committed loss of each worker, newest first. HeartbeatAge is that at LostAt.
func (s *Scheduler) ListLostWorkers() (workers []api.Worker) {
	for _, loss := range slices.Backward(s.ledger.WorkerLosses) {
		if s.HasWorker(loss.Name) {
			loss.State = api.WorkerReturned
		}
		workers = append(workers, loss.Worker)
	}
	return workers
}
