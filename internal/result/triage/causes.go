package triage

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
)

// Change relates a cause to an earlier batch. It is empty if there is no earlier batch.
type Change string

// The changes, in the order in which a summary lists them.
const (
	New Change = "new"
	// Undetermined is a cause that the earlier batch lacks, but may have in states that it did not judge.
	Undetermined Change = "undetermined"
	Known        Change = "known"
	// Unverified is a cause of the earlier batch that was not found again, without evidence of a fix.
	Unverified Change = "unverified"
	Fixed      Change = "fixed"
)

var changeOrder = []Change{New, Undetermined, Known, Unverified, Fixed}

// Cause is the findings of a batch that have one cause ID and one Change.
type Cause struct {
	// ID is the first of FindingIDs, which is sorted. Layer and Title are those of that finding.
	ID         string   `json:"id"`
	FindingIDs []string `json:"finding_ids"`
	CauseID    string   `json:"cause_id"`
	Layer      string   `json:"layer"`
	Title      string   `json:"title"`
	Change     Change   `json:"change,omitempty"`
	// Reason says why the change is Undetermined or Unverified.
	Reason string `json:"reason,omitempty"`
	// Jobs has the sorted names of the jobs with the findings; for Fixed and Unverified, those of the earlier batch.
	Jobs []string `json:"jobs"`

	occurrences []occurrence
}

// occurrence is a finding of the job at jobIndex in its batch.
type occurrence struct {
	jobIndex           int
	jobName, findingID string
	acceptance         report.Acceptance
	// printedAcceptanceID replaces acceptance for a finding of a printed report.
	printedAcceptanceID string
}

// ListFindingIDs returns the IDs that the cause has in the jobs called jobName.
func (c Cause) ListFindingIDs(jobName string) (ids []string) {
	for _, entry := range c.occurrences {
		if entry.jobName == jobName {
			ids = append(ids, entry.findingID)
		}
	}
	return ids
}

// GroupCauses returns the causes of a batch, the most widespread first.
func GroupCauses(reports []report.Report) []Cause {
	return sortCauses(collectCauses(reports, func(report.Report, report.Finding) (Change, string) { return "", "" }))
}

// CompareBatches returns the causes of both batches, each with its Change.
func CompareBatches(earlier, current []report.Report) []Cause {
	earlierByName, currentByName := groupByName(earlier), groupByName(current)
	earlierFindings, currentFindings := indexFindings(earlier...), indexFindings(listWithoutRegressions(current, earlierByName)...)
	causes := collectCauses(current, func(jobReport report.Report, finding report.Finding) (Change, string) {
		predecessors := earlierByName[jobReport.Name]
		isChanged := isRegression(finding, predecessors) || hasFurtherDamage(finding, predecessors)
		if earlierFindings.hasCause(finding) && !isChanged && !isFurtherMistake(finding, predecessors, jobReport) {
			return Known, ""
		}
		if reason := explainUnfinishedBaseline(earlier, predecessors); reason != "" {
			return Undetermined, reason
		}
		for _, predecessor := range predecessors {
			if reason := explainWeakerSearch(finding, predecessor.Configuration, jobReport.Configuration); reason != "" {
				return Undetermined, reason
			}
		}
		return New, ""
	})
	for _, cause := range collectCauses(earlier, func(jobReport report.Report, finding report.Finding) (_ Change, reason string) {
		if currentFindings.hasCause(finding) {
			return Known, ""
		}
		if len(currentByName[jobReport.Name]) < len(earlierByName[jobReport.Name]) {
			reason = "the job " + jobReport.Name + " is missing"
		}
		for _, successor := range currentByName[jobReport.Name] {
			reason = cmp.Or(reason, ExplainMissingEvidence(finding, jobReport.Summary, successor))
		}
		return Fixed, reason
	}) {
		if cause.Reason != "" {
			cause.Change = Unverified
		}
		if cause.Change != Known {
			causes = append(causes, cause)
		}
	}
	return sortCauses(causes)
}

