package ledger

import (
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

func TestResultIsReusedOnlyIfAllItsInputsAreEqual(t *testing.T) {
	build, otherBuild := digest.Hash{1}, digest.Hash{2}
	hermetic := job.Spec{Trace: digest.Hash{3}, Target: digest.Hash{4}}
	for name, test := range map[string]struct {
		spec         job.Spec
		workerBuilds [2]digest.Hash
		isReused     bool
	}{
		"same build":         {hermetic, [2]digest.Hash{build, build}, true},
		"other build":        {hermetic, [2]digest.Hash{otherBuild, otherBuild}, false},
		"upgraded meanwhile": {hermetic, [2]digest.Hash{{}, build}, false},
		"downgraded":         {hermetic, [2]digest.Hash{build, otherBuild}, false},
		"checker":            {job.Spec{Trace: hermetic.Trace}, [2]digest.Hash{build, build}, false},
		"target and checker": {job.Spec{Trace: hermetic.Trace, Target: hermetic.Target, HasChecker: true}, [2]digest.Hash{build, build}, false},
	} {
		l := newTestLedger(t)
		submitJob := func(batch string) string {
			request := api.SubmitRequest{Batch: batch, Submissions: []api.Submission{{Spec: test.spec}}}
			return l.applyCommand(Command{Submit: &Submit{Request: request, Limits: testLimits, Build: build}}).Submitted[0].JobID
		}
		first := submitJob("monday")
		root := api.CompleteRequest{ID: api.UnitID{JobID: first}, Result: job.Result{Children: []job.Unit{{}}}, Build: test.workerBuilds[0]}
		l.applyCommand(Command{Complete: &root})
		l.applyCommand(Command{Complete: &api.CompleteRequest{ID: api.UnitID{JobID: first, Path: "/0"}, Build: test.workerBuilds[1]}})
		l.requireJob(first, report.Complete, "0")
		query := api.JobQuery{JobSelection: api.JobSelection{JobIDs: []string{submitJob("tuesday")}}}
		second := requireValue(l.GetJobs(query, "")).Jobs[0].Report
		if (second.ReusedFrom == first) != test.isReused || second.Status.IsFinal() != test.isReused {
			t.Errorf("%s: the second job is %s and reuses %q, expected isReused = %t", name, second.Status, second.ReusedFrom, test.isReused)
		}
	}
}

func TestResubmissionFindsTheSuccessorOfExpiredDamagedJobs(t *testing.T) {
	// The replicas of engine 8 make a second job, so this release must do the same among them.
	for engine, isFound := range map[string]bool{"8": false, "9": true} {
		l, release := newTestLedger(t), Release{formatVersion, engine, OldestRelease.OldestEngineVersion}
		submitJob := func(damagedID string) string {
			request := api.SubmitRequest{Batch: "night", Submissions: []api.Submission{{Entry: api.Entry{Path: "/a.star"}}}}
			submit := &Submit{Request: request, Limits: testLimits, Recomputations: []int{0}, DamagedJobIDs: map[string]bool{damagedID: true}}
			return l.applyCommand(Command{Release: release, Submit: submit}).Submitted[0].JobID
		}
		latestID := submitJob("")
		for range 2 {
			l.applyCommand(Command{Release: release, Complete: &api.CompleteRequest{ID: api.UnitID{JobID: latestID}}})
			latestID = submitJob(latestID)
		}
		aging := &Aging{Revision: l.Revision, Elapsed: time.Hour, Retention: time.Hour}
		if count := l.applyCommand(Command{Release: release, Aging: aging}).ExpiredJobCount; count != 2 {
			t.Fatalf("engine %s: %d jobs have expired, expected 2", engine, count)
		}
		if id := submitJob(""); (id == latestID) != isFound {
			t.Errorf("engine %s: the submission has the job %s, and the latest was %s; expected isFound = %t", engine, id, latestID, isFound)
		}
	}
}
