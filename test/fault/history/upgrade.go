package history

import (
	"encoding/json"
	"slices"

	"lakemoor.example/crashcut/internal/result/report"
)

// selectStableFields returns the part of a list of findings that must equal the reference. Another release may
// choose another witness for a finding, which checkReplays then requires to reproduce.
func (c *checker) selectStableFields(findings json.RawMessage) json.RawMessage {
	var stable []struct {
		ID           string   `json:"id"`
		Layer        string   `json:"layer"`
		FailedStates string   `json:"failed_states"`
		Files        []string `json:"files"`
	}
	if !c.HasUpgrade || json.Unmarshal(findings, &stable) != nil {
		return findings
	}
	return encodeJSON(stable)
}

// differsOnlyInBudget reports whether two results have the same total and findings, and counts that one set of
// verdicts can explain. Two releases may leave different states of a hard job unexplorable.
func differsOnlyInBudget(a, b Result) bool {
	var x, y report.States
	var first, second []report.Finding
	if json.Unmarshal(a.States, &x) != nil || json.Unmarshal(b.States, &y) != nil || json.Unmarshal(a.Findings, &first) != nil ||
		json.Unmarshal(b.Findings, &second) != nil {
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
