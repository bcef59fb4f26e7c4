package scheduler

import (
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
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
