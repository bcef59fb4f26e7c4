package web

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
)

// jobView is the page of one job.
type jobView struct {
	jobRow
	Batch       string         `json:"batch"`
	Developer   string         `json:"developer"`
	SubmittedAt time.Time      `json:"submitted_at,omitzero"`
	ReplacedBy  string         `json:"replaced_by,omitempty"`
	Fields      []render.Field `json:"fields"`
	Findings    []findingView  `json:"findings"`
}

type findingView struct {
	ID       string            `json:"id"`
	CauseID  string            `json:"cause_id"`
	Title    string            `json:"title"`
	Location string            `json:"location"`
	Tags     []string          `json:"tags"`
	Fields   []render.Field    `json:"fields"`
	History  *api.CauseHistory `json:"history"`
	// TimelineKey is the ID of the job's first finding with the same trace.
	TimelineKey string `json:"timeline_key"`
	// Crashes has the witness first, and then one crash for each ordering that the witness does not show.
	Crashes []crashView `json:"crashes"`
}

// crashView is what one timeline draws.
type crashView struct {
	Crash     *report.Crash     `json:"crash"`
	Orderings []report.Ordering `json:"orderings"`
}

func (b viewBuilder) newJobView(index int, current api.Job) jobView {
	jobReport := current.Report
	view := jobView{
		jobRow: b.newJobRow(index, current), Batch: current.Batch, Developer: current.Developer, SubmittedAt: current.SubmittedAt,
		Fields: slices.Concat(render.DescribeReuse(jobReport), b.batch.DescribeLimits(jobReport), render.DescribeLatentFindings(jobReport),
			render.DescribeCoverage(jobReport.Coverage), describeConfiguration(current)),
	}
	if b.batch.BaselineName != "" {
		view.Fields = append(view.Fields, render.Field{Label: "Baseline", Text: b.batch.BaselineName})
	}
	if view.State == replacedState {
		view.ReplacedBy = current.ReplacedBy
	}
	timelineKeys := map[traceLocation]string{}
	for _, finding := range jobReport.Findings {
		converted := findingView{
			ID: finding.ID, CauseID: finding.GetCauseID(), Title: finding.Title, Location: describeLocation(finding),
			Tags:   b.batch.GetTags(jobReport.Name, finding),
			Fields: b.batch.DescribeFinding(jobReport, finding), History: b.histories[finding.GetCauseID()],
		}
		if finding.Crash != nil {
			location := locateTrace(current, finding)
			timelineKeys[location] = cmp.Or(timelineKeys[location], finding.ID)
			converted.TimelineKey, converted.Crashes = timelineKeys[location], listCrashes(finding)
		}
		view.Findings = append(view.Findings, converted)
	}
	return view
}

func listCrashes(finding report.Finding) []crashView {
	crashes := []crashView{{Crash: finding.Crash}}
	if restart := finding.Crash.Restart; restart != nil && restart.Crash != nil {
		return crashes // The orderings index the trace of the restart, which is not stored.
	}
	for _, ordering := range finding.Orderings {
		if ordering.Crash == nil {
			crashes[0].Orderings = append(crashes[0].Orderings, ordering)
		} else {
			crashes = append(crashes, crashView{ordering.Crash, []report.Ordering{ordering}})
		}
	}
	return crashes
}

func describeConfiguration(current api.Job) (fields []render.Field) {
	if !current.Spec.Target.IsZero() {
		fields = append(fields, render.Field{Label: "Target", Text: current.Spec.Target.String()})
	}
	configuration := current.Report.Configuration
	if configuration.Label != "" {
		fields = append(fields, render.Field{Label: "Build", Text: configuration.Label})
	}
	if len(configuration.Models) == 0 {
		return fields
	}
	parts := append(slices.Compact(slices.Sorted(maps.Values(configuration.Models))), fmt.Sprintf("%d-byte sectors", configuration.SectorSize))
	if configuration.Contract != "" {
		parts = append(parts, "contract "+configuration.Contract)
	}
	return append(fields, render.Field{Label: "Configuration", Text: strings.Join(append(parts, "engine "+configuration.Engine), ", ")})
}
