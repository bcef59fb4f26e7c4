package triage

import (
	"slices"

	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// CompareBatches returns the causes of both batches, each with its Change.
func CompareBatches(earlier, current []report.Report) []Cause {
	earlierByName, currentByName := groupByName(earlier), groupByName(current)
	isContinued := map[string]bool{}
	causes := collectCauses(current, func(jobReport report.Report, finding report.Finding) (Change, string) {
		change, reason := classifyFinding(finding, jobReport.Summary, earlier, earlierByName[jobReport.Name])
		isContinued[finding.GetCauseID()] = isContinued[finding.GetCauseID()] || change == Known
		return change, reason
	})
	// A cause gets the weakest result of the jobs that had it.
	absences := map[string]Absence{}
	addAbsence := func(causeID string, added Absence) {
		if known, exists := absences[causeID]; !exists || compareChanges(added.Change, known.Change) < 0 {
			absences[causeID] = added
		}
	}
	for _, cause := range collectCauses(earlier, func(jobReport report.Report, finding report.Finding) (Change, string) {
		causeID, successors := finding.GetCauseID(), currentByName[jobReport.Name]
		if isContinued[causeID] || slices.ContainsFunc(successors, func(r report.Report) bool { return HasCause(r.Summary, finding) }) {
			return Known, ""
		}
		if len(successors) < len(earlierByName[jobReport.Name]) {
			addAbsence(causeID, Absence{Change: Undetermined, Reason: "the job " + jobReport.Name + " is missing"})
		}
		for _, successor := range successors {
			addAbsence(causeID, ExplainAbsence(finding, jobReport.Summary, successor))
		}
		return Absent, ""
	}) {
		if absence := absences[cause.CauseID]; cause.Change != Known {
			cause.IsEarlier, cause.Change, cause.Reason = true, absence.Change, absence.Reason
			causes = append(causes, cause)
		}
	}
	return sortCauses(causes)
}

// classifyFinding relates a current finding to baseline. predecessors are its jobs with the name of the finding's job.
func classifyFinding(
	finding report.Finding, current report.Summary, baseline, predecessors []report.Report,
) (_ Change, reason string) {
	// A new workload has paths of its own, so only the code site can be compared.
	hasSite := func(r report.Report) bool {
		return slices.ContainsFunc(r.Findings, func(other report.Finding) bool { return other.GetCauseID() == finding.GetCauseID() })
	}
	if isCovered(finding, predecessors) || isMoved(finding, current, predecessors) ||
		len(predecessors) == 0 && slices.ContainsFunc(baseline, hasSite) {
		return Known, ""
	}
	if reason := explainUnfinishedBaseline(finding, baseline, predecessors); reason != "" {
		return Undetermined, reason
	}
	for _, predecessor := range predecessors {
		if reason := explainWeakerSearch(finding, predecessor.Configuration, current.Configuration); reason != "" {
			return Undetermined, reason
		}
	}
	return New, ""
}

// isMoved reports whether finding, which is one of current, replaces an application's finding of predecessors that
// has its code site, and its assumptions in another directory.
func isMoved(finding report.Finding, current report.Summary, predecessors []report.Report) bool {
	var texts []string
	for _, predecessor := range predecessors {
		for _, other := range predecessor.Findings {
			remains := slices.ContainsFunc(current.Findings, func(f report.Finding) bool { return f.ID == other.ID })
			if other.Layer == string(task.Application) && other.GetCauseID() == finding.GetCauseID() && !remains {
				texts = append(texts, assumption.OmitDirectories(other.Assumptions)...)
			}
		}
	}
	return assumption.NewRules(texts...).ImpliesAll(assumption.OmitDirectories(finding.Assumptions))
}

func hasAssumptions(finding report.Finding) bool {
	return len(finding.Assumptions) > 0 && !slices.Contains(finding.Assumptions, assumption.None)
}

// isCovered reports whether the assumptions that exclude the findings of reports exclude finding too. Without
// assumptions, it needs a finding with the same ID or the same texts, and all its files.
func isCovered(finding report.Finding, reports []report.Report) bool {
	var texts []string
	for _, jobReport := range reports {
		for _, other := range jobReport.Findings {
			isFurther := func(file string) bool { return !slices.Contains(other.Files, file) }
			switch {
			case other.Layer != finding.Layer:
			case hasAssumptions(other) && hasAssumptions(finding):
				texts = append(texts, other.Assumptions...)
			case hasSameTexts(other, finding), other.ID == finding.ID && !slices.ContainsFunc(finding.Files, isFurther):
				return true
			}
		}
	}
	return assumption.NewRules(texts...).ImpliesAll(finding.Assumptions)
}

// hasSameTexts recognizes a finding of a release without assumptions, which has derived other IDs and files.
func hasSameTexts(earlier, current report.Finding) bool {
	describeCall := func(o report.Operation) [3]string { return [3]string{o.Call, o.Path, o.Source} }
	isSame := func(a, b report.Ordering) bool {
		return describeCall(a.First) == describeCall(b.First) && describeCall(a.Second) == describeCall(b.Second)
	}
	return len(earlier.Assumptions) == 0 && earlier.Message != "" && earlier.Message == current.Message &&
		(report.IsSameSite(earlier.ID, current.ID) || slices.EqualFunc(earlier.Orderings, current.Orderings, isSame))
}

// HasCause reports whether summary has a finding at the code site of finding, or one that needs some of its edges.
func HasCause(summary report.Summary, finding report.Finding) bool {
	rules := assumption.NewRules(finding.Assumptions...)
	isShared := func(text string) bool {
		indexes, _ := rules.MatchText(text)
		return len(indexes) > 0
	}
	return slices.ContainsFunc(summary.Findings, func(other report.Finding) bool {
		return other.ID == finding.ID || other.GetCauseID() == finding.GetCauseID() || hasSameTexts(finding, other) ||
			slices.ContainsFunc(other.Assumptions, isShared)
	})
}
