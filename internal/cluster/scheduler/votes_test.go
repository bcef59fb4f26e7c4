package scheduler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

const fleetUnitCount = 1 + fleetLeafCount

// newVariation returns a modification that gives one of interval results one of valueCount harmless differences.
func newVariation(seed uint64, interval, valueCount int) func(*job.Result) {
	random := rand.New(rand.NewPCG(seed, 0))
	return func(result *job.Result) {
		if random.IntN(interval) == 0 {
			result.Summary.Artifacts = map[string]string{"variation": fmt.Sprint(random.IntN(valueCount))}
		}
	}
}

func TestWorkerThatIsWrongFromItsStartChangesNoReport(t *testing.T) {
	for _, workerCount := range []int{3, 4, 25} {
		for _, defectiveIndex := range []int{0, workerCount - 1} {
			f := newFleet(t, workerCount)
			defective := f.members[defectiveIndex]
			defective.modifyResult = hideFailures
			for range 100 { // Passing jobs alone earn no trust.
				f.spec.Options.StateBudget++
				f.submitJobs(1)
			}
			f.finishJobs()
			f.submitJobs(100)
			f.finishJobs()
			f.runFor(10 * time.Second)
			f.requireOutcome(defective.state.Name)
			if len(f.Ledger.Jobs) != 200 {
				t.Errorf("the ledger has %d jobs, expected 200 and no repetition", len(f.Ledger.Jobs))
			}
		}
	}
}

func TestIntermittentDefectIsSuspendedUntilUndrain(t *testing.T) {
	f := newFleet(t, 4)
	f.members[1].modifyResult = newVariation(1, 4, 1000)
	f.submitJobs(200)
	f.finishJobs()
	f.requireOutcome("worker-1")
	if slices.ContainsFunc(f.Ledger.Jobs, func(record *ledger.Job) bool { return record.Summary.Artifacts != nil }) {
		t.Error("a result of the defective worker was committed")
	}
	f.SetLeading(false)
	f.SetLeading(true)
	f.runFor(time.Second)
	f.requireOutcome("worker-1")
	f.applyCommand(ledger.Command{Drain: &api.DrainRequest{WorkerName: "worker-1"}})
	f.requireOutcome()
}

func TestHonestDifferencesSuspendNoWorker(t *testing.T) {
	for seed := range uint64(24) {
		f := newFleet(t, 3+int(seed%2))
		f.spec.HasChecker = seed%4 < 2
		for index, w := range f.members {
			w.modifyResult = newVariation(seed<<8|uint64(index), []int{1, 3, 20}[seed%3], []int{2, 1000}[seed/12])
		}
		f.submitJobs(40)
		f.finishJobs()
		f.runFor(10 * time.Second)
		f.requireOutcome()
	}
}

func TestCheckerThatDiffersOnOneMachineDoesNotSuspendIt(t *testing.T) {
	f := newFleet(t, 3)
	f.spec.HasChecker = true
	f.members[0].modifyResult = hideFailures
	f.submitJobs(100)
	f.finishJobs()
	f.requireOutcome()
}

func TestVerdictsOfIrreproducibleUnitsAreStillConfirmed(t *testing.T) {
	f := newFleet(t, 4)
	f.spec.HasChecker = true
	for index, w := range f.members {
		addTiming := newVariation(uint64(index), 1, 1<<30)
		w.modifyResult = func(result *job.Result) {
			if addTiming(result); index == 3 {
				hideFailures(result)
			}
		}
	}
	f.submitJobs(100)
	f.finishJobs()
	f.requireOutcome()
	if limit := 100 * (1 + 2*fleetLeafCount) * 11 / 10; f.runCount > limit {
		t.Errorf("%d units ran, expected at most %d: each root once, and each leaf twice", f.runCount, limit)
	}
}

func TestBuildWithoutAResultGetsOneSlotPerUnit(t *testing.T) {
	f := newFleet(t, 8)
	f.getDuration = func(grant api.Grant) time.Duration {
		return time.Duration(grant.Spec.Options.StateBudget) * time.Second
	}
	f.submitJobs(2)
	if f.runFor(time.Second); f.runCount != 2 {
		t.Errorf("%d units have started before the first result, expected 2", f.runCount)
	}
	if f.runFor(3 * fleetStep); f.runCount != 4 {
		t.Errorf("%d units have started after the first result, expected 4", f.runCount)
	}
}

func TestLongUnitsDoNotBlockTheVotesOfShortJobs(t *testing.T) {
	for _, workerCount := range []int{2, 3} {
		f := newFleet(t, workerCount)
		f.submitJobs(1)
		f.finishJobs()
		firstShortBudget := f.spec.Options.StateBudget + int64(workerCount) + 1
		f.getDuration = func(grant api.Grant) time.Duration {
			if grant.Spec.Options.StateBudget < firstShortBudget {
				return time.Hour
			}
			return fleetStep
		}
		f.submitJobs(workerCount)
		f.submitJobs(4)
		if f.runFor(2 * longUnitAge); len(f.Scheduler.jobs) != workerCount {
			t.Errorf("%d workers: %d jobs are active, expected only the long ones", workerCount, len(f.Scheduler.jobs))
		}
	}
}

