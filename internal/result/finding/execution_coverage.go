package finding

import (
	"encoding/json"
	"slices"

	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/trace"
)

// ListExecutionCoverage returns the coverage entries of one execution of a workload.
func ListExecutionCoverage(recorded *trace.Trace) []report.CoverageEntry {
	entry := report.CoverageEntry{Kind: report.Executions, Text: "recorded schedules and placements", Count: 1}
	entries := append(ListScheduleCoverage(recorded.Execution), entry)
	if sources := sourcetext.ParseWorkload(recorded.Workload).ListTimeoutSources(); len(sources) > 0 {
		const text = "the script declares timeouts, which are no findings in run"
		entries = append(entries, report.CoverageEntry{Kind: declaredTimeouts, Text: text, Items: sources})
	}
	return entries
}

// hiddenKinds are the values of trace.ScheduleCoverage.Kind that no report lists.
var hiddenKinds = []string{
	trace.ContractSummary, trace.CoveredPairs, trace.DeferredExecutions, trace.DeferredRaces, trace.CallOrders, trace.TracerEngine,
}

// ListScheduleCoverage returns the entries of ListExecutionCoverage about other schedules.
func ListScheduleCoverage(execution trace.Execution) (entries []report.CoverageEntry) {
	if count := execution.UntriedRaceCount; count > 0 {
		const text = "orders of requests that need more --executions"
		entries = append(entries, report.CoverageEntry{Kind: untriedRaces, Text: text, Count: int64(count)})
	}
	for _, entry := range execution.Coverage {
		if !slices.Contains(hiddenKinds, entry.Kind) {
			entries = append(entries, report.CoverageEntry{Kind: report.CoverageKind(entry.Kind), Text: entry.Text, Count: int64(entry.Count)})
		}
	}
	if messages := execution.Errors; len(messages) > 0 {
		const text = "other schedules or placements have no verdict"
		entries = append(entries, report.CoverageEntry{Kind: scheduleErrors, Text: text, Items: slices.Sorted(slices.Values(messages))})
	}
	return entries
}

// DecodeContractSummary returns the trace.ContractSummary of execution, or an empty one.
func DecodeContractSummary(execution trace.Execution) (summary report.Summary) {
	for _, entry := range execution.Coverage {
		if entry.Kind != trace.ContractSummary {
			continue
		}
		if err := json.Unmarshal([]byte(entry.Text), &summary.ContractSummary); err != nil {
			return report.Summary{DeferredError: "the trace has an invalid summary of its contract graphs: " + err.Error()}
		}
	}
	return summary
}

const (
	// declaredTimeouts has the line of each raise_timeout in Items.
	declaredTimeouts report.CoverageKind = "declared_timeouts"
	// untriedRaces has trace.Execution.UntriedRaceCount in Count.
	untriedRaces report.CoverageKind = "untried_races"
	// scheduleErrors has trace.Execution.Errors in Items.
	scheduleErrors report.CoverageKind = "schedule_errors"
)
