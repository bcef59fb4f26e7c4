package finding

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// ListExecutionCoverage returns the coverage entries of one execution of a workload.
func ListExecutionCoverage(recorded *trace.Trace) []report.CoverageEntry {
	entries := []report.CoverageEntry{{Kind: report.Executions, Text: "recorded schedules and placements", Count: 1}}
	if count := recorded.Execution.UntriedRaceCount; count > 0 {
		const text = "kinds of races between calls that need more --executions"
		entries = append(entries, report.CoverageEntry{Kind: untriedRaces, Text: text, Count: int64(count)})
	}
	for _, entry := range recorded.Execution.Coverage {
		entries = append(entries, report.CoverageEntry{Kind: report.CoverageKind(entry.Kind), Text: entry.Text, Count: int64(entry.Count)})
	}
	if messages := recorded.Execution.Errors; len(messages) > 0 {
		const text = "other schedules were not evaluated, because the workload ends with an error in them"
		entries = append(entries, report.CoverageEntry{Kind: scheduleErrors, Text: text, Items: slices.Sorted(slices.Values(messages))})
	}
	return entries
}

const (
	// untriedRaces has trace.Execution.UntriedRaceCount in Count.
	untriedRaces report.CoverageKind = "untried_races"
	// scheduleErrors has trace.Execution.Errors in Items.
	scheduleErrors report.CoverageKind = "schedule_errors"
)
