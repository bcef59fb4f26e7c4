package scheduler

import (
	"fmt"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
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
	for _, counts := range [][2]int{{5, 15}, {2, 6}, {3, 10}, {8, 39}, {20, 100}} {
		s := newSlotSimulation(t, counts[0])
		s.heartbeatInterval = api.BusyHeartbeatInterval.Round(simulationStep)
		for index := range counts[1] {
			s.submitJobs(fmt.Sprint("rival ", index), "night", 1, time.Hour)
		}
		id := api.UnitID{JobID: s.submitJobs("ada", "change", 1, simulationStep)}
		if s.runFor(shareTimeout); s.Ledger.IsPending(id) {
			t.Errorf("with %d rivals on %d workers, the job has not started within %s", counts[1], counts[0], shareTimeout)
		}
	}
}

func TestShortTurnsEndForDevelopersWithFiniteUnits(t *testing.T) {
	const developerCount, workerCount, unitDuration = 40, 4, 1500 * time.Millisecond
	s := newSlotSimulation(t, workerCount)
	s.heartbeatInterval = api.BusyHeartbeatInterval.Round(simulationStep)
	for index := range developerCount {
		s.submitJobs(fmt.Sprint("developer ", index), "night", 1, unitDuration)
	}
	s.runFor(developerCount * chainLength * unitDuration / workerCount * 11 / 10)
	for _, record := range s.Ledger.Jobs {
		s.requireStatus(api.UnitID{JobID: record.ID}, report.Complete, "")
	}
}
