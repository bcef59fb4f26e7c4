package scheduler

import (
	"fmt"
	"testing"
	"time"
)

func TestSlotsOfEachEngineAreSharedSeparately(t *testing.T) {
	for _, isInteractive := range []bool{false, true} {
		for laterCount := 1; laterCount <= 4; laterCount++ {
			const earlierCount = 8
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
			jobID := s.submitJobs("cyd", "change", 1, simulationStep)
			if s.runFor(shareTimeout + chainLength*simulationStep); s.Scheduler.jobs[jobID] != nil || s.countSlots("ada") != earlierCount {
				t.Errorf("%d later workers, interactive %t: the new job is active: %t, and ada has %d slots; expected false and %d",
					laterCount, isInteractive, s.Scheduler.jobs[jobID] != nil, s.countSlots("ada"), earlierCount)
			}
		}
	}
}
