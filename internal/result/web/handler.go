// Package web shows batches, jobs and findings in a browser: live from a cluster, or as one
// self-contained file. Both forms use the same page and the same views.
package web

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
	"lakemoor.example/crashcut/internal/result/witness"
)

// Source is the state of a cluster: a coordinator, or a client of one.
type Source interface {
	GetJobs(ctx context.Context, query api.JobQuery) (api.JobList, error)
	GetCauses(ctx context.Context, query api.CauseQuery) ([]api.CauseHistory, error)
	ListBatches(ctx context.Context) ([]api.Batch, error)
	ListNodes(ctx context.Context) (api.NodeList, error)
	Blobs
}

type handler struct {
	source Source
	// commandFlags are appended to the commands that the page suggests.
	commandFlags []string
	// timelineSlot admits one timeline at a time, which bounds the memory for traces.
	timelineSlot chan struct{}
}

// NewHandler returns the read-only live page. It does no authentication. All its links are
// relative, so it works under any path prefix that the caller strips.
func NewHandler(source Source, commandFlags ...string) http.Handler {
	h := handler{source, commandFlags, make(chan struct{}, 1)}
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", servePage(pageConfig{}))
	mux.Handle("GET /views/cluster", serveView(h.getClusterView))
	mux.Handle("GET /views/batch", serveView(h.getBatchView))
	mux.Handle("GET /views/search", serveView(h.searchJobs))
	mux.Handle("GET /views/causes", serveView(h.getCauseList))
	mux.Handle("GET /views/causes/{id}", serveView(h.getCauseView))
	mux.Handle("GET /views/jobs/{id}", serveView(h.getJobView))
	mux.Handle("GET /views/jobs/{id}/timelines/{finding}", serveView(h.getTimeline))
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

func servePage(config pageConfig) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		setHeaders(writer, "text/html; charset=utf-8")
		_ = writePage(writer, config) // A write fails only if the browser has closed the connection.
	}
}

// serveView sends the result of getView as JSON. A nil view means that the page has the current one.
func serveView(getView func(*http.Request) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		setHeaders(writer, "application/json")
		view, err := getView(request)
		if err != nil {
			api.WriteError(writer, request, err)
			return
		}
		_ = json.NewEncoder(writer).Encode(view) // A write fails only if the browser has closed the connection.
	}
}

