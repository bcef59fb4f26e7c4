package triage

import (
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/result/report"
)

// GetVerdict returns the verdict of a job under the accepted risks, which can change only report.VerdictFailed.
func (r Risks) GetVerdict(jobReport report.Report) report.Verdict {
	switch verdict := jobReport.GetVerdict(); {
	case verdict != report.VerdictFailed || len(jobReport.Findings) == 0 || r.HasUnacceptedFinding(jobReport):
		return verdict
	case !jobReport.IsFullyEvaluated():
		return report.VerdictUnknown
	}
	return report.VerdictAccepted
}

// IsAcceptancePending reports whether an entry may yet accept the findings of a suite, whose acceptance IDs are known only
// once it is complete.
func (r Risks) IsAcceptancePending(jobReport report.Report) bool {
	isOfSuite := func(finding report.Finding) bool { return finding.Workload != nil }
	return jobReport.Status != report.Complete && slices.ContainsFunc(jobReport.Findings, isOfSuite) &&
		slices.ContainsFunc(slices.Collect(maps.Keys(r)), r.IsAccepted)
}

// HasUnacceptedFinding reports whether a job has a finding that is known not to be an accepted risk.
func (r Risks) HasUnacceptedFinding(jobReport report.Report) bool {
	return !r.IsAcceptancePending(jobReport) && slices.ContainsFunc(jobReport.Findings, func(finding report.Finding) bool {
		if len(r) > 0 && jobReport.Status != report.Complete { // The damage may yet grow to that of an entry.
			acceptance := jobReport.GetAcceptance(finding)
			for id := range r {
				if id != finding.ID && r.IsAccepted(id) && acceptance.SharesFinding(id) {
					return false
				}
			}
		}
		return !r.AcceptsFinding(jobReport, finding)
	})
}
