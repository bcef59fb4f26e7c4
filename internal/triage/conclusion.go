package triage

import (
	"slices"

	"lakemoor.example/crashcut/internal/report"
)

// Verdict is the overall result of one job.
type Verdict string

// The verdicts. A job has the first that applies.
const (
	// Error is the verdict of a job with the status error.
	Error Verdict = "error"
	// Failed means that a finding is not an accepted risk.
	Failed Verdict = "failed"
	// Unknown means that the job is not complete or has unexplorable states.
	Unknown Verdict = "unknown"
	// Accepted means that every finding is an accepted risk.
	Accepted Verdict = "accepted"
	Passed   Verdict = "passed"
)

// GetVerdict returns the verdict of a job under the accepted risks.
func (r Risks) GetVerdict(jobReport report.Report) Verdict {
	hasFindings := len(jobReport.Findings) > 0
	switch {
	case jobReport.Status == report.Error:
		return Error
	case r.HasUnacceptedFinding(jobReport) || !hasFindings && !jobReport.States.Failed.IsZero():
		return Failed
	case jobReport.Status != report.Complete || !jobReport.States.Unexplorable.IsZero():
		return Unknown
	case hasFindings:
		return Accepted
	}
	return Passed
}

// HasUnacceptedFinding reports whether a job has a finding that is not an accepted risk.
func (r Risks) HasUnacceptedFinding(jobReport report.Report) bool {
	return slices.ContainsFunc(jobReport.Findings, func(finding report.Finding) bool { return !r.IsAccepted(finding.ID) })
}
