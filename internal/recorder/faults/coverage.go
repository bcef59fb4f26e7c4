package faults

import (
	"fmt"

	"lakemoor.example/crashcut/internal/result/report"
)

// Coverage is the kind of the entries that count the executions with a fault.
const Coverage report.CoverageKind = "faults"

var coverageTexts = map[string]string{
	ServerRestart:   "executions in which a server restarts",
	IOError:         "executions in which a disk call fails",
	ServerLoss:      "executions whose crashes destroy a server",
	PausedRestart:   "executions in which a server restarts and a rank is paused",
	OrderedHandlers: "executions in which the ranks take turns after a fault",
	RankKill:        "executions in which a rank is killed",
}

// ListCoverage returns the entries of a report for one execution of l.
func (l FaultList) ListCoverage(execution *Execution) []report.CoverageEntry {
	var summary report.Summary
	summary.AddCoverage(report.CoverageEntry{Kind: Coverage, Text: coverageTexts[execution.Kind], Count: 1})
	if l.IsBounded {
		const format = "on the images that lose, tear or keep one disk call where a restarted server has over %d crash states"
		summary.AddCoverage(report.CoverageEntry{Kind: report.ScheduleBound, Text: fmt.Sprintf(format, StateLimit)})
	}
	if execution.HasUnsearchedHandler && !l.IsTest {
		summary.AddCoverage(report.CoverageEntry{Kind: report.ScheduleBound, Text: "in the tested schedules of its error handlers"})
	}
	if execution.HasEndedPoll && !l.IsTest {
		summary.AddCoverage(report.CoverageEntry{Kind: report.ScheduleBound, Text: "up to a poll that has not ended after a fault"})
	}
	return summary.Coverage
}
