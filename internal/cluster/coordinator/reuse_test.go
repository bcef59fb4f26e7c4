package coordinator_test

import (
	"os"
	"path/filepath"
	"testing"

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
