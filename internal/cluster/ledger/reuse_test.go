package ledger

import (
	"testing"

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
