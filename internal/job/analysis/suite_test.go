package analysis

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestFailedAuditEndsASuite(t *testing.T) {
	runner, newSpec := newPooledRunner(t, func(ctx context.Context, spec job.Spec, _ job.Unit, e job.Environment) (job.Result, error) {
		client, err := protocol.AcquireTarget(ctx, e, spec)
		if err != nil {
			return job.Result{}, err
		}
		defer client.Close()
		tracePath := filepath.Join(client.GetDirectory(), "inconsistent.trace")
		recorded := tracetest.NewSingleServer("unordered", nil, []trace.Event{{Op: trace.Create, Path: "/inconsistent"}})
		if err := record.WriteTrace(tracePath, recorded); err != nil {
			return job.Result{}, err
		}
		u := &suiteUnit{ctx: ctx, spec: spec, environment: e, client: client}
		err = u.addWorkload(0, suite.Workload{}, protocol.ScreenResult{Executions: []protocol.ScreenedExecution{{TracePath: tracePath}}}, nil)
		return job.Result{Summary: u.summary}, err
	})
	result := testutil.RequireValue(runner.Execute(t.Context(), newSpec("/inconsistent"), job.Unit{}))(t)
	var violation error
	if result.Error == "" {
		if result.Summary.DeferredError == "" {
			t.Fatal("the unit has no error, expected a failed audit")
		}
		violation = fmt.Errorf("the error is deferred: %s", result.Summary.DeferredError)
	}
	testutil.ExpectKnownBug(t, "a suite continues after a failed audit or detected nondeterminism", violation)
}
