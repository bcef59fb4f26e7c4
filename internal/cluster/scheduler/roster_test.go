package scheduler

import (
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
)

func TestWorkerThatDiesWithTheLeaderIsListedAsLost(t *testing.T) {
	l := newTestLeader(t)
	for _, name := range []string{"dead", "restarted", "intact"} {
		l.getWorker(name)
	}
	l.advanceTime(time.Second)
	delete(l.workers, "dead")
	l.workers["restarted"].Incarnation++
	for range 2 {
		snapshot, err := l.Capture()()
		l.requireNoError(err)
		l.Machine = NewMachine()
		l.requireNoError(l.Restore(snapshot))
		l.SetLeading(true)
		l.advanceTime(time.Second)
	}
	l.advanceTime(workerTimeout)
	lost := l.Scheduler.ListLostWorkers()
	if len(lost) != 2 || lost[0].Name != "dead" || lost[0].State != api.WorkerLost || lost[1].State != api.WorkerReturned {
		t.Errorf("the lost workers are %+v, expected the dead and the restarted one", lost)
	}
}

func TestStoppedWorkersCountNoLoss(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 1)
	for incarnation := range uint64(2 * maximumLossCount) {
		state := l.getWorker("preempted")
		state.Incarnation = incarnation
		l.requireGrants(state.Name, id)
		l.advanceTime(time.Second)
		state.HasStopped = true
		_, err := l.Scheduler.RecordHeartbeat(*state)
		l.requireNoError(err)
		clear(l.workers)
	}
	l.advanceTime(time.Minute)
	if l.requireStatus(id, report.Running, ""); len(l.Scheduler.ListLostWorkers())+len(l.Ledger.Workers) > 0 {
		t.Errorf("the ledger has the workers %v and the losses %v", l.Ledger.Workers, l.Ledger.WorkerLosses)
	}
}

func TestJobRunsOnlyOnWorkersOfItsEngine(t *testing.T) {
	l := newTestLeader(t)
	ids := map[string]api.UnitID{}
	for _, l.engine = range []string{"6", "7", "8"} {
		ids[l.engine] = l.submitJob("ada", "night", 1+len(ids))
	}
	for _, engine := range []string{"7", "6"} {
		l.getWorker(engine).EngineVersion = engine
		l.requireGrants(engine, ids[engine])
	}
	l.pollUnits("6", 1)
	l.advanceTime(absenceTimeout + time.Second)
	if l.requireStatus(ids["8"], report.Incomplete, "engine version 8"); len(l.workers["6"].Running) != 1 {
		t.Errorf("the worker runs %v, expected only the unit of its engine", l.workers["6"].Running)
	}
}

func TestQueuedJobOutlastsARestartOfItsEnginesLastWorker(t *testing.T) {
	l := newTestLeader(t)
	l.engine = "6"
	id := l.submitJob("ada", "night", 1)
	stopped := l.getWorker("earlier")
	stopped.EngineVersion, l.getWorker("later").EngineVersion = "6", "7"
	l.advanceTime(2 * absenceTimeout)
	stopped.HasStopped = true
	_, err := l.Scheduler.RecordHeartbeat(*stopped)
	l.requireNoError(err)
	delete(l.workers, stopped.Name)
	l.advanceTime(absenceTimeout - time.Second)
	l.requireGrants("later")
	l.advanceTime(200 * time.Millisecond)
	l.requireStatus(id, report.Queued, "")
	l.advanceTime(2 * time.Second)
	l.requireGrants("later")
	l.advanceTime(time.Second)
	l.requireStatus(id, report.Incomplete, "engine version 6")
}
