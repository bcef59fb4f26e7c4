package scheduler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

const (
	simulationStep = 100 * time.Millisecond
	// shareTimeout is the documented time within which a developer gets their share.
	shareTimeout = 5 * time.Second
	chainLength  = 10
)

// slotSimulation has one-slot workers that follow the real one's protocol: they learn of preemptions by heartbeat,
// and ask for the next unit before their result is committed. Each job is a chain of chainLength units.
type slotSimulation struct {
	*testLeader
	unitDurations          map[string]time.Duration // By job ID.
	endTimes               []time.Duration          // By worker.
	now, heartbeatInterval time.Duration
}

func newSlotSimulation(t *testing.T, workerCount int) *slotSimulation {
	return &slotSimulation{
		testLeader: newTestLeader(t), unitDurations: map[string]time.Duration{}, endTimes: make([]time.Duration, workerCount),
		heartbeatInterval: api.HeartbeatInterval,
	}
}

func (s *slotSimulation) submitJobs(developer, batch string, jobCount int, unitDuration time.Duration) (lastJobID string) {
	for range jobCount {
		lastJobID = s.submitJob(developer, batch, 1+len(s.unitDurations)).JobID
		s.unitDurations[lastJobID] = unitDuration
	}
	return lastJobID
}

func (s *slotSimulation) runFor(duration time.Duration) {
	for range duration / simulationStep {
		s.now += simulationStep
		for index := range s.endTimes {
			s.stepWorker(index)
		}
		for _, command := range s.Scheduler.AdvanceClock(simulationStep) {
			s.applyCommand(command)
		}
	}
}

func (s *slotSimulation) stepWorker(index int) {
	state := s.getWorker(fmt.Sprint(index))
	if s.now%s.heartbeatInterval == 0 {
		response, err := s.Scheduler.RecordHeartbeat(*state)
		if s.requireNoError(err); len(response.Obsolete) > 0 {
			state.Running = nil
		}
	}
	if len(state.Running) > 0 && s.now < s.endTimes[index] {
		return
	}
	request := api.LeaseRequest{Worker: *state, UnitCount: 1}
	state.Running = nil
	_, err := s.Scheduler.RequestUnits(request, func(response api.LeaseResponse) {
		for _, grant := range response.Grants {
			state.Running, s.endTimes[index] = []api.UnitID{grant.ID}, s.now+s.unitDurations[grant.ID.JobID]
		}
	})
	s.requireNoError(err)
	for _, id := range request.Worker.Running {
		result := job.Result{Children: make([]job.Unit, min(1, chainLength-1-strings.Count(id.Path, "/")))}
		s.applyCommand(ledger.Command{Complete: &api.CompleteRequest{WorkerName: state.Name, ID: id, Result: result}})
	}
}

func (s *slotSimulation) countSlots(developer string) int {
	return s.Scheduler.root.childrenByKey[batchClass].childrenByKey[developer].leaseCount
}

func TestSmallJobPassesHangingBuilds(t *testing.T) {
	for _, workerCount := range []int{1, 2, 4} {
		for _, competingJobCount := range []int{1, 2, 4, 6} {
			s := newSlotSimulation(t, workerCount)
			for index := range competingJobCount {
				s.submitJobs(fmt.Sprint("rival ", index), "night", 12, time.Hour)
			}
			s.runFor(time.Duration(competingJobCount) * 3 * time.Second / time.Duration(workerCount)) // Each rival has had a turn.
			id := s.submitJobs("ada", "change", 1, simulationStep)
			if s.runFor(shareTimeout); s.Ledger.IsPending(api.UnitID{JobID: id}) {
				t.Errorf("with %d rivals on %d workers, the job has not started", competingJobCount, workerCount)
			} else if competingJobCount <= workerCount {
				s.requireStatus(api.UnitID{JobID: id}, report.Complete, "")
			}
		}
	}
}

func TestDeveloperGetsTheWholeShare(t *testing.T) {
	s := newSlotSimulation(t, 100)
	s.submitJobs("rival", "night", 300, time.Hour)
	s.runFor(simulationStep)
	s.submitJobs("ada", "night", 300, time.Second)
	if s.runFor(shareTimeout); s.countSlots("ada") != 50 {
		t.Errorf("ada has %d of 100 slots", s.countSlots("ada"))
	}
	if s.runFor(20 * time.Second); s.Scheduler.GetCounters().Preemptions != 50 {
		t.Errorf("%d units were preempted, expected 50", s.Scheduler.GetCounters().Preemptions)
	}
}

func TestSmallJobPassesItsDevelopersHangingBatch(t *testing.T) {
	s := newSlotSimulation(t, 4)
	s.submitJobs("ada", "night", 12, time.Hour)
	s.runFor(simulationStep)
	id := s.submitJobs("ada", "change", 1, simulationStep)
	s.runFor(shareTimeout)
	s.requireStatus(api.UnitID{JobID: id}, report.Complete, "")
}

