package history

import (
	"encoding/json"
	"errors"
	"slices"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// decodeStableFindings returns the part of a list of findings that an upgrade keeps. Another release may choose
// another witness for a finding, which checkReplays then requires to reproduce. The previous release also
// grouped and named application findings differently, so those are merged into one, with the empty ID.
func decodeStableFindings(encoded json.RawMessage) (report.Findings, error) {
	var findings []report.Finding
	var stable report.Summary
	err := json.Unmarshal(encoded, &findings)
	for _, found := range findings {
		if found.Layer == string(task.Application) {
			found.ID = ""
		}
		stable.Merge(report.Summary{
			Findings: report.Findings{{ID: found.ID, Layer: found.Layer, FailedStates: found.FailedStates, Files: found.Files}},
		})
	}
	return stable.Findings, err
}

// selectStableFields returns the part of a list of findings that must equal the reference.
func (c *checker) selectStableFields(findings json.RawMessage) json.RawMessage {
	if c.HasUpgrade {
		if stable, err := decodeStableFindings(findings); err == nil {
			return encodeJSON(stable)
		}
	}
	return findings
}

// differsOnlyInBudget reports whether two results have the same total and findings, and counts that one set of
// verdicts can explain. Two releases may leave different states of a hard job unexplorable.
func differsOnlyInBudget(a, b Result) bool {
	var x, y report.States
	first, firstError := decodeStableFindings(a.Findings)
	second, secondError := decodeStableFindings(b.Findings)
	if errors.Join(firstError, secondError, json.Unmarshal(a.States, &x), json.Unmarshal(b.States, &y)) != nil {
		return false
	}
	agree := func(left, right report.Count) bool {
		return !isLess(left.Add(x.Unexplorable), right) && !isLess(right.Add(y.Unexplorable), left)
	}
	return x.Total.String() == y.Total.String() && agree(x.Passed, y.Passed) && agree(x.Failed, y.Failed) &&
		slices.EqualFunc(first, second, func(left, right report.Finding) bool {
			return left.ID == right.ID && left.Layer == right.Layer && slices.Equal(left.Files, right.Files) &&
				agree(left.FailedStates, right.FailedStates)
		})
}