func (h handler) getClusterView(request *http.Request) (any, error) {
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

// listJobs returns the jobs of one batch by name. The empty batch name stands for the jobs without a batch.
func (h handler) listJobs(ctx context.Context, query api.JobQuery) (api.JobList, error) {
	list, err := h.source.GetJobs(ctx, query)
	list.Jobs = slices.DeleteFunc(list.Jobs, func(current api.Job) bool { return current.Batch != query.Batch })
	slices.SortStableFunc(list.Jobs, func(a, b api.Job) int { return strings.Compare(a.Report.Name, b.Report.Name) })
	return list, err
}

func listCurrentReports(jobs []api.Job) (reports []report.Report) {
	for _, current := range jobs {
		if current.ReplacedBy == "" {
			reports = append(reports, current.Report)
		}
	}
	return reports
}

// hasChanged reports whether a job of any of selections has changed since the ledger had the given revision.
func (h handler) hasChanged(ctx context.Context, revision uint64, selections []api.JobSelection) (bool, error) {
	for _, selection := range selections {
		list, err := h.listJobs(ctx, api.JobQuery{JobSelection: selection, ChangedAfter: revision, OmitFindings: true})
		if err != nil || len(list.Jobs) > 0 || list.HasNewManifest {
			return err == nil, err
		}
	}
	return false, nil
}

// parseBaseline returns the batch that query names as the baseline. Its name is empty if there is none.
func parseBaseline(query url.Values, defaultDeveloper string) api.JobSelection {
	return api.JobSelection{Developer: cmp.Or(query.Get("baseline_developer"), defaultDeveloper), Batch: query.Get("baseline")}
}

// compareJobs returns reports with their causes, which have marks unless the name of baseline is empty.
func (h handler) compareJobs(ctx context.Context, reports []report.Report, baseline api.JobSelection) (render.Batch, error) {
	if baseline.Batch == "" {
		return render.Batch{Reports: reports, Causes: triage.GroupCauses(reports)}, nil
	}
	list, err := h.listJobs(ctx, api.JobQuery{JobSelection: baseline})
	earlier := listCurrentReports(list.Jobs)
	causes, comparisonErr := triage.CompareBatchesContext(ctx, earlier, reports)
	return render.Batch{
		Reports: reports, Causes: causes, BaselineName: render.FormatBaselineName(baseline.Batch, baseline.Developer, earlier),
	}, cmp.Or(err, comparisonErr)
}

func (h handler) getBatchView(request *http.Request) (any, error) {
	ctx, query := request.Context(), request.URL.Query()
	selections := []api.JobSelection{{Developer: query.Get("developer"), Batch: query.Get("name")}}
	baseline := parseBaseline(query, query.Get("developer"))
	if baseline.Batch != "" {
		selections = append(selections, baseline)
	}
	if revision, err := strconv.ParseUint(query.Get("revision"), 10, 64); err == nil {
		if hasChanged, err := h.hasChanged(ctx, revision, selections); !hasChanged {
			return nil, err
		}
	}
	list, err := h.listJobs(ctx, api.JobQuery{JobSelection: selections[0]})
	if err != nil {
		return nil, err
	}
	batch, err := h.compareJobs(ctx, listCurrentReports(list.Jobs), baseline)
	if err != nil {
		return nil, err
	}
	histories, err := h.getHistories(ctx, batch.Causes)
	if err != nil {
		return nil, err
	}
	view := viewBuilder{batch: batch, histories: histories}.newBatchView(list.Jobs)
	for _, rejection := range list.Rejections {
		view.Jobs = append(view.Jobs, viewBuilder{}.newJobRow(0, api.NewRejectedJob(rejection.Path, rejection.Error)))
	}
	batches, err := h.source.ListBatches(ctx)
	for _, own := range batches {
		if len(list.Jobs) == 0 && own.Name == selections[0].Batch && own.Developer == selections[0].Developer { // It has only rejections.
			view.Name, view.Developer, view.SubmittedAt = own.Name, own.Developer, own.SubmittedAt
		}
	}
	for _, other := range batches {
		if other.Name != "" && other.SubmittedAt.Before(view.SubmittedAt) {
			view.EarlierBatches = append(view.EarlierBatches, api.JobSelection{Developer: other.Developer, Batch: other.Name})
		}
	}
	view.Revision = list.Revision
	return view, err
}

func (h handler) getHistories(ctx context.Context, causes []triage.Cause) (map[string]*api.CauseHistory, error) {
	if len(causes) == 0 {
		return nil, nil
	}
	var query api.CauseQuery
	for _, cause := range causes {
		query.IDs = append(query.IDs, cause.CauseID)
	}
	list, err := h.source.GetCauses(ctx, query)
	histories := map[string]*api.CauseHistory{}
	for _, history := range list {
		histories[history.ID] = &history
	}
	return histories, err
}

func (h handler) getCauseList(request *http.Request) (any, error) {
	histories, err := h.source.GetCauses(request.Context(), api.CauseQuery{})
	return append([]api.CauseHistory{}, histories...), err
}

func (h handler) getCauseView(request *http.Request) (any, error) {
	id := request.PathValue("id")
	histories, err := h.source.GetCauses(request.Context(), api.CauseQuery{IDs: []string{id}, ListsOccurrences: true})
	if len(histories) == 0 {
		return nil, cmp.Or[error](err, api.NewError(api.NotFound, "no job has had the finding %.100q", id))
	}
	return histories[0], nil
}

func (h handler) getJob(request *http.Request) (api.Job, error) {
	id := request.PathValue("id")
	list, err := h.source.GetJobs(request.Context(), api.JobQuery{JobSelection: api.JobSelection{JobIDs: []string{id}}})
	if len(list.Jobs) != 1 {
		return api.Job{}, cmp.Or[error](err, api.NewError(api.NotFound, "job %.100q does not exist", id))
	}
	return list.Jobs[0], err
}

func (h handler) getJobView(request *http.Request) (any, error) {
	current, err := h.getJob(request)
	if err != nil {
		return nil, err
	}
	reports, baseline := []report.Report{current.Report}, parseBaseline(request.URL.Query(), current.Developer)
	if baseline.Batch != "" { // A mark depends on all jobs of both batches.
		list, err := h.listJobs(request.Context(), api.JobQuery{JobSelection: api.JobSelection{Developer: current.Developer, Batch: current.Batch}})
		if err != nil {
			return nil, err
		}
		reports = append(reports, listCurrentReports(slices.DeleteFunc(list.Jobs, func(other api.Job) bool {
			return other.Report.JobID == current.Report.JobID || other.Report.JobID == current.ReplacedBy
		}))...)
	}
	batch, err := h.compareJobs(request.Context(), reports, baseline)
	if err != nil {
		return nil, err
	}
	batch.GetContinueCommand = func(jobID string) string { return render.FormatContinueCommand(jobID, h.commandFlags...) }
	batch.GetReplayCommand = func(jobReport report.Report, finding report.Finding) string {
		witnessPath := render.DefaultWitnessDirectory + "/" + witness.GetFileName(jobReport.Name, finding.ID)
		return render.FormatDownloadCommand(jobReport.JobID, h.commandFlags...) + "\n" +
			render.FormatReplayCommand(witnessPath, h.commandFlags...)
	}
	histories, err := h.getHistories(request.Context(), batch.Causes)
	return viewBuilder{batch: batch, histories: histories}.newJobView(0, current), err
}

func (h handler) getTimeline(request *http.Request) (any, error) {
	current, err := h.getJob(request)
	if err != nil {
		return nil, err
	}
	// A worker has loaded the trace of a finding, so it is valid and within the memory limit.
	id := request.PathValue("finding")
	index := slices.IndexFunc(current.Report.Findings, func(finding report.Finding) bool { return finding.ID == id && finding.Crash != nil })
	if index < 0 {
		return nil, api.NewError(api.NotFound, "job %s has no witness for the finding %.100q", current.Report.JobID, id)
	}
	select {
	case h.timelineSlot <- struct{}{}:
		defer func() { <-h.timelineSlot }()
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	return loadTimeline(request.Context(), h.source, locateTrace(current, current.Report.Findings[index]))
}
