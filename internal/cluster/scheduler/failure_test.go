package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

func (l *testLeader) reportMissingProgram(name string, id api.UnitID) {
	l.Scheduler.FailUnit(api.FailRequest{WorkerName: name, ID: id, Message: "sqlite3: not found", IsProgramMissing: true})
	l.workers[name].Running = nil
}

func (l *testLeader) requireWorker(name string, state api.NodeState, fault string) {
	l.t.Helper()
	workers := append(l.Scheduler.ListWorkers(), l.Scheduler.ListLostWorkers()...)
	workers = slices.DeleteFunc(workers, func(w api.Worker) bool { return w.Name != name })
	if len(workers) != 1 || workers[0].State != state || !strings.Contains(workers[0].Fault, fault) {
		l.t.Fatalf("worker %s is listed as %+v, expected the state %s and the fault %q", name, workers, state, fault)
	}
}

func TestFailedUnitWaitsForAnotherWorker(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 9)
	l.getWorker("busy")
	l.requireGrants("broken", id)
	l.failUnit("broken", id, false)
	l.advanceTime(time.Minute)
	l.requireGrants("broken", l.submitJob("ada", "night", 1))
	l.requireGrants("busy", id)
}

func TestWorkersWithoutTheProgramAreSuspended(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 1)
	l.getWorker("healthy")
	l.advanceTime(time.Second)
	for index := range 2 * maximumFailureCount {
		l.requireGrants(fmt.Sprint(index), id)
		l.reportMissingProgram(fmt.Sprint(index), id)
	}
	l.requireGrants("healthy", id)
	l.applyCommand(ledger.Command{Complete: &api.CompleteRequest{WorkerName: "healthy", ID: id}})
	l.requireWorker("0", api.WorkerSuspended, "sqlite3: not found")
	l.submitJob("ada", "night", 2)
	l.requireGrants("0")
}

func TestProgramThatNoWorkerHasLeavesTheJobIncomplete(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 1)
	l.getWorker("b")
	for _, name := range []string{"a", "b", "a", "b"} {
		l.advanceTime(time.Second)
		l.requireGrants(name, id)
		l.reportMissingProgram(name, id)
	}
	l.advanceTime(time.Second)
	l.requireStatus(id, report.Incomplete, "sqlite3: not found")
	l.requireWorker("a", api.WorkerActive, "")
}

func TestWorkerGetsNothingWhileItReportsAFault(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 1)
	l.getWorker("a").Fault = "the scratch directory is full"
	l.requireGrants("a")
	l.requireWorker("a", api.WorkerSuspended, "is full")
	l.getWorker("a").Fault = ""
	l.advanceTime(time.Second)
	l.requireGrants("a", id)
}

func TestLostUnitPrecedesItsSiblingsOnce(t *testing.T) {
	l := newTestLeader(t)
	root := l.submitJob("ada", "night", 1)
	l.applyCommand(ledger.Command{Complete: &api.CompleteRequest{ID: root, Result: job.Result{Children: make([]job.Unit, 3)}}})
	for index, expectedPath := range []string{"/0", "/0", "/1"} {
		name := fmt.Sprint(index)
		if l.pollUnits(name, 1); l.workers[name].Running[0].Path != expectedPath {
			t.Fatalf("worker %s got %v, expected the path %s", name, l.workers[name].Running, expectedPath)
		}
		clear(l.workers)
		l.advanceTime(10 * time.Second)
	}
}

func TestLostWorkerStaysListed(t *testing.T) {
	l := newTestLeader(t)
	l.requireGrants("a")
	clear(l.workers)
	l.advanceTime(time.Minute)
	l.requireWorker("a", api.WorkerLost, "")
	l.requireGrants("a")
	if lost := l.Scheduler.ListLostWorkers(); len(lost) != 1 || lost[0].State != api.WorkerReturned {
		t.Errorf("the lost workers are %+v, expected one that has returned", lost)
	}
}

