package coordinator_test

import (
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/job"
)

// After the restore of a backup, a path can name another unit than the one that a worker has computed.
func TestResultOfAnotherUnitIsDiscarded(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	submissions := c.newSubmissions(1, 5)
	id := api.UnitID{JobID: c.submitJobs(c.operator, "night", submissions)[0]}
	worker := c.newClient(c.issueCredential(credentials.Worker, "worker"))
	for _, inputHash := range []digest.Hash{
		{}, api.HashInputs(submissions[0].Spec.Trace, job.Unit{Payload: []byte("other")}), api.HashInputs(digest.Hash{1}, job.Unit{}),
	} {
		if response, err := worker.CompleteUnit(c.ctx, api.CompleteRequest{ID: id, InputHash: inputHash}); err != nil || response.IsApplied {
			t.Fatalf("the response is %+v and the error is %v, expected a discarded result", response, err)
		}
	}
	c.startWorkers(1, nil)
	c.requireCompletion([]string{id.JobID})
}

// All results of such a worker would be discarded, because they lack an InputHash.
func TestWorkerOfAnEarlierReleaseGetsNoUnit(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.submitJobs(c.operator, "night", c.newSubmissions(1, 1))
	httpClient := c.issueCredential(credentials.Worker, "worker").NewHTTPClient(credentials.Coordinator)
	defer httpClient.CloseIdleConnections()
	state := api.WorkerState{Name: "worker", Address: "worker.invalid:1", SlotCount: 1}
	_, err := api.Lease.Call(c.ctx, httpClient, c.nodes[0].config.Address, api.LeaseRequest{Worker: state, UnitCount: 1})
	requireCode(t, err, api.Forbidden)
}
