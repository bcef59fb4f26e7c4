package coordinator_test

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/coordinator"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func TestResultWithALostBlobIsNeitherReusedNorCommitted(t *testing.T) {
	t.Parallel()
	var directory string
	c := newTestCluster(t, 1, func(config *coordinator.Config) { directory = config.DataDirectory })
	submissions, recorded := c.newSubmissions(1, 5), c.uploadBlob("recorded")
	submissions[0].Spec.Target = c.uploadBlob("target")
	worker := c.newClient(c.issueCredential(credentials.Worker, "worker"))
	runJob := func(batch string) (api.CompleteResponse, error) {
		return worker.CompleteUnit(c.ctx, api.CompleteRequest{
			ID: api.UnitID{JobID: c.submitJobs(c.operator, batch, submissions)[0]}, InputHash: api.HashInputs(submissions[0].Spec.Trace, job.Unit{}),
			Result: job.Result{Summary: report.Summary{Recording: &report.Recording{Trace: recorded}}},
			Build:  testutil.RequireValue(job.GetBuildHash())(t),
		})
	}
	if !testutil.RequireValue(runJob("first"))(t).IsApplied || testutil.RequireValue(runJob("second"))(t).IsApplied {
		t.Fatal("expected the first job to run, and the second to reuse its result")
	}
	requireNoError(t, os.Remove(filepath.Join(directory, "blobs", "v1", recorded.String())))
	_, err := runJob("third")
	requireCode(t, err, api.MissingBlob)
}

func TestJobSharesNoTableEntryWithAnExpiredJobOfItsID(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, func(config *coordinator.Config) { config.Retention = 100 * time.Millisecond })
	var missCount, hitCount atomic.Int64
	c.startRealWorker("worker", func(ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment) (job.Result, error) {
		if environment.Exchange(ctx, job.TableRequest{Keys: []digest.Hash{{1}}, DefaultValue: []byte("verdict")})[0] == nil {
			missCount.Add(1)
		} else {
			hitCount.Add(1)
		}
		return executeSyntheticUnit(spec, unit), nil
	})
	submissions := c.newSubmissions(1, 40)
	submissions[0].Spec.HasChecker = true
	for jobIndex := range 3 {
		c.submitJobs(c.operator, "night", submissions)
		c.waitUntil("the job has expired", func() bool { return len(testutil.RequireValue(c.operator.ListBatches(c.ctx))(t)) == 0 })
		if missCount.Swap(0) == 0 {
			t.Errorf("each unit of job %d found the entry of an earlier job", jobIndex)
		}
	}
	if hitCount.Load() == 0 {
		t.Error("the units of a job shared no entry")
	}
}

func TestCancelledSubmissionDoesNotPreventReuse(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	submissions, recorded := c.newSubmissions(1, 5), c.uploadBlob("recorded")
	submissions[0].Spec.Target = c.uploadBlob("target")
	testutil.RequireValue(c.newClient(c.issueCredential(credentials.Worker, "worker")).CompleteUnit(c.ctx, api.CompleteRequest{
		ID: api.UnitID{JobID: c.submitJobs(c.operator, "first", submissions)[0]}, InputHash: api.HashInputs(submissions[0].Spec.Trace, job.Unit{}),
		Result: job.Result{Summary: report.Summary{Recording: &report.Recording{Trace: recorded}}},
		Build:  testutil.RequireValue(job.GetBuildHash())(t),
	}))(t)
	for index := range 300 {
		ctx, cancel := context.WithTimeout(c.ctx, time.Duration(index)*10*time.Microsecond)
		_, _ = c.operator.Submit(ctx, "", submissions) // Each outcome of the call is legal.
		cancel()
	}
	for _, listed := range testutil.RequireValue(c.operator.GetJobs(c.ctx, api.JobQuery{}))(t).Jobs {
		if listed.Report.Status != report.Complete {
			t.Fatalf("job %s is %s, expected a reused result", listed.Report.JobID, listed.Report.Status)
		}
	}
}
