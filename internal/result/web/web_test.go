package web

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
)

// fixedSource answers every query with its jobs, or with failure.
type fixedSource struct {
	jobs    []api.Job
	failure error
}

func (s fixedSource) GetJobs(context.Context, api.JobQuery) (api.JobList, error) {
	return api.JobList{Jobs: append([]api.Job(nil), s.jobs...)}, s.failure
}

func (s fixedSource) ListBatches(context.Context) ([]api.Batch, error) { return nil, s.failure }

func (s fixedSource) ListNodes(context.Context) (api.NodeList, error) {
	return api.NodeList{}, s.failure
}

func (fixedSource) GetBlobPath(context.Context, digest.Hash) (string, error) {
	return "", errors.New("no blobs")
}

func sendRequest(handler http.Handler, method, path string) (status int, body string) {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(method, path, nil))
	content, _ := io.ReadAll(recorder.Body)
	return recorder.Code, string(content)
}

func TestBatchIsComparedWithItsBaseline(t *testing.T) {
	newJob := func(batch, findingID string) api.Job {
		summary := report.Summary{Findings: report.Findings{{ID: findingID, Layer: "application"}}}
		summary.Configuration.WorkloadHash = batch
		return api.Job{Batch: batch, Report: report.Report{Name: "a", Status: report.Complete, Summary: summary}}
	}
	handler := NewHandler(fixedSource{jobs: []api.Job{newJob("monday", "old"), newJob("tuesday", "recent")}})
	status, body := sendRequest(handler, http.MethodGet, "/views/batch?name=tuesday&baseline=monday")
	if status != http.StatusOK || !strings.Contains(body, `"change":"new"`) || !strings.Contains(body, `"change":"fixed"`) || !strings.Contains(body, "1 job: 1 failed") {
		t.Errorf("response = %d %s", status, body)
	}
}

func TestProxyNeedsItsTokenAndFindsTheLeader(t *testing.T) {
	follower := httptest.NewTLSServer(NewHandler(fixedSource{failure: api.NewError(api.NotLeader, "not the leader")}))
	defer follower.Close()
	mux := http.NewServeMux()
	mux.Handle("/", NewHandler(fixedSource{}))
	mux.HandleFunc("/metrics", func(http.ResponseWriter, *http.Request) { t.Error("the proxy forwarded a path outside the page") })
	leader := httptest.NewTLSServer(mux)
	defer leader.Close()
	proxy := &Proxy{Token: "secret", Client: leader.Client(), Coordinators: []string{follower.Listener.Addr().String(), leader.Listener.Addr().String()}}
	for _, testCase := range []struct {
		method, path string
		expected     int
	}{
		{http.MethodGet, "/secret/", http.StatusOK},
		{http.MethodGet, "/secret/views/cluster", http.StatusOK},
		{http.MethodGet, "/secret/views/jobs/absent", http.StatusBadRequest},
		{http.MethodGet, "/", http.StatusForbidden},
		{http.MethodGet, "/wrong/views/cluster", http.StatusForbidden},
		{http.MethodGet, "/secret/metrics", http.StatusNotFound},
		{http.MethodGet, "/secret/views/../metrics", http.StatusNotFound},
		{http.MethodPost, "/secret/views/cluster", http.StatusNotFound},
	} {
		if status, body := sendRequest(proxy, testCase.method, testCase.path); status != testCase.expected {
			t.Errorf("%s %s = %d %.100s, expected %d", testCase.method, testCase.path, status, body, testCase.expected)
		}
	}
}
