package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

// testLeader commits each command at once.
type testLeader struct {
	*Machine
	t *testing.T
	// workers has the state that each live worker reports.
	workers map[string]*api.WorkerState
	session string
	// isInteractive and engine apply to the next submissions.
	isInteractive bool
	engine        string
}

func newTestLeader(t *testing.T) *testLeader {
	l := &testLeader{Machine: NewMachine(), t: t, workers: map[string]*api.WorkerState{}}
	l.SetLeading(true)
	return l
}

func (l *testLeader) requireNoError(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *testLeader) applyCommand(command ledger.Command) ledger.Effect {
	data, err := command.Encode(time.Unix(int64(l.Ledger.Revision), 0))
	l.requireNoError(err)
	effect, err := l.Apply(l.Ledger.Revision+1, data)
	l.requireNoError(err)
	return effect.(ledger.Effect)
}

// submitJob submits a job whose trace and cost are both given by cost. Each developer has one target.
func (l *testLeader) submitJob(developer, batch string, cost int) api.UnitID {
	submit := &ledger.Submit{
		Developer: developer,
		Limits:    ledger.Limits{ActiveJobCount: 999, DeveloperJobCount: 999, PendingUnitCount: 999, RetainedJobCount: 999},
		Request: api.SubmitRequest{
			Batch: batch,
			Submissions: []api.Submission{
				{Spec: job.Spec{Trace: digest.Hash{byte(cost), byte(cost >> 8)}, Target: digest.HashBytes([]byte(developer))}, Cost: int64(cost)},
			},
		},
	}
	submit.Request.Session, submit.Request.IsInteractive, submit.Request.EngineVersion = l.session, l.isInteractive, l.engine
	return api.UnitID{JobID: l.applyCommand(ledger.Command{Submit: submit}).Submitted[0].JobID}
}

func (l *testLeader) getWorker(name string) *api.WorkerState {
	if l.workers[name] == nil {
		l.workers[name] = &api.WorkerState{Name: name, Address: name}
	}
	return l.workers[name]
}

// pollUnits leaves a request open. Its grants appear in the worker's Running.
func (l *testLeader) pollUnits(name string, unitCount int) *Request {
	state := l.getWorker(name)
	request, err := l.Scheduler.RequestUnits(api.LeaseRequest{Worker: *state, UnitCount: unitCount}, func(response api.LeaseResponse) {
		for _, grant := range response.Grants {
			state.Running = append(state.Running, grant.ID)
		}
	})
	l.requireNoError(err)
	return request
}

// requireGrants asks for one unit more than expected has.
func (l *testLeader) requireGrants(name string, expected ...api.UnitID) {
	l.t.Helper()
	runningCount := len(l.getWorker(name).Running)
	l.Scheduler.CancelRequest(l.pollUnits(name, len(expected)+1))
	if actual := l.workers[name].Running[runningCount:]; !slices.Equal(actual, expected) {
		l.t.Fatalf("worker %s got %v, expected %v", name, actual, expected)
	}
}

func (l *testLeader) advanceTime(duration time.Duration) {
	const step = 100 * time.Millisecond
	for range duration / step {
		for _, state := range l.workers {
			_, err := l.Scheduler.RecordHeartbeat(*state)
			l.requireNoError(err)
		}
		for _, command := range l.Scheduler.AdvanceClock(step) {
			l.applyCommand(command)
		}
	}
}

func (l *testLeader) failUnit(name string, id api.UnitID, isWorkerFault bool) {
	l.Scheduler.FailUnit(api.FailRequest{WorkerName: name, ID: id, Message: "child crashed", IsWorkerFault: isWorkerFault})
	l.workers[name].Running = nil
}

