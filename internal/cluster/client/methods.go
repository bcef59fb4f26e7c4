package client

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/cluster/api"
)

const (
	// progressInterval is the least time between two polls of WaitForJobs. A poll costs the leader time for
	// each job that it names, so a large one waits progressIntervalPerJob for each.
	progressInterval        = 20 * time.Millisecond
	progressIntervalPerJob  = 500 * time.Microsecond
	maximumProgressInterval = 500 * time.Millisecond
)

// Submit creates jobs whose blobs have been uploaded, and returns one result per submission. batch may
// be empty.
func (c *Client) Submit(ctx context.Context, batch string, submissions []api.Submission) ([]api.SubmitResult, error) {
	var results []api.SubmitResult
	for chunk := range slices.Chunk(submissions, api.MaximumSubmissionCount) {
		added, err := c.SubmitRequest(ctx, api.SubmitRequest{Batch: batch, Submissions: chunk})
		if err != nil {
			return nil, err
		}
		results = append(results, added...)
	}
	return results, nil
}

// SubmitRequest is Submit in one commit. It sets the fields of request that describe the client and the call.
func (c *Client) SubmitRequest(ctx context.Context, request api.SubmitRequest) ([]api.SubmitResult, error) {
	request.RequestKey, request.Session = rand.Text(), c.session
	if request.EngineVersion = version.Engine; len(request.Submissions) > 0 { // Invalid attributes must not prevent a rejection.
		request.JobAttributes = c.JobAttributes
	}
	response, err := callMethod(ctx, c, api.Submit, request, 0)
	if err == nil && len(response.Results) != len(request.Submissions) {
		err = api.NewError(api.Unavailable, "the coordinator answered %d of %d submissions",
			len(response.Results), len(request.Submissions))
	}
	return response.Results, err
}

// RemoveEntries removes entries from a batch. It sets request.RequestKey.
func (c *Client) RemoveEntries(ctx context.Context, request api.RemoveRequest) error {
	request.RequestKey = rand.Text()
	_, err := callMethod(ctx, c, api.Remove, request, 0)
	return err
}

// GetJobs reads jobs, or waits for them to change.
func (c *Client) GetJobs(ctx context.Context, query api.JobQuery) (api.JobList, error) {
	return api.CollectPages(query, func(page api.JobQuery) (api.JobList, error) { return callMethod(ctx, c, api.GetJobs, page, page.Wait) })
}

// WaitForJobs returns when every job in jobIDs is final. It calls observe with the current state of
// each job, and again at least whenever one has changed. A job's final state is the last that is observed.
func (c *Client) WaitForJobs(ctx context.Context, jobIDs []string, observe func(api.Job)) error {
	query := api.JobQuery{Wait: 10 * time.Second, ProgressWait: maximumProgressInterval}
	query.JobIDs = slices.Clone(jobIDs)
	for len(query.JobIDs) > 0 {
		polledAt := time.Now()
		list, err := c.GetJobs(ctx, query)
		if err != nil {
			return err
		}
		isFinal := map[string]bool{}
		for _, changed := range list.Jobs {
			observe(changed)
			isFinal[changed.Report.JobID] = changed.IsFinal()
		}
		if query.ChangedAfter = list.Revision; len(list.Jobs) == 0 {
			query.ChangedAfter = 0 // After a restore, a job can change at a revision that has been seen before.
		}
		query.JobIDs = slices.DeleteFunc(query.JobIDs, func(id string) bool { return isFinal[id] })
		if len(query.JobIDs) > 0 {
			interval := min(max(progressInterval, time.Duration(len(query.JobIDs))*progressIntervalPerJob), maximumProgressInterval)
			time.Sleep(interval - time.Since(polledAt))
		}
	}
	return nil
}

// ListBatches returns the batches of all developers, newest first.
func (c *Client) ListBatches(ctx context.Context) ([]api.Batch, error) {
	return callMethod(ctx, c, api.ListBatches, api.Empty{}, 0)
}

// GetCauses returns the histories of finding IDs.
func (c *Client) GetCauses(ctx context.Context, query api.CauseQuery) ([]api.CauseHistory, error) {
	return callMethod(ctx, c, api.GetCauses, query, 0)
}

// Cancel stops the selected jobs that are not final, and returns all the selected jobs.
func (c *Client) Cancel(ctx context.Context, selection api.JobSelection) (api.JobList, error) {
	return callMethod(ctx, c, api.Cancel, api.ControlRequest{JobSelection: selection, RequestKey: rand.Text()}, 0)
}

// Stop is Cancel with the status incomplete, for a timeout or a first failure. reason becomes Report.Error.
func (c *Client) Stop(ctx context.Context, selection api.JobSelection, reason string) (api.JobList, error) {
	return callMethod(ctx, c, api.Stop, api.ControlRequest{JobSelection: selection, RequestKey: rand.Text(), Reason: reason}, 0)
}

// Resume continues the selected jobs that are cancelled or incomplete from their committed units, and
// returns all the selected jobs.
func (c *Client) Resume(ctx context.Context, selection api.JobSelection) (api.JobList, error) {
	return callMethod(ctx, c, api.Resume, api.ControlRequest{JobSelection: selection, RequestKey: rand.Text()}, 0)
}

// LeaseUnits waits for units. It returns none if request.Wait passes first.
func (c *Client) LeaseUnits(ctx context.Context, request api.LeaseRequest) (api.LeaseResponse, error) {
	request.Worker.EngineVersion = version.Engine
	return callMethod(ctx, c, api.Lease, request, request.Wait)
}

// SendHeartbeat renews a worker's leases, or announces them to a new leader.
func (c *Client) SendHeartbeat(ctx context.Context, state api.WorkerState) (api.HeartbeatResponse, error) {
	state.EngineVersion = version.Engine
	response, err := callMethod(ctx, c, api.Heartbeat, state, 0)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setAddresses(response.Coordinators)
	return response, err
}

// CompleteUnit commits the result of a unit.
func (c *Client) CompleteUnit(ctx context.Context, request api.CompleteRequest) (api.CompleteResponse, error) {
	return callMethod(ctx, c, api.Complete, request, 0)
}

// FailUnit returns a unit that has no result.
func (c *Client) FailUnit(ctx context.Context, request api.FailRequest) error {
	_, err := callMethod(ctx, c, api.Fail, request, 0)
	return err
}

// ListPeers returns the addresses of the nodes, and updates the result of GetCoordinators.
func (c *Client) ListPeers(ctx context.Context) (api.PeerList, error) {
	peers, err := callMethod(ctx, c, api.ListPeers, api.Empty{}, 0)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setAddresses(peers.Coordinators)
	return peers, err
}

// ListNodes returns the leader's view of the coordinators and workers.
func (c *Client) ListNodes(ctx context.Context) (api.NodeList, error) {
	return callMethod(ctx, c, api.ListNodes, api.Empty{}, 0)
}

// DrainWorker stops or restarts the granting of units to a worker.
func (c *Client) DrainWorker(ctx context.Context, request api.DrainRequest) error {
	_, err := callMethod(ctx, c, api.Drain, request, 0)
	return err
}

// RevokeCredentials makes every node reject the credentials that request names.
func (c *Client) RevokeCredentials(ctx context.Context, request api.RevokeRequest) error {
	_, err := callMethod(ctx, c, api.Revoke, request, 0)
	return err
}
