package report

// UncountedExecutions counts the executions whose total is over the tally budget. States omits their states, so such a
// job does not pass.
const UncountedExecutions CoverageKind = "uncounted_executions"

// MarkUncountedExecution adds one execution to the coverage entry of the kind UncountedExecutions.
func (s *Summary) MarkUncountedExecution() {
	const text = "executions whose states the counts omit, because their total is over the tally budget"
	s.Merge(Summary{Unexplorable: []Unexplorable{{Reason: TallyBudgetReason, Source: "the total"}}})
	s.AddCoverage(CoverageEntry{Kind: UncountedExecutions, Text: text, Count: 1})
}
