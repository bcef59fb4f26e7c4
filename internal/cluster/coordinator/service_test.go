package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/coordinator"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

func requireCode(t *testing.T, err error, code api.Code) {
	t.Helper()
	if !api.HasCode(err, code) {
		t.Fatalf("error is %v, expected the code %s", err, code)
	}
}

func (c *testCluster) requestPath(credential *credentials.Credential, node *testNode, method, path string) (status int, body string) {
	httpClient := credential.NewHTTPClient(credentials.Coordinator)
	defer httpClient.CloseIdleConnections()
	request, err := http.NewRequestWithContext(c.ctx, method, "https://"+node.config.Address+path, nil)
	requireNoError(c.t, err)
	response, err := httpClient.Do(request)
	requireNoError(c.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	requireNoError(c.t, err)
	return response.StatusCode, string(data)
}

func TestRolesAreEnforced(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	for role, methods := range map[credentials.Role][]string{
		credentials.Developer: {"lease", "heartbeat", "complete", "fail", "drain", "revoke", "deliver-envelopes", "describe-group"},
		credentials.Operator:  {"lease", "complete", "deliver-envelopes"},
		credentials.Worker:    {"submit", "get-jobs", "cancel", "drain", "revoke", "deliver-envelopes"},
	} {
		credential := c.issueCredential(role, "name")
		for _, method := range methods {
			if status, _ := c.requestPath(credential, c.nodes[0], http.MethodPost, "/v2/"+method); status != http.StatusForbidden {
				t.Errorf("role %s got the status %d for %s", role, status, method)
			}
		}
	}

	ada, bob := c.newClient(c.issueCredential(credentials.Developer, "ada")), c.newClient(c.issueCredential(credentials.Developer, "bob"))
	selection := api.JobSelection{JobIDs: c.submitJobs(ada, "night", c.newSubmissions(1, 5))}
	_, err := bob.Cancel(c.ctx, selection)
	requireCode(t, err, api.Forbidden)
	_, err = ada.Cancel(c.ctx, api.JobSelection{})
	requireCode(t, err, api.Invalid)
	list, err := c.operator.Cancel(c.ctx, selection)
	if err != nil || list.Jobs[0].Report.Status != report.Cancelled {
		t.Fatalf("the operator's cancellation gave %+v and error %v", list, err)
	}
	_, err = ada.Resume(c.ctx, api.JobSelection{Batch: "night"})
	requireNoError(t, err)
	c.startWorkers(1, nil)
	c.requireCompletion(selection.JobIDs)
}

func TestCredentialOfAnotherClusterFailsAtOnce(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	authority, err := credentials.NewAuthority(c.authority.Coordinators)
	requireNoError(t, err)
	credential, err := authority.Issue(credentials.Operator, "operator")
	requireNoError(t, err)
	_, err = c.newClient(credential).ListBatches(c.ctx)
	requireCode(t, err, api.Forbidden)
}

func TestRevocationHoldsOnEveryCoordinator(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.waitForLeader()
	ada, bob, renewedBob := c.issueCredential(credentials.Developer, "ada"), c.issueCredential(
		credentials.Developer,
		"bob",
	), c.issueCredential(credentials.Developer, "bob")
	blobPath := blobstore.PathPrefix + c.uploadBlob("trace").String()
	requireCode(t, c.operator.RevokeCredentials(c.ctx, api.RevokeRequest{Keys: []string{api.GetNameKey("operator")}}), api.Invalid)
	requireNoError(t, c.operator.RevokeCredentials(c.ctx, api.RevokeRequest{Keys: []string{api.GetNameKey("ada"), bob.GetIdentity().Serial}}))
	c.wipeNode(c.nodes[0])
	c.startNode(c.nodes[0])
	for _, node := range c.nodes {
		for _, credential := range []*credentials.Credential{ada, bob} {
			c.waitUntil("the coordinator answers", func() bool {
				status, _ := c.requestPath(credential, node, http.MethodGet, blobPath)
				if status != http.StatusForbidden && status != http.StatusServiceUnavailable {
					t.Fatalf("a revoked credential got the status %d", status)
				}
				return status == http.StatusForbidden
			})
		}
	}
	_, err := c.newClient(renewedBob).ListBatches(c.ctx)
	requireNoError(t, err)
}

func TestOverloadIsRefusedExplicitly(t *testing.T) {
	t.Parallel()
	const limit = 8
	c := newTestCluster(t, 3, func(config *coordinator.Config) { config.Limits.ActiveJobCount = limit })
	var mutex sync.Mutex
	var group sync.WaitGroup
	var accepted []string
	for index, submission := range c.newSubmissions(10*limit, 1) {
		group.Go(func() {
			results, err := c.operator.Submit(c.ctx, fmt.Sprint(index), []api.Submission{submission})
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && results[0].Error == nil {
				accepted = append(accepted, results[0].JobID)
			} else if err != nil || results[0].Error.Code != api.Refused || results[0].Error.RetryAfter <= 0 {
				t.Errorf("submission gave %+v and error %v, expected a job or a refusal", results, err)
			}
		})
	}
	group.Wait()
	list, err := c.operator.GetJobs(c.ctx, api.JobQuery{})
	if err != nil || len(accepted) != limit || len(list.Jobs) != limit {
		t.Fatalf("%d jobs were accepted and %d exist, expected %d; error is %v", len(accepted), len(list.Jobs), limit, err)
	}
	c.startWorkers(8, nil)
	c.requireCompletion(accepted)
}

func TestFullDiskRefusesOnlyNewJobs(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	submissions := c.newSubmissions(2, 5)
	jobIDs := c.submitJobs(c.operator, "night", submissions[:1])
	c.nodes[0].stop()
	c.nodes[0].config.MinimumFreeBytes = 1 << 60
	c.startNode(c.nodes[0])
	results, err := c.operator.Submit(c.ctx, "night", submissions)
	if err != nil || results[0].JobID != jobIDs[0] || results[1].Error == nil || results[1].Error.Code != api.Refused {
		t.Fatalf("results are %+v and error is %v, expected the existing job and a refusal", results, err)
	}
	c.startWorkers(1, nil)
	c.requireCompletion(jobIDs)
}

func TestInvalidSubmissionDoesNotStopOthers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	submissions := c.newSubmissions(4, 1)
	submissions[0].Spec.Target = digest.HashBytes([]byte("never uploaded"))
	submissions[1].Spec.Trace = digest.Hash{}
	submissions[2].Name = strings.Repeat("x", api.MaximumNameLength+1)
	submissions[3].Name = "r\xe9sum\xe9 \u00e9"
	results, err := c.operator.Submit(c.ctx, "", submissions)
	requireNoError(t, err)
	for index, code := range []api.Code{api.MissingBlob, api.Invalid, api.Invalid} {
		requireCode(t, results[index].Error, code)
	}
	list, err := c.operator.GetJobs(c.ctx, api.JobQuery{})
	if err != nil || len(list.Jobs) != 1 || list.Jobs[0].Report.Name != submissions[3].Name {
		t.Fatalf("jobs are %+v and error is %v", list.Jobs, err)
	}
}

