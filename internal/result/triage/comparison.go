package triage

import (
	"context"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// CompareBatches returns the causes of both batches, each with its Change.
func CompareBatches(earlier, current []report.Report) []Cause {
	causes, _ := CompareBatchesContext(context.Background(), earlier, current) // Only the end of a context is an error.
	return causes
}

// CompareBatchesContext is CompareBatches, but returns an error once ctx has ended. A finding of a job without a unique
// predecessor can take a pass over all of earlier.
func CompareBatchesContext(ctx context.Context, earlier, current []report.Report) ([]Cause, error) {
	matches, missing := matchJobs(earlier, current)
	causes := collectCauses(current, func(jobIndex int, finding report.Finding) (Change, string) {
		if ctx.Err() != nil {
			return "", ""
		}
		return classifyFinding(finding, current[jobIndex].Summary, earlier, matches[jobIndex])
	})
	isContinued := map[string]bool{}
	for _, cause := range causes {
		isContinued[cause.CauseID] = isContinued[cause.CauseID] || cause.Change == Known
	}
	// A cause gets the weakest result of the jobs that had it.
	absences := map[string]Absence{}
	addAbsence := func(causeID string, added Absence) {
		if known, exists := absences[causeID]; !exists || compareChanges(added.Change, known.Change) < 0 {
			absences[causeID] = added
		}
	}
	for _, cause := range collectCauses(earlier, func(jobIndex int, finding report.Finding) (Change, string) {
		causeID, jobReport := finding.GetCauseID(), earlier[jobIndex]
		if isContinued[causeID] || ctx.Err() != nil {
			return Known, ""
		}
		successors := selectJobs(current, func(index int) bool {
			_, isPredecessor := slices.BinarySearch(matches[index].predecessors, jobIndex)
			return isPredecessor
		})
		if slices.ContainsFunc(successors, func(index int) bool { return HasCause(current[index].Summary, finding) }) {
			return Known, ""
		}
		if slices.Contains(missing, jobIndex) {
			addAbsence(causeID, Absence{Change: Undetermined, Reason: "the job " + jobReport.Name + " is missing"})
		}
		for _, index := range successors {
			addAbsence(causeID, ExplainAbsence(finding, jobReport.Summary, current[index]))
		}
		return Absent, ""
	}) {
		if absence := absences[cause.CauseID]; cause.Change != Known {
			cause.IsEarlier, cause.Change, cause.Reason = true, absence.Change, absence.Reason
			causes = append(causes, cause)
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return sortCauses(causes), nil
}

// classifyFinding relates a finding of current, which has match, to baseline.
func classifyFinding(finding report.Finding, current report.Summary, baseline []report.Report, match jobMatch) (_ Change, reason string) {
	var predecessors []report.Report
	coveringCount := 0
	for _, index := range match.predecessors {
		predecessor := baseline[index]
		predecessors = append(predecessors, predecessor)
		if isKnownFrom(finding, current.Configuration, predecessor.Summary) {
			coveringCount++
		}
	}
	switch {
	case coveringCount > 0 && (coveringCount < len(predecessors) || match.isSurplus):
		return Undetermined, "several changed jobs have the name " + predecessors[0].Name
	case coveringCount > 0, len(predecessors) == 0 && isKnownBugOfBuild(finding, baseline):
		return Known, ""
	case slices.ContainsFunc(predecessors, func(r report.Report) bool { return hasUnprovedMatch(finding, r.Findings) }):
		return Undetermined, "the earlier job has this finding, but no orderings show that the changes have added nothing to it"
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

// isKnownFrom reports whether finding, of a job with configuration, has no failure that is new since earlier.
func isKnownFrom(finding report.Finding, configuration report.Configuration, earlier report.Summary) bool {
	isSameJob := hasSameCode(configuration, earlier.Configuration) && hasSameSettings(configuration, earlier.Configuration)
	hasSameID := func(other report.Finding) bool { return other.ID == finding.ID }
	switch {
	case isSameJob && configuration.Target == earlier.Configuration.Target && configuration.IsScript && slices.ContainsFunc(earlier.Findings, hasSameID):
		return true // Another seed can select other executions, and so other assumptions, but adds no bug.
	case isCovered(finding, earlier.Findings):
		return true
	}
	// An edit of a script can add a bug to a failure that has no orderings. One of a lower layer hides the check in its states.
	isEditedScript := configuration.IsScript && !hasSameCode(configuration, earlier.Configuration)
	return slices.ContainsFunc(earlier.Findings, func(other report.Finding) bool {
		orderings := slices.DeleteFunc(slices.Clone(finding.Assumptions), func(text string) bool { return text == assumption.None })
		if finding.Fault != "" && slices.Contains(other.Assumptions, assumption.None) { // An earlier release named no failed call.
			orderings = nil
		}
		return hasSameTexts(other, finding) || !isEditedScript && !hasAssumptions(other) && hasSameFiles(other, finding) &&
			(len(other.Assumptions) == 0 || len(assumption.NewRules(other.Assumptions...).ListMissing(orderings)) == 0)
	})
}

// isKnownBugOfBuild reports whether the orderings of the findings of baseline at the code site of finding prevent it too.
// Only a site below the application is the same code in every workload.
func isKnownBugOfBuild(finding report.Finding, baseline []report.Report) bool {
	if finding.Layer == string(task.Application) {
		return false
	}
	var atSite []report.Finding
	for index := range baseline {
		for _, other := range baseline[index].Findings {
			if other.GetCauseID() == finding.GetCauseID() {
				atSite = append(atSite, other)
			}
		}
	}
	return isCovered(finding, atSite)
}

// hasUnprovedMatch reports whether one of earlier looks like finding, and either lacks orderings.
func hasUnprovedMatch(finding report.Finding, earlier []report.Finding) bool {
	return slices.ContainsFunc(earlier, func(other report.Finding) bool {
		return hasSameFiles(other, finding) && (!hasAssumptions(other) || !hasAssumptions(finding))
	})
}

// hasSameFiles reports whether current has the ID of earlier, and no further file.
func hasSameFiles(earlier, current report.Finding) bool {
	isFurther := func(file string) bool { return !slices.Contains(earlier.Files, file) }
	return earlier.Layer == current.Layer && earlier.ID == current.ID && !slices.ContainsFunc(current.Files, isFurther)
}

// hasAssumptions is false for a finding with a fault, whose assumption covers every bug in the handler of the failed call.
func hasAssumptions(finding report.Finding) bool {
	return finding.Fault == "" && len(finding.Assumptions) > 0 && !slices.Contains(finding.Assumptions, assumption.None)
}

// isCovered reports whether the assumptions that exclude the findings of earlier exclude finding too.
func isCovered(finding report.Finding, earlier []report.Finding) bool {
	var texts []string
	for _, other := range earlier {
		if other.Layer == finding.Layer {
			texts = append(texts, other.Assumptions...)
		}
	}
	return finding.Fault == "" && assumption.NewRules(texts...).ImpliesAll(finding.Assumptions)
}

// hasSameTexts recognizes a finding of a release without assumptions, which has derived other IDs and files.
func hasSameTexts(earlier, current report.Finding) bool {
	describeCall := func(o report.Operation) [3]string { return [3]string{o.Call, o.Path, o.Source} }
	isSame := func(a, b report.Ordering) bool {
		return describeCall(a.First) == describeCall(b.First) && describeCall(a.Second) == describeCall(b.Second)
	}
	return len(earlier.Assumptions) == 0 && earlier.Layer == current.Layer && earlier.Message != "" && earlier.Message == current.Message &&
		(report.IsSameSite(earlier.ID, current.ID) || slices.EqualFunc(earlier.Orderings, current.Orderings, isSame))
}

// HasCause reports whether summary has a finding at the code site of finding, or one that needs some of its edges.
func HasCause(summary report.Summary, finding report.Finding) bool {
	rules := assumption.NewRules(finding.Assumptions...)
	isShared := func(text string) bool {
		indexes, _ := rules.MatchText(text)
		return len(indexes) > 0 && !strings.HasSuffix(text, string(assumption.MayBeChangedByRestart))
	}
	return slices.ContainsFunc(summary.Findings, func(other report.Finding) bool {
		return other.ID == finding.ID || other.GetCauseID() == finding.GetCauseID() || hasSameTexts(finding, other) ||
			slices.ContainsFunc(other.Assumptions, isShared)
	})
}
