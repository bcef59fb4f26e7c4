package listing

import (
	"math/big"
	"testing"

	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/count/tally"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
)

func TestListAcceptsOnlyConsistentBoundsOfAnotherBuild(t *testing.T) {
	graph, err := persistence.ReadGraphWithoutData("../../../testdata/vectors/small001.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	total := statespace.CountStates(graph).Int64()
	newCount := func(value int64) report.Count { return report.NewCount(big.NewInt(value)) }
	for name, c := range map[string]struct {
		reason                                 string
		totalCount, failedCount, expectedCount int64
	}{
		"weaker bounds":  {report.TallyBudgetReason, total, 0, total},
		"a failed state": {report.TallyBudgetReason, total, 1, 0},
		"another total":  {report.TallyBudgetReason, total + 1, 0, 0},
		"another reason": {"step limit", total, 0, 0},
	} {
		states := report.States{Total: newCount(c.totalCount), Passed: newCount(1), Failed: newCount(c.failedCount)}
		states.Unexplorable = newCount(c.totalCount - 1 - c.failedCount)
		summary := report.Summary{States: states, Unexplorable: []report.Unexplorable{{Reason: c.reason, States: states.Unexplorable}}}
		stored, listedCount := Job{Summary: summary, Executions: []Execution{{Graph: graph}}}, int64(0)
		request := Request{Verdict: tally.Passed, Offset: new(big.Int), Limit: int(total) + 1}
		err := stored.List(t.Context(), request, func(Entry) error { listedCount++; return nil })
		if listedCount != c.expectedCount || (err != nil) != (c.expectedCount == 0) {
			t.Errorf("%s: %d states are listed with the error %v, expected %d", name, listedCount, err, c.expectedCount)
		}
	}
}
