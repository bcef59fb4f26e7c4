package scheduler

import (
	"fmt"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func TestLongUnitsFinishBesideEndlessSmallJobs(t *testing.T) {
	const unitDuration = 30 * time.Second
	// With one slot the developers take turns, whose length doubles.
	for workerCount, timeout := range map[int]time.Duration{1: 10 * unitDuration, 2: unitDuration + shareTimeout} {
		s := newSlotSimulation(t, workerCount)
		s.submitJobs("ada", "night", 2, unitDuration)
		for s.runFor(time.Second); s.now < timeout; s.runFor(3 * time.Second) {
			s.submitJobs("bob", "change", 1, simulationStep)
			for s.now < timeout && s.Scheduler.root.childrenByKey[batchClass].childrenByKey["bob"] != nil {
				s.runFor(simulationStep)
			}
		}
		if s.Ledger.Jobs[0].CommittedUnitCount+s.Ledger.Jobs[1].CommittedUnitCount == 0 {
			t.Errorf("on %d workers, no unit of %s was committed within %s", workerCount, unitDuration, timeout)
		}
	}
}

func TestRestartingWorkerDoesNotEndAJob(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 1)
	l.getWorker("busy")
	for incarnation := range uint64(2 * maximumLossCount) {
		l.workers["flapping"] = &api.WorkerState{Name: "flapping", Incarnation: incarnation}
		l.advanceTime(500 * time.Millisecond)
		l.pollUnits("flapping", 1)
	}
	l.requireStatus(id, report.Running, "")
	l.requireGrants("busy", id)
}

func TestFailedUnitWaitsForAnAbsentWorker(t *testing.T) {
	for _, isDrained := range []bool{false, true} {
		l := newTestLeader(t)
		l.requireGrants("other")
		if l.applyCommand(ledger.Command{Drain: &api.DrainRequest{WorkerName: "other", IsDraining: isDrained}}); !isDrained {
			clear(l.workers)
		}
		id := l.submitJob("ada", "night", 1)
		l.requireGrants("small", id)
		l.failUnit("small", id, false)
		l.advanceTime(30 * time.Second)
		l.requireGrants("small")
		l.advanceTime(2 * time.Minute)
		l.requireGrants("small", id)
	}
}

func TestAllButOneWorkerOfANameAreRefused(t *testing.T) {
	l := newTestLeader(t)
	for index := range uint64(8) {
		_, err := l.Scheduler.RecordHeartbeat(api.WorkerState{Name: "localhost", Incarnation: index % 4})
		if isReplaced := index >= 4 && index < 7; api.HasCode(err, api.Invalid) != isReplaced {
			t.Errorf("heartbeat %d gave the error %v", index, err)
		}
	}
}

func TestJobIsNotStarvedByItsOwnSession(t *testing.T) {
	s := newSlotSimulation(t, 1)
	id := api.UnitID{JobID: s.submitJobs("ada", "night", 1, simulationStep)}
	for s.Ledger.Jobs[0].CommittedUnitCount = job.EarlyUnitCount; s.now < 70*time.Second; s.runFor(time.Second) {
		s.submitJobs("ada", "night", 1, time.Second)
	}
	if s.Ledger.IsPending(id) {
		t.Errorf("a job of the second round has waited for %s", s.now)
	}
}

func TestShareArrivesInTimeBesideMoreHangingDevelopersThanSlots(t *testing.T) {
	s := newSlotSimulation(t, 5)
	for index := range 15 {
		s.submitJobs(fmt.Sprint("rival ", index), "night", 1, time.Hour)
	}
	id := api.UnitID{JobID: s.submitJobs("ada", "change", 1, simulationStep)}
	for s.Ledger.IsPending(id) {
		if s.runFor(simulationStep); s.now > 30*time.Second {
			t.Fatalf("the job has had no turn in %s", s.now)
		}
	}
	var violation error
	if s.now > shareTimeout {
		violation = fmt.Errorf("the job started after %s, expected at most %s", s.now, shareTimeout)
	}
	testutil.ExpectKnownBug(t, "with more hanging developers than slots, a turn can take longer than 5 s", violation)
}
