package scheduler

import (
	"testing"
	"time"
)

func TestShortJobsPassTheLongUnitsOfTheirSubmission(t *testing.T) {
	for _, workerCount := range []int{1, 2, 4} {
		for _, longJobCount := range []int{workerCount, workerCount + 2} {
			s := newSlotSimulation(t, workerCount)
			s.submitJobs("ada", "night", 4, simulationStep) // Their cost is the lowest, so they are last in order.
			s.submitJobs("ada", "night", longJobCount, time.Hour)
			s.runFor(time.Duration(longJobCount-workerCount+2) * (longUnitAge + time.Second))
			if activeCount := len(s.Scheduler.jobs); activeCount != longJobCount {
				t.Errorf("%d workers: %d jobs are active, expected the %d long ones", workerCount, activeCount, longJobCount)
			}
		}
	}
}

func TestSubmissionOfOnlyLongUnitsLosesLittleTime(t *testing.T) {
	const jobCount, unitDuration = 8, 2 * longUnitAge
	for _, workerCount := range []int{1, 2, 4} {
		s := newSlotSimulation(t, workerCount)
		s.submitJobs("ada", "night", jobCount, unitDuration)
		s.runFor(jobCount * chainLength * unitDuration / time.Duration(workerCount) * 5 / 4)
		if activeCount, preemptionCount := len(s.Scheduler.jobs), s.Scheduler.GetCounters().Preemptions; activeCount > 0 || preemptionCount > 2*jobCount {
			t.Errorf("%d workers: %d jobs are active after %d preemptions, expected 0 after at most %d", workerCount, activeCount, preemptionCount, 2*jobCount)
		}
	}
}

func TestStoppedJobFollowsShortJobsBeyondTheStarvationTimeout(t *testing.T) {
	const shortJobCount = 100
	s := newSlotSimulation(t, 1)
	s.submitJobs("ada", "night", shortJobCount, simulationStep)
	s.submitJobs("ada", "night", 1, time.Hour)
	s.runFor(longUnitAge + 3*shortJobCount*chainLength*simulationStep)
	if activeCount := len(s.Scheduler.jobs); activeCount != 1 || s.countSlots("ada") != 1 {
		t.Errorf("%d jobs are active on %d slots, expected the long one on 1", activeCount, s.countSlots("ada"))
	}
}
