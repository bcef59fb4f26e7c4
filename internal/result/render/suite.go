package render

import (
	"slices"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// writeSuiteFindings prints the most basic finding of a suite in full, and one line for each other. One bug can break
// a higher layer or a restart in a workload that does not show it directly.
func (w *textWriter) writeSuiteFindings(jobReport report.Report) {
	getRank := func(finding report.Finding) []int {
		return []int{task.Layer(finding.Layer).GetIndex(), finding.GetRestartCount(), finding.Workload.CallCount}
	}
	findings := slices.SortedStableFunc(slices.Values(jobReport.Findings), func(a, b report.Finding) int {
		return slices.Compare(getRank(a), getRank(b))
	})
	w.writeFinding(jobReport, findings[0])
	if len(findings) > 1 {
		w.WriteString("\n  Further causes, which may follow from the first; replay prints each in full:\n")
	}
	for _, finding := range findings[1:] {
		w.writeHeading(finding.ID, w.batch.GetTags(jobReport.Name, finding), finding.Title+" ("+finding.Workload.Name+")")
	}
}