func TestRetentionRemovesJobAndBlob(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, func(config *coordinator.Config) {
		config.Retention, config.BlobGracePeriod = 200*time.Millisecond, 2*time.Second
	})
	c.waitForLeader()
	var traces []digest.Hash
	var selection api.JobSelection
	for _, name := range []string{"kept", "expired"} {
		traces = append(traces, c.uploadBlob(name))
		selection.JobIDs = c.submitJobs(c.operator, "", []api.Submission{{Name: name, Spec: job.Spec{Trace: traces[len(traces)-1]}}})
	}
	_, err := c.operator.Cancel(c.ctx, selection)
	requireNoError(t, err)
	blobs := blobstore.NewClient(c.issueCredential(credentials.Developer, "ada"))
	defer blobs.Close()
	c.waitUntil("the expired job's trace is collected", func() bool {
		_, err := blobs.DownloadBytes(c.ctx, traces[1])
		return errors.Is(err, blobstore.ErrNotFound)
	})
	_, err = c.operator.GetJobs(c.ctx, api.JobQuery{JobSelection: selection})
	requireCode(t, err, api.NotFound)
	_, err = blobs.DownloadBytes(c.ctx, traces[0])
	requireNoError(t, err)
}

func TestDrainAndMetrics(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.startWorkers(2, nil)
	c.requireCompletion(c.submitJobs(c.operator, "", c.newSubmissions(1, 4)))
	requireCode(t, c.operator.DrainWorker(c.ctx, api.DrainRequest{WorkerName: "unknown", IsDraining: true}), api.NotFound)
	c.waitUntil("both workers are registered", func() bool {
		peers, err := c.operator.ListPeers(c.ctx)
		return err == nil && len(peers.Workers) == 2
	})
	requireNoError(t, c.operator.DrainWorker(c.ctx, api.DrainRequest{WorkerName: "worker-1", IsDraining: true}))
	nodes, err := c.operator.ListNodes(c.ctx)
	if err != nil || nodes.Workers[0].IsDraining || !nodes.Workers[1].IsDraining {
		t.Fatalf("nodes are %+v and error is %v", nodes, err)
	}
	_, body := c.requestPath(c.issueCredential(credentials.Developer, "ada"), c.nodes[0], http.MethodGet, "/metrics")
	for _, line := range []string{"is_leader 1", "workers 2", "committed_units_total 5", `jobs{status="complete"} 1`} {
		if !strings.Contains(body, "\ncrashcut_coordinator_"+line+"\n") {
			t.Errorf("the metrics lack %q", line)
		}
	}
}

