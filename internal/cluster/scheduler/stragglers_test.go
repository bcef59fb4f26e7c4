package scheduler

import (
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

func TestSlowWorkersDelayTheLastReportLittle(t *testing.T) {
	for _, policy := range []Policy{{}, {DisablesProbation: true}} {
		measureNight := func(slowWorkerCount int) time.Duration {
			f := newFleet(t, 100)
			f.Scheduler.policy = policy
			f.getDuration = func(api.Grant) time.Duration { return time.Second }
			for _, w := range f.members[:slowWorkerCount] {
				w.slowdown = 20
			}
			f.submitJobs(100)
			defer f.requireOutcome()
			return f.finishJobs()
		}
		if usual, slow := measureNight(0), measureNight(2); slow > usual*5/4 {
			t.Errorf("with the policy %+v, the night takes %s with slow workers, and %s without", policy, slow, usual)
		}
	}
}

func TestSlowWorkerIsHedgedUntilItRecovers(t *testing.T) {
	f := newFleet(t, 6)
	f.earnTrust()
	f.members[0].slowdown = 100
	f.submitJobs(6)
	f.finishJobs()
	if !f.Scheduler.ListWorkers()[0].IsSlow {
		t.Fatal("the worker is not known to be slow")
	}
	f.submitJobs(6)
	if elapsed := f.finishJobs(); elapsed > time.Second {
		t.Errorf("30 units of %s take %s on five healthy workers", fleetStep, elapsed)
	}
	f.members[0].slowdown = 1
	f.submitJobs(20)
	if f.finishJobs(); f.Scheduler.ListWorkers()[0].IsSlow {
		t.Error("the worker still counts as slow")
	}
}

func TestUnitsThatAreOnlyLongAreRarelyDuplicated(t *testing.T) {
	f := newFleet(t, 100)
	f.Scheduler.policy.DisablesProbation = true
	f.getDuration = func(api.Grant) time.Duration { return 30 * time.Second }
	f.submitJobs(10)
	f.finishJobs()
	if count := f.Scheduler.GetCounters().DuplicateGrants; count > 100/speculationInterval {
		t.Errorf("%d units were duplicated, expected at most %d, before the first commit", count, 100/speculationInterval)
	}
}

func TestJobsKeepEndingUnderABacklog(t *testing.T) {
	f := newFleet(t, 1)
	f.submitJobs(900)
	f.members[0].modifyResult = func(result *job.Result) {
		if len(result.Children) > 0 { // The recorded cost moves the job behind those that have not begun.
			result.Summary.Recording = &report.Recording{Trace: f.spec.Trace, Cost: -1}
		}
	}
	countCompletions := func() (count int) {
		f.runFor(starvationTimeout)
		for _, record := range f.Ledger.Jobs {
			if record.Status == report.Complete {
				count++
			}
		}
		return count
	}
	const expectedCount = int(starvationTimeout / fleetStep / fleetUnitCount * 9 / 10)
	early := countCompletions()
	if late := countCompletions() - early; late < expectedCount {
		t.Errorf("%d jobs ended in the second minute, expected at least %d", late, expectedCount)
	}
}