// isRegression reports whether predecessors, the earlier jobs with the name of the job of finding, exist and lack its cause.
func isRegression(finding report.Finding, predecessors []report.Report) bool {
	return len(predecessors) > 0 && !indexFindings(predecessors...).hasCause(finding)
}

// listWithoutRegressions returns copies of reports without the findings with isRegression. Those do not continue an earlier cause.
func listWithoutRegressions(reports []report.Report, earlierByName map[string][]report.Report) []report.Report {
	reports = slices.Clone(reports)
	for index, jobReport := range reports {
		reports[index].Findings = slices.DeleteFunc(slices.Clone(jobReport.Findings), func(finding report.Finding) bool {
			return isRegression(finding, earlierByName[jobReport.Name])
		})
	}
	return reports
}

// hasFurtherDamage reports whether predecessors have the cause of found, but no finding that covers its damage.
func hasFurtherDamage(found report.Finding, predecessors []report.Report) (isFurther bool) {
	for _, predecessor := range predecessors {
		for _, other := range predecessor.Findings {
			if !report.IsSameSite(other.ID, found.ID) && other.GetCauseID() != found.GetCauseID() {
				continue
			}
			// An earlier release has derived other files and suffixes from the same states.
			isUnchanged := isEarlierRelease(predecessor.Configuration) &&
				report.IsSameSite(other.ID, found.ID) && other.Title == found.Title && other.Message == found.Message
			if isUnchanged || coversDamage(other, found) {
				return false
			}
			isFurther = true
		}
	}
	return isFurther
}

// isEarlierRelease reports whether c comes from an earlier release. A job without a target has no EngineVersion, but such a release recorded no Seed.
func isEarlierRelease(c report.Configuration) bool {
	if c.EngineVersion == "" {
		return c.Engine != "" && c.Seed == ""
	}
	return version.IsOlderEngine(c.EngineVersion)
}

// coversDamage reports whether earlier, which has the cause of found, has an ID that describes found, or all its files.
func coversDamage(earlier, found report.Finding) bool {
	if slices.Contains([]string{found.ID, found.GetFormerID(), found.Engine4ID}, earlier.ID) && !found.IsAmbiguous {
		return true
	}
	getPattern := finding.GetPathPattern
	if !report.IsSameSite(earlier.ID, found.ID) { // Another directory or constant number changes the whole ID.
		getPattern = path.Base
	} else if earlier.ID != found.ID && earlier.Title != found.Title {
		return false
	}
	isDamaged := map[string]bool{}
	for _, file := range earlier.Files {
		isDamaged[getPattern(file)] = true
	}
	return !slices.ContainsFunc(found.Files, func(file string) bool { return !isDamaged[getPattern(file)] })
}

// findingIndex holds the IDs of some findings.
type findingIndex struct{ ids, causeIDs, formerIDs map[string]bool }

// getSiteKey is equal for the findings of one call at fault, whatever their consequences.
func getSiteKey(finding report.Finding) string {
	return report.GetSitePrefix(finding.ID) + " " + finding.GetCauseID()
}

func indexFindings(reports ...report.Report) findingIndex {
	index := findingIndex{map[string]bool{}, map[string]bool{}, map[string]bool{}}
	for _, jobReport := range reports {
		for _, finding := range jobReport.Findings {
			index.ids[finding.ID], index.causeIDs[finding.GetCauseID()], index.formerIDs[finding.GetFormerID()] = true, true, true
			index.ids[getSiteKey(finding)], index.formerIDs[cmp.Or(finding.Engine4ID, finding.ID)] = true, true
		}
	}
	return index
}

// hasFinding also matches a finding with one that an earlier release reported.
func (i findingIndex) hasFinding(finding report.Finding) bool {
	return i.ids[finding.ID] || i.ids[getSiteKey(finding)] || i.ids[finding.GetFormerID()] || i.ids[finding.Engine4ID] ||
		i.formerIDs[finding.ID]
}