// A worker may be cut off between the upload of a unit's blobs and its commit for longer than they are kept.
func TestLateResultWithCollectedBlobIsRejected(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	submissions := c.newSubmissions(1, 5)
	id, inputHash := api.UnitID{JobID: c.submitJobs(c.operator, "night", submissions)[0]}, api.HashInputs(submissions[0].Spec.Trace, job.Unit{})
	worker, collected := c.newClient(c.issueCredential(credentials.Worker, "worker")), []digest.Hash{digest.HashBytes([]byte("collected"))}
	for _, result := range []job.Result{
		{Children: []job.Unit{{Blobs: collected}}}, {Join: &job.Unit{Blobs: collected}}, {Outputs: collected},
		{Summary: report.Summary{Artifacts: map[string]string{"classes": collected[0].String()}}},
	} {
		_, err := worker.CompleteUnit(c.ctx, api.CompleteRequest{ID: id, InputHash: inputHash, Result: result})
		requireCode(t, err, api.MissingBlob)
	}
	c.startWorkers(1, nil)
	c.requireCompletion([]string{id.JobID})
}

func TestPollThatHoldsBackProgressEndsWithTheJob(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	query := api.JobQuery{Wait: api.MaximumWait, ProgressWait: api.MaximumWait}
	query.JobIDs = c.submitJobs(c.operator, "", c.newSubmissions(1, 30))
	c.startWorkers(1, nil)
	ctx, cancel := context.WithTimeout(c.ctx, api.MaximumWait-time.Second)
	defer cancel()
	list, err := c.operator.GetJobs(ctx, query)
	requireNoError(t, err)
	requireExpectedReport(t, list.Jobs[0].Spec, list.Jobs[0].Report)
}

func TestPreliminaryJobRunsOutsideItsBatchUntilTheManifest(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.startWorkers(1, nil)
	request := api.SubmitRequest{Batch: "night", Submissions: c.newSubmissions(1, 1), IsPreliminary: true}
	results, err := c.operator.SubmitRequest(c.ctx, request)
	requireNoError(t, err)
	c.requireCompletion([]string{results[0].JobID})
	query := api.JobQuery{JobSelection: api.JobSelection{Batch: "night"}}
	if _, err := c.operator.GetJobs(c.ctx, query); !api.HasCode(err, api.NotFound) {
		t.Errorf("the batch has the error %v before its manifest, expected %s", err, api.NotFound)
	}
	request.IsPreliminary = false
	_, err = c.operator.SubmitRequest(c.ctx, request)
	requireNoError(t, err)
	list, err := c.operator.GetJobs(c.ctx, query)
	if requireNoError(t, err); len(list.Jobs) != 1 || list.Jobs[0].ReplacedBy != "" || !list.Jobs[0].IsFinal() {
		t.Errorf("the batch has the jobs %+v, expected the completed one", list.Jobs)
	}
}