func TestLongUnitsFinishDespitePreemption(t *testing.T) {
	for _, workerCount := range []int{1, 3} {
		s := newSlotSimulation(t, workerCount)
		var jobIDs []string
		for index := range 5 {
			jobIDs = append(jobIDs, s.submitJobs(fmt.Sprint(index), "night", 1, 10*time.Second))
		}
		s.runFor(5 * chainLength * 10 * time.Second / time.Duration(workerCount) * 3 / 2)
		for _, id := range jobIDs {
			s.requireStatus(api.UnitID{JobID: id}, report.Complete, "")
		}
	}
}

func TestShortUnitsAreNeverPreempted(t *testing.T) {
	s := newSlotSimulation(t, 2)
	for index := range 5 {
		s.submitJobs(fmt.Sprint(index), "night", 3, preemptionAge-simulationStep)
	}
	if s.runFor(time.Minute); s.Scheduler.GetCounters().Preemptions != 0 {
		t.Errorf("%d units were preempted", s.Scheduler.GetCounters().Preemptions)
	}
}

func TestDevelopersWithEquallyLongUnitsDoNotPreemptEachOther(t *testing.T) {
	const developerCount = 7
	s := newSlotSimulation(t, 2)
	for index := range developerCount {
		s.submitJobs(fmt.Sprint(index), "night", 1, 4*time.Second)
	}
	if s.runFor(2 * time.Minute); s.Scheduler.GetCounters().Preemptions >= developerCount {
		t.Errorf("%d units were preempted, expected at most one for each developer's first turn", s.Scheduler.GetCounters().Preemptions)
	}
}

func TestLongUnitOfTheClaimantDoesNotExtendAFirstTurn(t *testing.T) {
	for _, unitDuration := range []time.Duration{time.Second, 4 * time.Second, 23 * time.Second, 2 * time.Minute} {
		s := newSlotSimulation(t, 1)
		s.heartbeatInterval = api.BusyHeartbeatInterval.Round(simulationStep)
		s.submitJobs("ada", "night", 4, unitDuration)
		s.runFor(unitDuration + time.Second)
		s.submitJobs("bob", "night", 1, time.Hour)
		for deadline := s.now + shareTimeout; s.countSlots("bob") == 0 && s.now < deadline; {
			s.runFor(simulationStep)
		}
		turnStart := s.now
		for s.countSlots("bob") > 0 && s.now-turnStart <= shareTimeout {
			s.runFor(simulationStep)
		}
		if turn := s.now - turnStart; turn == 0 || turn > shareTimeout {
			t.Errorf("after a unit of %s, bob's first turn has lasted %s, expected above 0 and at most %s", unitDuration, turn, shareTimeout)
		}
	}
}

// runUntilSlotCount returns the time until developer has slotCount slots, or a minute.
func (s *slotSimulation) runUntilSlotCount(developer string, slotCount int) time.Duration {
	startTime := s.now
	for s.countSlots(developer) != slotCount && s.now-startTime < time.Minute {
		s.runFor(simulationStep)
	}
	return s.now - startTime
}

func checkWait(wait time.Duration) error {
	if wait > shareTimeout {
		return fmt.Errorf("ada has waited %s for a slot, expected at most %s", wait, shareTimeout)
	}
	return nil
}

func TestWaitBehindFirstTurnsIsBoundedAfterALongUnit(t *testing.T) {
	s := newSlotSimulation(t, 1)
	s.heartbeatInterval = api.BusyHeartbeatInterval.Round(simulationStep)
	s.submitJobs("ada", "night", 4, 4*time.Second)
	s.runFor(5 * time.Second)
	for index := range 5 {
		s.submitJobs(fmt.Sprint(index), "night", 1, time.Hour)
	}
	s.runUntilSlotCount("ada", 0)
	testutil.ExpectKnownBug(t, "a developer with a long unit waits over 5 s behind first turns", checkWait(s.runUntilSlotCount("ada", 1)))
}

func TestFirstTurnDoesNotWaitForADoubledTurn(t *testing.T) {
	s := newSlotSimulation(t, 1)
	s.heartbeatInterval = api.BusyHeartbeatInterval.Round(simulationStep)
	s.submitJobs("cyd", "night", 100, simulationStep)
	s.submitJobs("bob", "night", 1, time.Hour)
	for range 4 {
		s.runUntilSlotCount("bob", 0)
		s.runUntilSlotCount("bob", 1)
	}
	s.submitJobs("ada", "night", 1, time.Second)
	testutil.ExpectKnownBug(t, "a first turn waits for the doubled turn of a long unit", checkWait(s.runUntilSlotCount("ada", 1)))
}
