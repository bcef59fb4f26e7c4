package triage

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/result/report"
)

// Change relates a cause to an earlier batch. It is empty if there is no earlier batch.
type Change string

// The changes, in the order in which a summary lists them.
const (
	New   Change = "new"
	Known Change = "known"
	// Unverified is a cause of the earlier batch that was not found again, without evidence of a fix.
	Unverified Change = "unverified"
	Fixed      Change = "fixed"
)

var changeOrder = []Change{New, Known, Unverified, Fixed}

// Cause is one finding ID across the jobs of a batch.
type Cause struct {
	ID     string `json:"id"`
	Layer  string `json:"layer"`
	Title  string `json:"title"`
	Change Change `json:"change,omitempty"`
	// Reason says why the change is Unverified.
	Reason string `json:"reason,omitempty"`
	// Jobs has the sorted names of the jobs with the finding; for Fixed and Unverified, those of the earlier batch.
	Jobs []string `json:"jobs"`
}

// GroupCauses returns the causes of a batch, the most widespread first.
func GroupCauses(reports []report.Report) []Cause { return sortCauses(collectCauses(reports)) }

// CompareBatches returns the causes of both batches, each with its Change.
func CompareBatches(earlier, current []report.Report) []Cause {
	causes, earlierCauses := collectCauses(current), collectCauses(earlier)
	for id, cause := range causes {
		cause.Change = New
		if _, exists := earlierCauses[id]; exists {
			cause.Change = Known
		}
		causes[id] = cause
	}
	earlierByName, currentByName := groupByName(earlier), groupByName(current)
	for _, jobReport := range earlier {
		for _, finding := range jobReport.Findings {
			cause := earlierCauses[finding.ID]
			if len(currentByName[jobReport.Name]) < len(earlierByName[jobReport.Name]) {
				cause.Reason = cmp.Or(cause.Reason, "the job "+jobReport.Name+" is missing")
			}
			for _, successor := range currentByName[jobReport.Name] {
				cause.Reason = cmp.Or(cause.Reason, ExplainMissingEvidence(finding, jobReport.Summary, successor))
			}
			earlierCauses[finding.ID] = cause
		}
	}
	for id, cause := range earlierCauses {
		if _, exists := causes[id]; exists {
			continue
		}
		if cause.Change = Fixed; cause.Reason != "" {
			cause.Change = Unverified
		}
		causes[id] = cause
	}
	return sortCauses(causes)
}

func groupByName(reports []report.Report) map[string][]report.Report {
	byName := map[string][]report.Report{}
	for _, jobReport := range reports {
		byName[jobReport.Name] = append(byName[jobReport.Name], jobReport)
	}
	return byName
}

// HasAllFindings reports whether the absence of a finding from jobReport proves that its cause is absent.
func HasAllFindings(jobReport report.Report) bool {
	return jobReport.Status == report.Complete &&
		!slices.ContainsFunc(jobReport.Unexplorable, report.Unexplorable.MayHideFindings) &&
		(len(jobReport.Unexplorable) > 0 || jobReport.States.Unexplorable.IsZero())
}

func collectCauses(reports []report.Report) map[string]Cause {
	causes := map[string]Cause{}
	for _, jobReport := range reports {
		for _, finding := range jobReport.Findings {
			cause, exists := causes[finding.ID]
			if !exists {
				cause = Cause{ID: finding.ID, Layer: finding.Layer, Title: finding.Title}
			}
			cause.Jobs = append(cause.Jobs, jobReport.Name)
			causes[finding.ID] = cause
		}
	}
	return causes
}

func sortCauses(causes map[string]Cause) []Cause {
	for _, cause := range causes {
		slices.Sort(cause.Jobs)
	}
	return slices.SortedFunc(maps.Values(causes), func(a, b Cause) int {
		return cmp.Or(
			cmp.Compare(slices.Index(changeOrder, a.Change), slices.Index(changeOrder, b.Change)),
			cmp.Compare(len(b.Jobs), len(a.Jobs)),
			strings.Compare(a.ID, b.ID),
		)
	})
}