func TestTrustEndsTheSecondEvaluationAndSurvivesAnElection(t *testing.T) {
	f := newFleet(t, 4)
	f.earnTrust()
	f.SetLeading(false)
	f.SetLeading(true)
	f.submitJobs(20)
	f.finishJobs()
	f.requireOutcome()
	if f.runCount != 20*fleetUnitCount {
		t.Errorf("%d units ran, expected %d", f.runCount, 20*fleetUnitCount)
	}
	f.members[0].state.Incarnation++
	if f.runFor(time.Second); f.Scheduler.ListWorkers()[0].IsTrusted {
		t.Error("a restarted worker has kept its trust")
	}
}

func TestSampleFindsALaterDefectAndItsJobsAreRepeated(t *testing.T) {
	f := newFleet(t, 4)
	f.earnTrust()
	f.members[0].modifyResult = hideFailures
	wrongCount := 0
	for round := 0; round < 1000 && len(f.Ledger.DefectiveWorkers) == 0; round++ {
		f.submitJobs(4)
		f.runFor(2 * time.Second)
		wrongCount = max(wrongCount, f.countWrongJobs())
	}
	f.finishJobs()
	f.requireOutcome("worker-0")
	if wrongCount == 0 {
		t.Error("the defect has changed no report before it was found")
	}
	for index, record := range slices.Clone(f.Ledger.Jobs) {
		if slices.Contains(record.UnconfirmedWorkers, "worker-0") && (record.Status != report.Incomplete || !strings.Contains(record.Error, "worker-0")) {
			t.Fatalf("job %s has a result of worker-0, the status %s and the error %q", record.ID, record.Status, record.Error)
		}
		f.submitSpecs(fmt.Sprint("later-", index), record.Spec)
	}
	f.requireOutcome("worker-0") // All are reused, from right jobs.
}

func TestSoleWorkerCommitsAtOnceUnlessResultsAreVerified(t *testing.T) {
	for evaluationCount, verifiesResults := range map[int]bool{1: false, 2: true} {
		f := newFleet(t, 1)
		f.attributes.VerifiesResults = verifiesResults
		f.submitJobs(3)
		f.finishJobs()
		f.requireOutcome()
		if expected := 3 * fleetUnitCount * evaluationCount; f.runCount != expected {
			t.Errorf("%d units ran with VerifiesResults %t, expected %d", f.runCount, verifiesResults, expected)
		}
	}
}

func TestVerifiedJobIsRightAlthoughATrustedWorkerIsNot(t *testing.T) {
	f := newFleet(t, 3)
	f.earnTrust()
	f.members[0].modifyResult = hideFailures
	f.attributes.VerifiesResults = true
	f.submitJobs(20)
	for len(f.Scheduler.jobs) > 0 {
		f.advanceStep()
		for _, record := range f.Ledger.Jobs {
			if record.VerifiesResults && len(record.UnconfirmedWorkers) > 0 {
				t.Fatalf("job %s has unconfirmed results of %v", record.ID, record.UnconfirmedWorkers)
			}
		}
	}
	if count := f.countWrongJobs(); count > 0 {
		t.Errorf("%d jobs are wrong", count)
	}
}

func TestTwoWorkersThatDisagreeLeaveTheJobIncomplete(t *testing.T) {
	f := newFleet(t, 2)
	f.members[0].modifyResult = hideFailures
	f.submitJobs(1)
	f.finishJobs()
	f.requireStatus(api.UnitID{JobID: f.Ledger.Jobs[0].ID}, report.Incomplete, "worker-0 and worker-1 have different results")
}

func TestWorkersOfOneMachineDoNotConfirmEachOther(t *testing.T) {
	f := newFleet(t, 2)
	for range 3 {
		f.addWorker("defective").modifyResult = hideFailures
	}
	f.submitJobs(40)
	f.finishJobs()
	f.runFor(10 * time.Second)
	f.requireOutcome("worker-2", "worker-3", "worker-4")
}

func TestWithheldResultCountsWhenTheOtherWorkerLeaves(t *testing.T) {
	f := newFleet(t, 2)
	f.members[1].slowdown = 1000
	f.submitJobs(1)
	f.runFor(time.Second)
	f.members = f.members[:1]
	f.finishJobs()
	f.requireOutcome()
}

func TestDisabledReuseMakesANewJobExceptForARetry(t *testing.T) {
	f := newFleet(t, 1)
	f.submitJobs(1)
	f.finishJobs()
	f.attributes.DisablesReuse = true
	f.session = "second"
	for _, batch := range []string{"night", "night", "other"} {
		f.submitSpecs(batch, f.spec)
	}
	f.finishJobs()
	if len(f.Ledger.Jobs) != 3 || f.runCount != 3*fleetUnitCount {
		t.Errorf("%d jobs have run %d units, expected 3 and %d", len(f.Ledger.Jobs), f.runCount, 3*fleetUnitCount)
	}
}