func (l *testLeader) requireStatus(id api.UnitID, status report.Status, cause string) {
	l.t.Helper()
	list, err := l.Ledger.GetJobs(api.JobQuery{JobSelection: api.JobSelection{JobIDs: []string{id.JobID}}}, "")
	l.requireNoError(err)
	if actual := list.Jobs[0].Report; actual.Status != status || !strings.Contains(actual.Error, cause) {
		l.t.Fatalf("job has status %s and error %q, expected %s and %q", actual.Status, actual.Error, status, cause)
	}
}

func TestLargestJobStartsFirst(t *testing.T) {
	l := newTestLeader(t)
	small, large, medium := l.submitJob("ada", "night", 1), l.submitJob("ada", "night", 3), l.submitJob("ada", "night", 2)
	l.requireGrants("a", large, medium, small)
	l.advanceTime(time.Second)
	l.requireStatus(small, report.Running, "")
}

func TestOnlyEarlyUnitsPrecedeSmallerJobs(t *testing.T) {
	l := newTestLeader(t)
	large := l.submitJob("ada", "night", job.EarlyUnitCount+1)
	l.requireGrants("a", large)
	for committedCount := 1; committedCount <= job.EarlyUnitCount; committedCount++ {
		small := l.submitJob("ada", "night", committedCount)
		l.applyCommand(ledger.Command{Complete: &api.CompleteRequest{ID: large, Result: job.Result{Children: []job.Unit{{}}}}})
		if large.Path += "/0"; committedCount < job.EarlyUnitCount {
			l.requireGrants("a", large, small)
		} else {
			l.requireGrants("a", small, large)
		}
		l.applyCommand(ledger.Command{Complete: &api.CompleteRequest{ID: small}})
	}
}

func TestSmallJobPassesNight(t *testing.T) {
	for _, developer := range []string{"ada", "bob"} {
		l := newTestLeader(t)
		for cost := range 50 {
			l.submitJob("ada", "night", 10+cost)
		}
		l.pollUnits("a", 8)
		small := l.submitJob(developer, "change", 1)
		if l.pollUnits("b", 1); l.workers["b"].Running[0] != small {
			t.Errorf("the next slot did not go to the small job of %s", developer)
		}
	}
}

func TestLaterSubmissionToABatchGetsTheNextSlot(t *testing.T) {
	l := newTestLeader(t)
	for cost := range 50 {
		l.submitJob("ada", "night", 10+cost)
	}
	l.pollUnits("a", 8)
	l.session = "later"
	small := l.submitJob("ada", "night", 1)
	if l.pollUnits("b", 1); l.workers["b"].Running[0] != small {
		t.Error("the next slot did not go to the small job")
	}
}

func TestWaitingSmallJobsOfOneSubmissionGetAQuarterOfItsSlots(t *testing.T) {
	l := newTestLeader(t)
	var ids []api.UnitID
	for cost := range 20 {
		ids = append(ids, l.submitJob("ada", "night", 1+cost))
	}
	l.advanceTime(expediteDelay)
	l.requireGrants("a", ids[0], ids[19], ids[18], ids[17], ids[1], ids[16], ids[15], ids[14], ids[2], ids[13],
		ids[12], ids[11], ids[3], ids[10], ids[9], ids[8], ids[4], ids[7], ids[6], ids[5])
}

func TestMoreBatchesGiveNoLargerShare(t *testing.T) {
	l := newTestLeader(t)
	owners := map[api.UnitID]string{}
	for cost := range 20 {
		owners[l.submitJob("ada", fmt.Sprint(cost), 1+cost)], owners[l.submitJob("bob", "night", 50+cost)] = "ada", "bob"
	}
	l.pollUnits("a", 20)
	if adaUnits := slices.DeleteFunc(l.workers["a"].Running, func(id api.UnitID) bool { return owners[id] != "ada" }); len(adaUnits) != 10 {
		t.Errorf("ada has %d of 20 slots", len(adaUnits))
	}
}

