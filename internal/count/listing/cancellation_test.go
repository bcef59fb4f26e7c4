package listing

import (
	"context"
	"errors"
	"math/big"
	"testing"
	"testing/synctest"
	"time"

	"lakemoor.example/crashcut/internal/count/tally"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func TestListReturnsWhenItsContextEnds(t *testing.T) {
	recorded := tracetest.NewSingleServer("unordered", nil, []trace.Event{{Op: trace.Create, Path: "/a"}})
	listed := Job{Executions: []Execution{{Graph: testutil.RequireValue(persistence.Build(recorded))(t)}}}
	stateCount := report.NewCount(big.NewInt(2))
	listed.Summary.States = report.States{Total: stateCount, Passed: stateCount}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		// The slow callback stands in for a hard count.
		err := listed.List(ctx, Request{Verdict: tally.Passed, Offset: new(big.Int), Limit: 1}, func(Entry) error {
			time.Sleep(time.Minute)
			return nil
		})
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("List returned %v, expected %v", err, context.DeadlineExceeded)
		}
		time.Sleep(time.Minute)
	})
}
