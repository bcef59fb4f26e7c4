package scheduler

import (
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
)

func TestErrorIsConfirmedOnAnotherWorkerIfThereIsOne(t *testing.T) {
	for _, confirmingName := range []string{"first", "second"} {
		l := newTestLeader(t)
		id := l.submitJob("ada", "night", 1)
		l.getWorker(confirmingName)
		l.requireGrants("first", id)
		l.Scheduler.FailUnit(api.FailRequest{WorkerName: "first", ID: id, HasResultError: true})
		l.workers["first"].Running = nil
		if l.advanceTime(time.Second); confirmingName != "first" {
			l.requireGrants("first")
		}
		var grants []api.Grant
		_, err := l.Scheduler.RequestUnits(api.LeaseRequest{Worker: *l.workers[confirmingName], UnitCount: 1},
			func(response api.LeaseResponse) { grants = response.Grants })
		if l.requireNoError(err); len(grants) != 1 || !grants[0].MayCommitError {
			t.Errorf("worker %s has the grants %+v, expected one with MayCommitError", confirmingName, grants)
		}
	}
}

func TestFullStorageSuspendsNoWorkerAndEndsNoJob(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 1)
	for range 2 * maximumFailureCount {
		l.requireGrants("worker", id)
		l.Scheduler.FailUnit(api.FailRequest{WorkerName: "worker", ID: id, IsStorageFull: true})
		l.workers["worker"].Running = nil
		l.requireWorker("worker", api.WorkerActive, "")
		l.advanceTime(maximumSuspension)
	}
}

func TestWorkerDoesNotConfirmItsOwnErrorThroughItsQueue(t *testing.T) {
	l := newTestLeader(t)
	for cost := range 20 {
		l.submitJob("ada", "night", 1+cost)
	}
	l.getWorker("second")
	l.pollUnits("first", 20)
	for _, id := range l.workers["first"].Running {
		l.Scheduler.FailUnit(api.FailRequest{WorkerName: "first", ID: id, HasResultError: true})
	}
	l.workers["first"].Running = nil
	l.advanceTime(time.Second)
	id := l.submitJob("ada", "night", 21)
	var grants []api.Grant
	_, err := l.Scheduler.RequestUnits(api.LeaseRequest{Worker: *l.workers["first"], UnitCount: 1, QueueCount: 1},
		func(response api.LeaseResponse) { grants = response.Grants })
	if l.requireNoError(err); len(grants) != 1 || grants[0].ID != id {
		t.Errorf("worker first has %d grants, expected only the new unit %v", len(grants), id)
	}
}

func TestErrorWaitsForTheOtherWorker(t *testing.T) {
	for _, state := range []string{"drained", "lost", "lost before an election", "failed"} {
		t.Run(state, func(t *testing.T) {
			l := newTestLeader(t)
			id := l.submitJob("ada", "night", 1)
			switch l.getWorker("second"); state {
			case "drained":
				l.applyCommand(ledger.Command{Drain: &api.DrainRequest{WorkerName: "second", IsDraining: true}})
			case "lost", "lost before an election":
				l.advanceTime(time.Second)
				delete(l.workers, "second")
			case "failed":
				l.requireGrants("second", id)
				l.Scheduler.FailUnit(api.FailRequest{WorkerName: "second", ID: id})
				l.workers["second"].Running = nil
			}
			if l.advanceTime(2 * workerTimeout); state == "lost before an election" {
				l.SetLeading(false)
				l.SetLeading(true)
				l.advanceTime(2 * workerTimeout)
			}
			l.requireGrants("first", id)
			l.Scheduler.FailUnit(api.FailRequest{WorkerName: "first", ID: id, HasResultError: true})
			l.workers["first"].Running = nil
			l.advanceTime(absenceTimeout / 2)
			l.requireGrants("first")
			if l.advanceTime(absenceTimeout); state == "failed" {
				l.requireGrants("second", id)
			} else {
				l.requireGrants("first", id)
			}
		})
	}
}