func TestWorkerKeepsItsTargetWithinOneLeaseOfFairness(t *testing.T) {
	l := newTestLeader(t)
	owners := map[api.UnitID]string{}
	for cost := range 10 {
		owners[l.submitJob("ada", "night", 1+cost)], owners[l.submitJob("bob", "night", 50+cost)] = "ada", "bob"
	}
	l.pollUnits("other", 2)
	l.getWorker("holder").AddedBlobs = []digest.Hash{digest.HashBytes([]byte("bob"))}
	l.pollUnits("holder", 3)
	var actual []string
	for _, id := range slices.Concat(l.workers["other"].Running, l.workers["holder"].Running) {
		actual = append(actual, owners[id])
	}
	if expected := []string{"ada", "bob", "bob", "bob", "ada"}; !slices.Equal(actual, expected) {
		t.Errorf("the grants went to %v, expected %v", actual, expected)
	}
}

func TestUnitsGoWhereTheirTraceIs(t *testing.T) {
	l := newTestLeader(t)
	l.getWorker("holder").AddedBlobs = []digest.Hash{{1}}
	l.pollUnits("other", 1)
	l.pollUnits("holder", 1)
	if id := l.submitJob("ada", "night", 1); !slices.Contains(l.workers["holder"].Running, id) {
		t.Error("the unit did not go to the idle holder")
	}
	l.submitJob("ada", "night", 9)
	l.submitJob("ada", "night", 8)
	cached := l.submitJob("ada", "night", 2)
	l.getWorker("late").AddedBlobs = []digest.Hash{{2}}
	if l.pollUnits("late", 1); l.workers["late"].Running[0] != cached {
		t.Error("the worker did not get the job whose trace it has")
	}
}

func TestLostGrantIsGrantedAgain(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 1)
	for range 2 * maximumLossCount {
		l.requireGrants("a", id)
		l.workers["a"].Running = nil
	}
	l.advanceTime(renewalTimeout + time.Second)
	l.requireGrants("b", id)
}

func TestFailingUnitLeavesOnlyItsJobIncomplete(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 1)
	for range maximumFailureCount {
		l.requireGrants("a", id)
		l.failUnit("a", id, false)
		l.failUnit("a", id, false) // A repeated request is not another failure.
		l.advanceTime(time.Second)
	}
	l.requireStatus(id, report.Incomplete, "child crashed")
	l.requireGrants("a", l.submitJob("ada", "night", 2))

	request := api.ControlRequest{JobSelection: api.JobSelection{JobIDs: []string{id.JobID}}, RequestKey: "key"}
	l.applyCommand(
		ledger.Command{
			Control: &ledger.Control{
				Request:   request,
				Status:    report.Running,
				Developer: "ada",
				Limits:    ledger.Limits{ActiveJobCount: 9, DeveloperJobCount: 9, PendingUnitCount: 9},
			},
		},
	)
	l.requireGrants("b", id)
}

func TestWorkerDeathsHaveTheirOwnLimit(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 1)
	for index := range maximumLossCount {
		l.requireGrants(fmt.Sprint(index), id)
		clear(l.workers)
		l.advanceTime(workerTimeout + time.Second)
	}
	l.requireStatus(id, report.Incomplete, "no heartbeat")
}

func TestOutageOfAllWorkersLeavesNoJobIncomplete(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 1)
	failOnce := func() {
		l.requireGrants("a", id)
		l.failUnit("a", id, true)
		l.advanceTime(maximumSuspension)
	}
	for range faultTimeout / maximumSuspension {
		failOnce()
	}
	l.requireStatus(id, report.Running, "")
	failOnce()
	l.requireStatus(id, report.Incomplete, "worker faults")
}

func TestRestartedWorkerReleasesItsUnitsAtOnce(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 1)
	l.requireGrants("a", id)
	former := *l.workers["a"]
	l.workers["a"] = &api.WorkerState{Name: "a", Incarnation: 1}
	l.requireGrants("a", id)
	if _, err := l.Scheduler.RecordHeartbeat(former); !api.HasCode(err, api.Invalid) {
		t.Errorf("the former process got the error %v", err)
	}
}

