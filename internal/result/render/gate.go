package render

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
)

// Gate holds the flags that change an exit status and a JUnit result, but no verdict.
type Gate struct {
	// RequiresComplete is the value of --require-complete, and FailOn that of --fail-on.
	RequiresComplete bool
	FailOn           []string
}

// The values of --fail-on. With FailOnNew a known finding is no failure, and with FailOnLatent a latent one is.
const (
	FailOnNew    = "new"
	FailOnLatent = "latent"
)

// Validate returns an error for an unknown value of --fail-on, and for one that needs a baseline unless hasBaseline.
func (g Gate) Validate(hasBaseline bool) error {
	for _, value := range g.FailOn {
		switch {
		case value == FailOnLatent:
		case value != FailOnNew:
			return fmt.Errorf("--fail-on is %q; expected %s or %s", value, FailOnNew, FailOnLatent)
		case !hasBaseline:
			return fmt.Errorf("--fail-on %s needs --baseline or --baseline-batch", value)
		}
	}
	return nil
}

// GetGateVerdict returns the verdict whose exit status and JUnit result the job gets.
func (b Batch) GetGateVerdict(jobReport report.Report) report.Verdict {
	verdict := b.Risks.GetVerdict(jobReport)
	if verdict == report.VerdictFailed && len(jobReport.Findings) > 0 && slices.Contains(b.FailOn, FailOnNew) {
		verdict = b.getNewFindingVerdict(jobReport)
	}
	switch failsOnLatent := slices.Contains(b.FailOn, FailOnLatent); {
	case verdict == report.VerdictFailed || verdict == report.VerdictError:
	case failsOnLatent && len(jobReport.LatentFindings) > 0:
		return report.VerdictFailed
	case failsOnLatent && jobReport.Coverage.HasKind(report.LatentLimit),
		b.RequiresComplete && jobReport.Coverage.HasKind(report.ScheduleBound):
		return report.VerdictUnknown
	}
	return verdict
}

// getNewFindingVerdict treats known findings as accepted. A finding that may be new, or a state that may hide one, never passes.
func (b Batch) getNewFindingVerdict(jobReport report.Report) report.Verdict {
	verdict := report.VerdictAccepted
	if !triage.HasAllFindings(jobReport) || jobReport.Coverage.HasKind(report.SkippedScenarios) ||
		b.Risks.HasUnacceptedContribution(triage.OmitKnownContributions(jobReport, b.Baseline, b.Reports)) {
		verdict = report.VerdictUnknown
	}
	for _, finding := range jobReport.Findings {
		switch change := b.GetChange(jobReport.Name, finding.ID); {
		case change == triage.Known || b.Risks.AcceptsFinding(finding):
		case change == triage.Undetermined:
			verdict = report.VerdictUnknown
		default:
			return report.VerdictFailed
		}
	}
	return verdict
}

// ListGateGaps returns an incomplete job for each reason why the batch fails --fail-on new that is none of its own jobs:
// a job of the baseline that it lacks, or an earlier finding that it may still have.
func (b Batch) ListGateGaps() (gaps []report.Report) {
	if !slices.Contains(b.FailOn, FailOnNew) {
		return nil
	}
	for _, name := range triage.ListMissingJobs(b.Baseline, b.Reports) {
		gaps = append(gaps, report.Report{Name: name, Status: report.Incomplete, Error: "this job of the baseline is missing"})
	}
	for _, cause := range b.Causes {
		if cause.IsEarlier && cause.Change == triage.Undetermined && len(gaps) == 0 {
			message := "the earlier finding " + cause.ID + " is undetermined: " + cause.Reason
			gaps = append(gaps, report.Report{Name: cause.Jobs[0], Status: report.Incomplete, Error: message})
		}
	}
	return gaps
}
