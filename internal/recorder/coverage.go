package recorder

import (
	"fmt"

	"lakemoor.example/crashcut/internal/result/report"
)

// Coverage is the kind of the entries that count the executions with a fault.
const Coverage report.CoverageKind = "faults"

var coverageTexts = map[string]string{
	ServerRestart: "executions in which a server restarts",
	IOError:       "executions in which a disk call fails",
	ServerLoss:    "executions whose crashes destroy a server",
	RankKill:      "executions in which a rank is killed",
}

// ListCoverage returns the entries of a report for l.Faults[start:end].
func (l FaultList) ListCoverage(start, end int) []report.CoverageEntry {
	var summary report.Summary
	for _, fault := range l.Faults[start:end] {
		summary.AddCoverage(report.CoverageEntry{Kind: Coverage, Text: coverageTexts[fault.Kind], Count: 1})
	}
	if l.IsBounded {
		const format = "on the images that lose, tear or keep one disk call where a restarted server has over %d crash states"
		summary.AddCoverage(report.CoverageEntry{Kind: report.ScheduleBound, Text: fmt.Sprintf(format, StateLimit)})
	}
	return summary.Coverage
}