func TestFaultyWorkerIsSuspended(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 1)
	l.requireGrants("a", id)
	l.failUnit("a", id, true)
	l.requireGrants("a")
	l.advanceTime(retryDelay)
	l.requireGrants("a", id)
	l.failUnit("a", id, true)
	l.advanceTime(retryDelay)
	l.requireGrants("a")
	l.requireGrants("b", id)
}

func TestNewLeaderRepeatsNoRunningUnit(t *testing.T) {
	l := newTestLeader(t)
	running := l.submitJob("ada", "night", 2)
	l.requireGrants("a", running)
	waiting := l.submitJob("ada", "night", 1)
	l.SetLeading(false)
	l.SetLeading(true)
	later := l.submitJob("ada", "night", 3)
	l.requireGrants("b")
	l.advanceTime(announcementPeriod)
	l.requireGrants("b", later, waiting)
}

func TestPausedLeaderExpiresNoLease(t *testing.T) {
	l := newTestLeader(t)
	l.requireGrants("a", l.submitJob("ada", "night", 1))
	l.Scheduler.AdvanceClock(time.Hour)
	l.requireGrants("b")
}

func TestStragglerRunsTwiceAndLoserIsStopped(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 1)
	l.requireGrants("slow", id)
	for _, name := range []string{"slow", "second", "third"} {
		l.pollUnits(name, 1)
	}
	l.advanceTime(initialStragglerAge - time.Second)
	if len(l.workers["second"].Running) != 0 {
		t.Fatal("a young unit was duplicated")
	}
	l.advanceTime(9 * initialStragglerAge)
	if counts := []int{
		len(l.workers["slow"].Running),
		len(l.workers["second"].Running),
		len(l.workers["third"].Running),
	}; !slices.Equal(counts, []int{1, 1, 0}) {
		t.Fatalf("the workers run %v units, expected [1 1 0]", counts)
	}
	l.applyCommand(ledger.Command{Complete: &api.CompleteRequest{WorkerName: "second", ID: id}})
	if response, _ := l.Scheduler.RecordHeartbeat(*l.workers["slow"]); !slices.Equal(response.Obsolete, []api.UnitID{id}) {
		t.Errorf("the obsolete units are %v, expected %v", response.Obsolete, id)
	}
	if len(l.Scheduler.root.children) != 0 || l.Scheduler.root.leaseCount != 0 {
		t.Errorf("the finished job left the share %+v", l.Scheduler.root)
	}
}

func TestDuplicatesLeaveWorkersForNewJobs(t *testing.T) {
	l := newTestLeader(t)
	l.requireGrants("slow", l.submitJob("ada", "night", 2), l.submitJob("ada", "night", 1))
	l.pollUnits("a", 1)
	l.pollUnits("b", 1)
	l.advanceTime(6 * initialStragglerAge)
	if id := l.submitJob("bob", "change", 3); len(l.workers["a"].Running) != 1 || !slices.Contains(l.workers["b"].Running, id) {
		t.Errorf("the workers run %v and %v, expected a duplicate and the new job", l.workers["a"].Running, l.workers["b"].Running)
	}
}

func TestDrainedWorkerGetsNothing(t *testing.T) {
	l := newTestLeader(t)
	l.pollUnits("a", 1)
	l.applyCommand(ledger.Command{Drain: &api.DrainRequest{WorkerName: "a", IsDraining: true}})
	id := l.submitJob("ada", "night", 1)
	if l.advanceTime(time.Second); len(l.workers["a"].Running) != 0 {
		t.Fatal("the drained worker got a unit")
	}
	l.applyCommand(ledger.Command{Drain: &api.DrainRequest{WorkerName: "a"}})
	if l.advanceTime(time.Second); !slices.Contains(l.workers["a"].Running, id) {
		t.Fatal("the worker got no unit after the drain ended")
	}
}
