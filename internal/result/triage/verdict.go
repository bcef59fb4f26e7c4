package triage

import (
	"reflect"
	"slices"

	"lakemoor.example/crashcut/internal/result/report"
)

// GetVerdict returns the verdict of a job under the accepted risks, which can change only report.VerdictFailed.
func (r Risks) GetVerdict(jobReport report.Report) report.Verdict {
	switch verdict := jobReport.GetVerdict(); {
	case verdict != report.VerdictFailed || len(jobReport.Findings) == 0 || r.HasUnacceptedFinding(jobReport):
		return verdict
	case !jobReport.IsFullyEvaluated() || r.HasUnacceptedContribution(jobReport):
		return report.VerdictUnknown
	}
	return report.VerdictAccepted
}

// HasUnacceptedFinding reports whether a job has a finding that is not an accepted risk. The assumptions of a finding
// only grow, so a true result is final.
func (r Risks) HasUnacceptedFinding(jobReport report.Report) bool {
	return slices.ContainsFunc(jobReport.Findings, func(finding report.Finding) bool { return !r.AcceptsFinding(finding) })
}

// HasUnacceptedContribution reports whether a job needs an assumption that is not accepted, and that no finding lists.
func (r Risks) HasUnacceptedContribution(jobReport report.Report) bool {
	return slices.ContainsFunc(jobReport.Contributions, func(c report.Contribution) bool { return !r.unexpired.ImpliesAll(c.Assumptions) })
}

// OmitKnownContributions returns jobReport without the contributions that its predecessor in baseline has too. batch has the
// current jobs, and may lack jobReport. Of several possible predecessors, each must have the contribution.
func OmitKnownContributions(jobReport report.Report, baseline, batch []report.Report) report.Report {
	if len(jobReport.Contributions) == 0 {
		return jobReport
	}
	index := slices.IndexFunc(batch, func(other report.Report) bool { return reflect.DeepEqual(other, jobReport) })
	if index < 0 {
		index, batch = len(batch), append(slices.Clip(batch), jobReport)
	}
	matches, _ := matchJobs(baseline, batch)
	match := matches[index]
	if len(match.predecessors) == 0 || match.isSurplus {
		return jobReport
	}
	jobReport.Contributions = slices.DeleteFunc(slices.Clone(jobReport.Contributions), func(c report.Contribution) bool {
		isEqual := func(known report.Contribution) bool { return reflect.DeepEqual(known, c) }
		return !slices.ContainsFunc(match.predecessors, func(earlier int) bool { return !slices.ContainsFunc(baseline[earlier].Contributions, isEqual) })
	})
	return jobReport
}
