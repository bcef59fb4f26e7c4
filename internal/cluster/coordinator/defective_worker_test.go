package coordinator_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func TestDefectiveWorkerChangesNoReportAndIsSuspended(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	for index := range 3 {
		c.startRealWorker(fmt.Sprint("worker-", index), func(_ context.Context, spec job.Spec, unit job.Unit, _ job.Environment) (job.Result, error) {
			result := executeSyntheticUnit(spec, unit)
			if summary := &result.Summary; index == 0 && len(summary.Findings) > 0 {
				summary.States = report.States{Passed: summary.States.Failed}
				summary.Findings = nil
			}
			return result, nil
		})
	}
	listWorkers := func() []api.Worker { return testutil.RequireValue(c.operator.ListNodes(c.ctx))(t).Workers }
	c.waitUntil("all workers are registered", func() bool { return len(listWorkers()) == 3 })
	submissions := c.newSubmissions(20, 8)
	for index := range submissions {
		submissions[index].Spec.Target = submissions[index].Spec.Trace
	}
	jobIDs := c.submitJobs(c.operator, "night", submissions)
	c.requireCompletion(jobIDs)
	isSuspended := func(view api.Worker) bool { return view.State == api.WorkerSuspended }
	c.waitUntil("a worker is suspended", func() bool { return slices.ContainsFunc(listWorkers(), isSuspended) })
	if workers := listWorkers(); !strings.Contains(workers[0].Fault, "worker-0 is defective") || slices.ContainsFunc(workers[1:], isSuspended) {
		t.Errorf("the workers are %+v, expected only the first to be suspended", workers)
	}
	c.requireCompletion(jobIDs)
}
