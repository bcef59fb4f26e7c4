package coordinator_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/big"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

// A synthetic job is a binary or wider tree over the leaves 0 to Options.StateBudget-1. Each leaf stands
// for 2^Options.TallyBudget states, and the leaves whose index is a multiple of 7 fail.

func newSyntheticSpec(trace digest.Hash, leafCount, fanOut, exponent int64) job.Spec {
	return job.Spec{Trace: trace, Options: job.Options{StateBudget: leafCount, RunBudget: fanOut, TallyBudget: exponent}}
}

func executeSyntheticUnit(spec job.Spec, unit job.Unit) (result job.Result) {
	countStates := func(leafCount int64) report.Count {
		return report.NewCount(new(big.Int).Lsh(big.NewInt(leafCount), uint(spec.Options.TallyBudget)))
	}
	first, end := int64(0), spec.Options.StateBudget
	if len(unit.Payload) == 0 {
		result.Summary.States.Total = countStates(end)
	} else {
		first, end = int64(binary.BigEndian.Uint32(unit.Payload)), int64(binary.BigEndian.Uint32(unit.Payload[4:]))
	}
	result.Summary.Statistics.UnitCount = 1
	switch {
	case end-first > 1:
		step := (end - first + spec.Options.RunBudget - 1) / spec.Options.RunBudget
		for start := first; start < end; start += step {
			payload := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(start)), uint32(min(start+step, end)))
			result.Children = append(result.Children, job.Unit{Payload: payload})
		}
	case first%7 == 0:
		result.Summary.States.Failed = countStates(1)
		result.Summary.Findings = []report.Finding{
			{ID: fmt.Sprint("finding-", first%3), FailedStates: countStates(1), Files: []string{fmt.Sprint("/file", first%5)}},
		}
	default:
		result.Summary.States.Passed = countStates(1)
	}
	return result
}

// computeExpectedSummary runs a synthetic job sequentially.
func computeExpectedSummary(spec job.Spec) (summary report.Summary) {
	for pending := []job.Unit{{}}; len(pending) > 0; pending = pending[1:] {
		result := executeSyntheticUnit(spec, pending[0])
		summary.Merge(result.Summary)
		pending = append(pending, result.Children...)
	}
	return summary
}

// requireExpectedReport fails unless actual is complete, and byte for byte the sequential result.
func requireExpectedReport(t testing.TB, spec job.Spec, actual report.Report) {
	t.Helper()
	encode := func(summary report.Summary) string {
		data, err := json.Marshal([]any{summary.States, summary.Findings})
		if err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	if expected := encode(computeExpectedSummary(spec)); actual.Status != report.Complete || encode(actual.Summary) != expected {
		t.Fatalf("job %s has status %s (%s) and result\n%.600s\nexpected complete and\n%.600s", actual.Name, actual.Status,
			actual.Error, encode(actual.Summary), expected)
	}
}

// findRegression describes how later contradicts the promises about an earlier report of the same job.
func findRegression(earlier, later report.Report) string {
	for name, counts := range map[string][2]report.Count{
		"total": {earlier.States.Total, later.States.Total}, "passed": {earlier.States.Passed, later.States.Passed}, "failed": {earlier.States.Failed, later.States.Failed},
	} {
		if counts[0].ToInt().Cmp(counts[1].ToInt()) > 0 {
			return fmt.Sprintf("the %s count fell from %.40s to %.40s", name, counts[0], counts[1])
		}
	}
	switch {
	case len(later.Findings) < len(earlier.Findings):
		return "a finding was retracted"
	case earlier.Status == report.Complete && later.Status != report.Complete,
		earlier.Status != report.Queued && later.Status == report.Queued:
		return fmt.Sprintf("the status went from %s to %s", earlier.Status, later.Status)
	}
	return ""
}
