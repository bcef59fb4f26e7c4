package triage

import (
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/result/report"
)

// Conclusion is the overall result of one job.
type Conclusion string

// The conclusions. A job has the first that applies.
const (
	// Error is the conclusion of a job with the status error.
	Error Conclusion = "error"
	// Failed means that a finding is not an accepted risk.
	Failed Conclusion = "failed"
	// Unknown means that the job is not complete, has unexplorable states or scenarios, or was finished with an older engine.
	Unknown Conclusion = "unknown"
	// Accepted means that every finding is an accepted risk.
	Accepted Conclusion = "accepted"
	Passed   Conclusion = "passed"
)

// GetConclusion returns the conclusion of a job under the accepted risks.
func (r Risks) GetConclusion(jobReport report.Report) Conclusion {
	hasFindings := len(jobReport.Findings) > 0
	switch {
	case jobReport.Status == report.Error:
		return Error
	case r.HasUnacceptedFinding(jobReport) || !hasFindings && !jobReport.States.Failed.IsZero():
		return Failed
	case jobReport.Status != report.Complete || !jobReport.States.Unexplorable.IsZero() ||
		jobReport.Coverage.HasKind(report.SkippedScenarios) || jobReport.Coverage.HasKind(report.OlderEngine):
		return Unknown
	case hasFindings:
		return Accepted
	}
	return Passed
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