func TestLastAttemptWaitsForTheWorkerWithScratchSpace(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 1)
	for name, mebibytes := range map[string]int64{"a": 48, "b": 48, "c": 48, "large": 120} {
		l.getWorker(name).FreeScratchBytes = mebibytes << 20
	}
	for _, name := range []string{"a", "b"} {
		l.requireGrants(name, id)
		l.failUnit(name, id, false)
		l.advanceTime(time.Second)
	}
	l.requireGrants("c")
	l.requireGrants("large", id)
}

func TestUnitsThatNeverFailedRunOnAWorkerAfterItsFirstFailure(t *testing.T) {
	for _, isOtherLost := range []bool{false, true} {
		l := newTestLeader(t)
		root := l.submitJob("ada", "night", 1)
		l.applyCommand(ledger.Command{Complete: &api.CompleteRequest{ID: root, Result: job.Result{Children: make([]job.Unit, 3)}}})
		getChild := func(path string) api.UnitID { return api.UnitID{JobID: root.JobID, Path: path} }
		l.getWorker("other")
		if l.advanceTime(time.Second); isOtherLost {
			delete(l.workers, "other")
		}
		requireUnit := func(expected ...api.UnitID) {
			if l.Scheduler.CancelRequest(l.pollUnits("failing", 1)); !slices.Equal(l.workers["failing"].Running, expected) {
				t.Fatalf("isOtherLost is %t: the worker runs %v, expected %v", isOtherLost, l.workers["failing"].Running, expected)
			}
		}
		for _, path := range []string{"/0", "/1"} {
			requireUnit(getChild(path))
			l.failUnit("failing", getChild(path), false)
			l.advanceTime(2 * workerTimeout)
		}
		if isOtherLost {
			requireUnit(getChild("/2"))
		} else {
			requireUnit()
		}
	}
}

func TestErrorDoesNotWaitForAStoppedWorker(t *testing.T) {
	l := newTestLeader(t)
	stopped := *l.getWorker("stopped")
	l.advanceTime(time.Second)
	delete(l.workers, "stopped")
	stopped.HasStopped = true
	_, err := l.Scheduler.RecordHeartbeat(stopped)
	l.requireNoError(err)
	id := l.submitJob("ada", "night", 1)
	l.requireGrants("first", id)
	l.Scheduler.FailUnit(api.FailRequest{WorkerName: "first", ID: id, HasResultError: true})
	l.workers["first"].Running = nil
	l.advanceTime(time.Second)
	l.requireGrants("first", id)
}

func TestJobWithAPostponedErrorIsResumableAfterAnAbsenceOfWorkers(t *testing.T) {
	l := newTestLeader(t)
	l.engine = "7"
	root := l.submitJob("ada", "night", 1)
	completeUnit := func(path string, result job.Result) {
		l.applyCommand(ledger.Command{Complete: &api.CompleteRequest{ID: api.UnitID{JobID: root.JobID, Path: path}, Result: result}})
	}
	completeUnit(root.Path, job.Result{Children: make([]job.Unit, 2)})
	completeUnit("/0", job.Result{Error: "mistake", KeepsOtherUnits: true})
	l.getWorker("earlier").EngineVersion = "6"
	l.advanceTime(absenceTimeout + time.Second)
	l.requireGrants("earlier")
	l.advanceTime(time.Second)
	l.requireStatus(root, report.Incomplete, "engine version 7")
	l.applyCommand(ledger.Command{Control: &ledger.Control{
		Request: api.ControlRequest{JobSelection: api.JobSelection{JobIDs: []string{root.JobID}}}, Status: report.Running, IsOperator: true,
		Limits: ledger.Limits{ActiveJobCount: 9, DeveloperJobCount: 9, PendingUnitCount: 9, RetainedJobCount: 9},
	}})
	completeUnit("/1", job.Result{})
	l.requireStatus(root, report.Error, "mistake")
}
