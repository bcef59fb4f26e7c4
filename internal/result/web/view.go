// Package web shows batches, jobs and findings in a browser: live from a coordinator, or as one
// self-contained file. Both forms use the same page and the same views.
package web

import (
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
)

// batchView is the page of a set of jobs.
type batchView struct {
	Summary string      `json:"summary"`
	Causes  []causeView `json:"causes"`
	Jobs    []jobRow    `json:"jobs"`
}

type causeView struct {
	triage.Cause
	Tags []string `json:"tags"`
}

type jobRow struct {
	// Key selects the job's view: its ID on a coordinator, and its index in a file.
	Key     string            `json:"key"`
	ID      string            `json:"id"`
	Name    string            `json:"name"`
	Status  report.Status     `json:"status"`
	Verdict triage.Conclusion `json:"verdict"`
	Summary string            `json:"summary"`
	// Progress is the share of the states that have been processed.
	Progress   float64  `json:"progress"`
	FindingIDs []string `json:"finding_ids"`
}

// jobView is the page of one job.
type jobView struct {
	jobRow
	Batch     string         `json:"batch"`
	Developer string         `json:"developer"`
	Fields    []render.Field `json:"fields"`
	Findings  []findingView  `json:"findings"`
}

type findingView struct {
	ID        string            `json:"id"`
	Title     string            `json:"title"`
	Tags      []string          `json:"tags"`
	Fields    []render.Field    `json:"fields"`
	Orderings []report.Ordering `json:"orderings"`
	Crash     *report.Crash     `json:"crash"`
}

func newJobRow(batch render.Batch, key string, jobReport report.Report) jobRow {
	row := jobRow{
		Key: key, ID: jobReport.JobID, Name: jobReport.Name, Status: jobReport.Status, Verdict: batch.Risks.GetConclusion(jobReport),
		Summary: render.DescribeJob(jobReport), Progress: render.GetFraction(jobReport.States.GetReportedCount(), jobReport.States.Total),
	}
	for _, finding := range jobReport.Findings {
		row.FindingIDs = append(row.FindingIDs, finding.ID)
	}
	return row
}

func newBatchView(batch render.Batch, getKey func(index int) string) batchView {
	view := batchView{Summary: batch.DescribeConclusions()}
	for _, cause := range batch.Causes {
		view.Causes = append(view.Causes, causeView{cause, batch.GetTags(cause.ID, cause.Layer)})
	}
	for index, jobReport := range batch.Reports {
		view.Jobs = append(view.Jobs, newJobRow(batch, getKey(index), jobReport))
	}
	order := []triage.Conclusion{triage.Error, triage.Failed, triage.Unknown, triage.Accepted, triage.Passed}
	slices.SortStableFunc(view.Jobs, func(a, b jobRow) int { return slices.Index(order, a.Verdict) - slices.Index(order, b.Verdict) })
	return view
}

func newJobView(batch render.Batch, key string, current api.Job) jobView {
	view := jobView{
		jobRow: newJobRow(batch, key, current.Report), Batch: current.Batch, Developer: current.Developer,
		Fields: render.DescribeLimits(current.Report),
	}
	if !current.SubmittedAt.IsZero() {
		view.Fields = append(view.Fields, render.Field{Label: "Submitted", Text: current.SubmittedAt.UTC().Format(time.DateTime + " MST")})
	}
	if !current.Spec.Target.IsZero() {
		view.Fields = append(view.Fields, render.Field{Label: "Target", Text: current.Spec.Target.String()})
	}
	for _, finding := range current.Report.Findings {
		view.Findings = append(view.Findings, findingView{
			ID: finding.ID, Title: finding.Title, Tags: batch.GetTags(finding.ID, finding.Layer),
			Fields: batch.DescribeFinding(current.Report, finding), Orderings: finding.Orderings, Crash: finding.Crash,
		})
	}
	return view
}