func (i findingIndex) hasCause(finding report.Finding) bool {
	return i.hasFinding(finding) || i.causeIDs[finding.GetCauseID()]
}

// HasFinding reports whether jobReport has finding, which may come from a report of an earlier release.
func HasFinding(jobReport report.Report, finding report.Finding) bool {
	return indexFindings(jobReport).hasFinding(finding) || finding.Workload != nil && indexFindings(jobReport).hasCause(finding)
}

// isFurtherMistake reports whether jobReport has finding in addition to all that its predecessors had at the same code site.
func isFurtherMistake(finding report.Finding, predecessors []report.Report, jobReport report.Report) bool {
	earlier, current := indexFindings(predecessors...), indexFindings(jobReport)
	if earlier.hasFinding(finding) || !earlier.hasCause(finding) {
		return false
	}
	return !slices.ContainsFunc(predecessors, func(predecessor report.Report) bool {
		return slices.ContainsFunc(predecessor.Findings, func(other report.Finding) bool {
			return other.GetCauseID() == finding.GetCauseID() && !current.hasFinding(other)
		})
	})
}

// explainUnfinishedBaseline returns why baseline may lack a finding that existed already, or "". predecessors are its
// jobs with the name of the finding's job.
func explainUnfinishedBaseline(baseline, predecessors []report.Report) string {
	if len(predecessors) > 0 {
		baseline = predecessors
	}
	for _, jobReport := range baseline {
		isUnfinished := jobReport.Status != report.Complete && jobReport.Status != report.Error
		if isUnfinished || len(predecessors) > 0 && !HasAllFindings(jobReport) {
			return "the earlier job " + jobReport.Name + " was not fully judged"
		}
	}
	return ""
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
	return jobReport.Status == report.Complete && !jobReport.Coverage.HasKind(report.OlderEngine) &&
		!slices.ContainsFunc(jobReport.Unexplorable, report.Unexplorable.MayHideFindings) &&
		(len(jobReport.Unexplorable) > 0 || jobReport.States.Unexplorable.IsZero())
}

// collectCauses groups the findings of reports by their cause ID and by the Change that classify returns.
func collectCauses(reports []report.Report, classify func(report.Report, report.Finding) (_ Change, reason string)) []Cause {
	causes := map[[2]string]Cause{}
	for jobIndex, jobReport := range reports {
		for _, finding := range jobReport.Findings {
			change, reason := classify(jobReport, finding)
			key := [2]string{finding.GetCauseID(), string(change)}
			cause, exists := causes[key]
			if !exists || finding.ID < cause.ID {
				cause.ID, cause.CauseID, cause.Layer, cause.Title, cause.Change = finding.ID, key[0], finding.Layer, finding.Title, change
			}
			if !exists || cause.occurrences[len(cause.occurrences)-1].jobIndex != jobIndex {
				cause.Jobs = append(cause.Jobs, jobReport.Name)
			}
			cause.Reason, cause.FindingIDs = cmp.Or(cause.Reason, reason), append(cause.FindingIDs, finding.ID)
			entry := occurrence{jobIndex, jobReport.Name, finding.ID, jobReport.GetAcceptance(finding), finding.AcceptanceID}
			cause.occurrences = append(cause.occurrences, entry)
			causes[key] = cause
		}
	}
	return slices.Collect(maps.Values(causes))
}

func sortCauses(causes []Cause) []Cause {
	for index, cause := range causes {
		slices.Sort(cause.Jobs)
		slices.Sort(cause.FindingIDs)
		causes[index].FindingIDs = slices.Compact(cause.FindingIDs)
	}
	return slices.SortedFunc(slices.Values(causes), func(a, b Cause) int {
		return cmp.Or(
			cmp.Compare(slices.Index(changeOrder, a.Change), slices.Index(changeOrder, b.Change)),
			cmp.Compare(len(b.Jobs), len(a.Jobs)),
			strings.Compare(a.ID, b.ID),
			strings.Compare(a.CauseID, b.CauseID),
		)
	})
}
