package scheduler

import (
	"fmt"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
)

func TestInteractiveClassGetsHalfOfTheSlotsWithinASecond(t *testing.T) {
	for _, workerCount := range []int{2, 7, 100} {
		for _, jobCount := range []int{1, 200} {
			s := newSlotSimulation(t, workerCount)
			s.heartbeatInterval = api.BusyHeartbeatInterval.Round(simulationStep)
			for index := range min(10, workerCount) { // Further developers would take turns.
				s.submitJobs(fmt.Sprint(index), "night", 30, time.Hour)
			}
			s.runFor(simulationStep)
			s.isInteractive = true
			s.submitJobs("0", "change", jobCount, time.Hour)
			s.runFor(time.Second - simulationStep)
			slotCount, expected := s.Scheduler.root.childrenByKey[interactiveClass].leaseCount, min(jobCount, workerCount/2)
			if preemptionCount := int(s.Scheduler.GetCounters().Preemptions); slotCount != expected || preemptionCount != expected {
				t.Errorf("%d jobs have %d of %d slots after %d preemptions, expected %d",
					jobCount, slotCount, workerCount, preemptionCount, expected)
			}
		}
	}
}

func TestInteractiveJobsDoNotStarveANight(t *testing.T) {
	for _, workerCount := range []int{8, 2, 1} {
		s := newSlotSimulation(t, workerCount)
		id := s.submitJobs("ada", "night", workerCount, 5*time.Second)
		s.isInteractive = true
		for range 3 * chainLength {
			s.submitJobs("bob", "change", workerCount, time.Second)
			s.runFor(5 * time.Second)
		}
		s.requireStatus(api.UnitID{JobID: id}, report.Complete, "")
	}
}
