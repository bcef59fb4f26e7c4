package job

import (
	"slices"

	"lakemoor.example/crashcut/internal/result/report"
)

// FixKind tests fixes for the findings of a job. It starts when the job has no other unit, so it delays
// neither a finding nor a count. It or its last descendant returns Result.Advice.
const FixKind Kind[report.Findings] = "fix"

// newFixUnit returns false unless one of findings has IsFixPending.
func newFixUnit(findings report.Findings) (Unit, bool) {
	if !slices.ContainsFunc(findings, func(finding report.Finding) bool { return finding.IsFixPending }) {
		return Unit{}, false
	}
	findings = slices.Clone(findings)
	for index := range findings {
		findings[index].FailedStates, findings[index].Files = report.Count{}, nil // A payload must be small.
	}
	return FixKind.NewUnit(findings), true
}
