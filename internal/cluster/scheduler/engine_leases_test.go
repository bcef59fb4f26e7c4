package scheduler

import (
	"fmt"
	"testing"
	"time"
)

// measureJobBesideLongUnits returns the duration of a short job of engine 7, while long units hold all slots of both engines.
func measureJobBesideLongUnits(t *testing.T, laterCount, earlierCount int, isInteractive bool) (duration time.Duration) {
	s := newSlotSimulation(t, laterCount+earlierCount)
	for index := range s.endTimes {
		if s.getWorker(fmt.Sprint(index)).EngineVersion = "6"; index < laterCount {
			s.getWorker(fmt.Sprint(index)).EngineVersion = "7"
		}
	}
	s.engine = "7"
	s.submitJobs("bob", "night", laterCount, time.Hour)
	s.runFor(time.Second)
	s.engine = "6"
	s.submitJobs("ada", "night", earlierCount, time.Hour)
	s.runFor(3 * time.Second)
	s.engine, s.isInteractive = "7", isInteractive
	for jobID := s.submitJobs("cyd", "change", 1, simulationStep); s.Scheduler.jobs[jobID] != nil; duration += simulationStep {
		if s.runFor(simulationStep); duration > time.Hour {
			t.Fatalf("%d later workers, interactive %t: the new job is active after %s", laterCount, isInteractive, duration)
		}
	}
	if earlierCount > 0 && s.countSlots("ada") != earlierCount {
		t.Errorf("ada has %d slots, expected %d", s.countSlots("ada"), earlierCount)
	}
	return duration
}

func TestSlotsOfEachEngineAreSharedSeparately(t *testing.T) {
	for _, isInteractive := range []bool{false, true} {
		for laterCount := 1; laterCount <= 4; laterCount++ {
			actual, expected := measureJobBesideLongUnits(t, laterCount, 8, isInteractive), measureJobBesideLongUnits(t, laterCount, 0, isInteractive)
			if actual != expected || actual > shareTimeout+chainLength*simulationStep {
				t.Errorf("%d later workers, interactive %t: the new job takes %s, and %s without the earlier workers",
					laterCount, isInteractive, actual, expected)
			}
		}
	}
}

func TestInteractiveJobKeepsTheOnlySlotBetweenItsUnits(t *testing.T) {
	if duration := measureJobBesideLongUnits(t, 1, 0, true); duration > shareTimeout+chainLength*simulationStep {
		t.Errorf("%d units of %s take %s", chainLength, simulationStep, duration)
	}
}

func TestClassesShareTheTimeOfOneSlot(t *testing.T) {
	const duration, shortJobCount = 2 * time.Minute, 200
	for _, longClass := range []string{batchClass, interactiveClass} {
		for _, longDuration := range []time.Duration{3 * time.Second, 10 * time.Second, time.Hour} {
			s := newSlotSimulation(t, 1)
			for _, class := range []string{batchClass, interactiveClass} {
				if s.isInteractive = class == interactiveClass; class == longClass {
					s.submitJobs("bob", "long", 3, longDuration)
				} else {
					s.submitJobs("ada", "short", shortJobCount, simulationStep)
				}
			}
			var longTime time.Duration
			for range duration / simulationStep {
				s.runFor(simulationStep)
				longTime += time.Duration(s.Scheduler.root.childrenByKey[longClass].leaseCount) * simulationStep
			}
			if longTime < duration/3 || longTime > duration*2/3 {
				t.Errorf("the %s class has the slot for %s of %s with units of %s, expected about half", longClass, longTime, duration, longDuration)
			}
		}
	}
}

func TestLeasesOfAnotherEngineDoNotCountTowardAShare(t *testing.T) {
	for _, isInteractive := range []bool{false, true} {
		for _, developer := range []string{"ada", "cyd"} {
			for _, earlierJobCount := range []int{1, 4, 8} { // With idle workers, with none, and with waiting jobs.
				const laterCount, earlierCount = 2, 4
				s := newSlotSimulation(t, laterCount+earlierCount)
				for index := range s.endTimes {
					if s.getWorker(fmt.Sprint(index)).EngineVersion = "6"; index < laterCount {
						s.getWorker(fmt.Sprint(index)).EngineVersion = "7"
					}
				}
				s.engine = "7"
				s.submitJobs("bob", "night", 2*laterCount, time.Hour)
				s.runFor(time.Second)
				s.engine, s.isInteractive = "6", isInteractive
				s.submitJobs("ada", "night", earlierJobCount, time.Hour)
				s.runFor(3 * time.Second)
				s.engine = "7"
				jobID := s.submitJobs(developer, "change", 1, simulationStep)
				s.runFor(shareTimeout + chainLength*simulationStep)
				if preemptionCount := s.Scheduler.GetCounters().Preemptions; s.Scheduler.jobs[jobID] != nil || preemptionCount != 1 {
					t.Errorf("%s, %d earlier jobs, interactive %t: the new job is active: %t, after %d preemptions; expected false and 1",
						developer, earlierJobCount, isInteractive, s.Scheduler.jobs[jobID] != nil, preemptionCount)
				}
			}
		}
	}
}
