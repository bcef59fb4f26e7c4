package scheduler

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

func TestBusyWorkersSeeFewBuilds(t *testing.T) {
	const workerCount, buildCount = 200, 10
	s := newSlotSimulation(t, workerCount)
	for index := range buildCount {
		s.submitJobs(fmt.Sprint(index), "night", 90, time.Duration(1+index%3)*simulationStep)
	}
	s.runFor(3 * time.Second)
	copyCount := 0
	for index := range buildCount {
		copyCount += len(s.Scheduler.holders[digest.HashBytes(fmt.Append(nil, index))])
	}
	if copyCount > workerCount*5/4 || s.Scheduler.root.leaseCount != workerCount {
		t.Errorf("%d workers have fetched %d builds, and run %d units", workerCount, copyCount, s.Scheduler.root.leaseCount)
	}
}

func TestChildStartsOnTheWorkerOfItsParent(t *testing.T) {
	s := newSlotSimulation(t, 20)
	id := s.submitJobs("ada", "night", 3, simulationStep)
	s.runFor(2 * time.Second)
	s.requireStatus(api.UnitID{JobID: id}, report.Complete, "")
	if counters := s.Scheduler.GetCounters(); counters.Grants-counters.LocalGrants != 3 {
		t.Errorf("%d grants needed a download, expected one for each job", counters.Grants-counters.LocalGrants)
	}
}

func TestJobStartsWhereItsBuildWasPrefetched(t *testing.T) {
	s := newSlotSimulation(t, 2*workersPerBuildPrefetch)
	s.runFor(simulationStep)
	target := digest.HashBytes([]byte("ada"))
	s.Scheduler.PrefetchBuild(target)
	prefetchers := slices.Clone(s.Scheduler.holders[target])
	for _, w := range prefetchers {
		s.pollUnits(w.name, 1)
	}
	if s.submitJobs("ada", "night", 2, time.Hour); len(prefetchers) != 2 || len(prefetchers[0].leases)+len(prefetchers[1].leases) != 2 {
		t.Errorf("the jobs did not start on the %d workers with the build", len(prefetchers))
	}
}

func TestOnlyABacklogIsQueuedOnWorkers(t *testing.T) {
	for jobCount, expectedCount := range map[int]int{2: 1, 20: 2} {
		l := newTestLeader(t)
		for cost := range jobCount {
			l.submitJob("ada", "night", 1+cost)
		}
		grantCount := 0
		_, err := l.Scheduler.RequestUnits(api.LeaseRequest{Worker: *l.getWorker("a"), UnitCount: 1, QueueCount: 1},
			func(response api.LeaseResponse) { grantCount = len(response.Grants) })
		if l.requireNoError(err); grantCount != expectedCount {
			t.Errorf("%d of %d jobs were granted, expected %d", grantCount, jobCount, expectedCount)
		}
	}
}

func TestUnitOfASilentWorkerRunsElsewhereWithinTwoSeconds(t *testing.T) {
	l := newTestLeader(t)
	id := l.submitJob("ada", "night", 1)
	l.requireGrants("paused", id)
	l.pollUnits("idle and paused", 1)
	clear(l.workers)
	l.advanceTime(2 * time.Second)
	l.requireGrants("b", id)
}

func TestInlineBlobLastsAsLongAsItsUnits(t *testing.T) {
	l := newTestLeader(t)
	id, hash := l.submitJob("ada", "night", 1), digest.Hash{9}
	l.applyCommand(ledger.Command{Complete: &api.CompleteRequest{
		ID: id, Result: job.Result{Children: []job.Unit{{Blobs: []digest.Hash{hash}}}}, InlineBlobs: api.InlineBlobs{hash: []byte("content")},
	}})
	snapshot, err := l.Capture()()
	l.requireNoError(errors.Join(err, l.Restore(snapshot)))
	l.SetLeading(true)
	l.advanceTime(announcementPeriod)
	var grant api.Grant
	_, err = l.Scheduler.RequestUnits(api.LeaseRequest{UnitCount: 1}, func(response api.LeaseResponse) { grant = response.Grants[0] })
	if l.requireNoError(err); string(grant.InlineBlobs[hash]) != "content" || slices.Contains(l.Ledger.OpenView().ListLiveBlobs(), hash) {
		t.Errorf("the grant has %q, and the storage nodes must keep %v", grant.InlineBlobs, l.Ledger.OpenView().ListLiveBlobs())
	}
	if l.applyCommand(ledger.Command{Complete: &api.CompleteRequest{ID: grant.ID}}); l.Ledger.Jobs[0].InlineBlobs != nil {
		t.Error("the complete job has kept its inline blobs")
	}
}
