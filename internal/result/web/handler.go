package web

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
	"lakemoor.example/crashcut/internal/result/witness"
)

// Source is the state of a cluster.
type Source interface {
	GetJobs(ctx context.Context, query api.JobQuery) (api.JobList, error)
	ListBatches(ctx context.Context) ([]api.Batch, error)
	ListNodes(ctx context.Context) (api.NodeList, error)
	Blobs
}

type handler struct {
	source Source
	// timelineSlot admits one timeline at a time, which bounds the memory for traces on a coordinator.
	timelineSlot chan struct{}
}

// NewHandler returns the read-only live page. It does no authentication. All its links are
// relative, so it works under any path prefix that the caller strips.
func NewHandler(source Source) http.Handler {
	h := handler{source, make(chan struct{}, 1)}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) {
		setHeaders(writer, "text/html; charset=utf-8")
		_ = writePage(writer, nil) // A write fails only if the browser has gone.
	})
	mux.Handle("GET /views/cluster", serveView(h.getCluster))
	mux.Handle("GET /views/batch", serveView(h.getBatch))
	mux.Handle("GET /views/jobs/{id}", serveView(h.getJobView))
	mux.Handle("GET /views/jobs/{id}/timeline", serveView(h.getTimeline))
	return mux
}

func setHeaders(writer http.ResponseWriter, contentType string) {
	header := writer.Header()
	header.Set("Content-Type", contentType)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("X-Frame-Options", "DENY")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
}

func serveView(getView func(*http.Request) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		setHeaders(writer, "application/json")
		view, err := getView(request)
		if err != nil {
			failure := api.ToError(err)
			view = failure
			if failure.Code == api.NotLeader || failure.Code == api.Unavailable {
				writer.WriteHeader(http.StatusServiceUnavailable)
			} else {
				writer.WriteHeader(http.StatusBadRequest)
			}
		}
		_ = json.NewEncoder(writer).Encode(view) // A write fails only if the browser has gone.
	}
}

func (h handler) getCluster(request *http.Request) (any, error) {
	batches, err := h.source.ListBatches(request.Context())
	if err != nil {
		return nil, err
	}
	nodes, err := h.source.ListNodes(request.Context())
	return struct {
		Batches []api.Batch `json:"batches"`
		api.NodeList
	}{batches, nodes}, err
}

// listReports returns the reports of one batch. The empty name stands for the jobs without a batch.
func (h handler) listReports(ctx context.Context, developer, name string) ([]report.Report, error) {
	list, err := h.source.GetJobs(ctx, api.JobQuery{JobSelection: api.JobSelection{Batch: name, Developer: developer}})
	var reports []report.Report
	for _, current := range slices.DeleteFunc(list.Jobs, func(current api.Job) bool { return current.Batch != name }) {
		reports = append(reports, current.Report)
	}
	slices.SortStableFunc(reports, func(a, b report.Report) int { return strings.Compare(a.Name, b.Name) })
	return reports, err
}

func (h handler) getBatch(request *http.Request) (any, error) {
	query := request.URL.Query()
	reports, err := h.listReports(request.Context(), query.Get("developer"), query.Get("name"))
	if err != nil {
		return nil, err
	}
	batch := render.Batch{Reports: reports, Causes: triage.GroupCauses(reports)}
	if query.Get("baseline") != "" {
		earlier, err := h.listReports(request.Context(), query.Get("developer"), query.Get("baseline"))
		if err != nil {
			return nil, err
		}
		batch.Causes = triage.CompareBatches(earlier, reports)
	}
	return newBatchView(batch, func(index int) string { return reports[index].JobID }), nil
}

func (h handler) getJob(request *http.Request) (api.Job, error) {
	id := request.PathValue("id")
	list, err := h.source.GetJobs(request.Context(), api.JobQuery{JobSelection: api.JobSelection{JobIDs: []string{id}}})
	if err != nil {
		return api.Job{}, err
	}
	if len(list.Jobs) != 1 {
		return api.Job{}, api.NewError(api.NotFound, "job %q does not exist", id)
	}
	return list.Jobs[0], nil
}

func (h handler) getJobView(request *http.Request) (any, error) {
	current, err := h.getJob(request)
	if err != nil {
		return nil, err
	}
	batch := render.Batch{GetReplayCommand: func(jobReport report.Report, finding report.Finding) string {
		return render.FormatDownloadCommand(jobReport.JobID) + "\n" +
			render.FormatReplayCommand(render.DefaultWitnessDirectory+"/"+witness.GetFileName(jobReport.Name, finding.ID))
	}}
	return newJobView(batch, current.Report.JobID, current), nil
}

func (h handler) getTimeline(request *http.Request) (any, error) {
	current, err := h.getJob(request)
	if err != nil {
		return nil, err
	}
	// A worker has loaded the trace of a job with a finding, so it is valid and within the memory limit.
	if len(current.Report.Findings) == 0 {
		return nil, api.NewError(api.NotFound, "job %s has no finding, and so no timeline", current.Report.JobID)
	}
	select {
	case h.timelineSlot <- struct{}{}:
		defer func() { <-h.timelineSlot }()
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	return loadTimeline(request.Context(), h.source, current.Spec.Trace)
}
