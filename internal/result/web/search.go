package web

import (
	"net/http"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// searchView has the jobs of all developers that a text selects.
type searchView struct {
	// NamedJobs have the text as their name or ID.
	NamedJobs []jobView `json:"named_jobs"`
	// IsFindingID is whether the text is the ID of a finding or of a cause.
	IsFindingID bool `json:"is_finding_id"`
}

func (h handler) searchJobs(request *http.Request) (any, error) {
	ctx, text := request.Context(), request.URL.Query().Get("text")
	if text == "" {
		return nil, api.NewError(api.Invalid, "the parameter text is empty; expected a name or an ID")
	}
	list, err := h.source.GetJobs(ctx, api.JobQuery{JobSelection: api.JobSelection{Developer: api.AllDevelopers}, Name: text, OmitFindings: true})
	if err != nil {
		return nil, err
	}
	histories, err := h.source.GetCauses(ctx, api.CauseQuery{IDs: []string{text}})
	view := searchView{IsFindingID: len(histories) > 0}
	for _, current := range list.Jobs {
		view.NamedJobs = append(view.NamedJobs, jobView{
			jobRow: viewBuilder{}.newJobRow(0, current), Batch: current.Batch, Developer: current.Developer, SubmittedAt: current.SubmittedAt,
		})
	}
	return view, err
}
