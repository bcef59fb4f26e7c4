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
	New Change = "new"
	// Undetermined is a cause that only one batch has, if the other may have it in states that it did not judge.
	Undetermined Change = "undetermined"
	Known        Change = "known"
	// Absent is a cause of the earlier batch that no current job has, without a controlled experiment.
	Absent Change = "absent"
	Fixed  Change = "fixed"
)

func compareChanges(a, b Change) int {
	order := []Change{New, Undetermined, Known, Absent, Fixed}
	return slices.Index(order, a) - slices.Index(order, b)
}

// Cause is the findings of a batch that have one cause ID and one Change.
type Cause struct {
	// ID, Layer and Title are those of the finding of Occurrences[0]. FindingIDs is sorted.
	ID         string   `json:"id"`
	FindingIDs []string `json:"finding_ids"`
	CauseID    string   `json:"cause_id"`
	Layer      string   `json:"layer"`
	Title      string   `json:"title"`
	Change     Change   `json:"change,omitempty"`
	// Reason says why the change is Undetermined or Absent.
	Reason string `json:"reason,omitempty"`
	// IsEarlier means that the findings are those of the earlier batch.
	IsEarlier bool `json:"is_earlier,omitempty"`
	// Jobs has the sorted names of the jobs with the findings.
	Jobs []string `json:"jobs"`

	// Occurrences has the finding with the simplest witness first.
	Occurrences []Occurrence `json:"-"`
}

// Occurrence is a finding of the job at JobIndex in its batch.
type Occurrence struct {
	JobIndex int
	JobName  string
	Finding  *report.Finding
}

// ListFindingIDs returns the IDs that the cause has in the jobs called jobName.
func (c Cause) ListFindingIDs(jobName string) (ids []string) {
	for _, entry := range c.Occurrences {
		if entry.JobName == jobName {
			ids = append(ids, entry.Finding.ID)
		}
	}
	return ids
}

// compareWitnesses prefers one crash to two, then a tested fix, then few lost operations, and then few processes.
func compareWitnesses(a, b Occurrence) int {
	getRank := func(finding *report.Finding) []int64 {
		crash, untestedCount := cmp.Or(finding.Crash, &report.Crash{}), int64(1)
		if finding.IsFixVerified {
			untestedCount = 0
		}
		return []int64{int64(finding.GetRestartCount()), untestedCount, crash.GetLostCount(), int64(len(crash.Cut))}
	}
	return cmp.Or(slices.Compare(getRank(a.Finding), getRank(b.Finding)), strings.Compare(a.Finding.ID, b.Finding.ID))
}

// GroupCauses returns the causes of a batch, the most widespread first.
func GroupCauses(reports []report.Report) []Cause {
	return sortCauses(collectCauses(reports, func(int, report.Finding) (Change, string) { return "", "" }))
}

// explainUnfinishedBaseline returns why baseline may lack finding although it existed already, or "". predecessors are its
// jobs with the name of the finding's job.
func explainUnfinishedBaseline(finding report.Finding, baseline, predecessors []report.Report) string {
	if len(predecessors) > 0 {
		baseline = predecessors
	}
	for _, jobReport := range baseline {
		if finding.Crash != nil && finding.Crash.Restart == nil {
			jobReport = omitScenarioLimits(jobReport)
		}
		isUnfinished := jobReport.Status != report.Complete && jobReport.Status != report.Error
		if isUnfinished || len(predecessors) > 0 && !HasAllFindings(jobReport) {
			return "the earlier job " + jobReport.Name + " was not fully judged"
		}
	}
	return ""
}

// omitScenarioLimits returns jobReport without the limits of restart scenarios, which hide no failure of a first crash.
func omitScenarioLimits(jobReport report.Report) report.Report {
	scenarios := jobReport.Coverage.ListItems(report.SkippedScenarios)
	if len(jobReport.Unexplorable) > 0 {
		jobReport.States.Unexplorable = report.Count{}
		jobReport.Unexplorable = slices.DeleteFunc(slices.Clone(jobReport.Unexplorable), func(limit report.Unexplorable) bool {
			return slices.Contains(scenarios, limit.Source)
		})
	}
	return jobReport
}

// HasAllFindings reports whether the absence of a finding from jobReport proves that its cause is absent.
func HasAllFindings(jobReport report.Report) bool {
	return jobReport.Status == report.Complete && !jobReport.Coverage.HasKind(report.OlderEngine) &&
		!jobReport.Coverage.HasKind(report.UnsearchedSchedules) &&
		!slices.ContainsFunc(jobReport.Unexplorable, report.Unexplorable.MayHideFindings) &&
		(len(jobReport.Unexplorable) > 0 || jobReport.States.Unexplorable.IsZero())
}

// collectCauses groups the findings of reports by their cause ID and by the Change that classify returns.
func collectCauses(reports []report.Report, classify func(jobIndex int, _ report.Finding) (_ Change, reason string)) []Cause {
	causes := map[[2]string]Cause{}
	for jobIndex, jobReport := range reports {
		for findingIndex, finding := range jobReport.Findings {
			change, reason := classify(jobIndex, finding)
			key := [2]string{finding.GetCauseID(), string(change)}
			cause, exists := causes[key]
			if !exists || cause.Occurrences[len(cause.Occurrences)-1].JobIndex != jobIndex {
				cause.Jobs = append(cause.Jobs, jobReport.Name)
			}
			cause.CauseID, cause.Change = key[0], change
			cause.Reason, cause.FindingIDs = cmp.Or(cause.Reason, reason), append(cause.FindingIDs, finding.ID)
			cause.Occurrences = append(cause.Occurrences, Occurrence{jobIndex, jobReport.Name, &jobReport.Findings[findingIndex]})
			causes[key] = cause
		}
	}
	return slices.Collect(maps.Values(causes))
}

func sortCauses(causes []Cause) []Cause {
	for index, cause := range causes {
		slices.Sort(cause.Jobs)
		slices.Sort(cause.FindingIDs)
		slices.SortStableFunc(cause.Occurrences, compareWitnesses)
		simplest := cause.Occurrences[0].Finding
		cause.ID, cause.Layer, cause.Title = simplest.ID, simplest.Layer, simplest.Title
		cause.FindingIDs = slices.Compact(cause.FindingIDs)
		causes[index] = cause
	}
	return slices.SortedFunc(slices.Values(causes), func(a, b Cause) int {
		return cmp.Or(
			compareChanges(a.Change, b.Change),
			cmp.Compare(len(b.Jobs), len(a.Jobs)),
			strings.Compare(a.ID, b.ID),
			strings.Compare(a.CauseID, b.CauseID),
		)
	})
}
