package analysis

import (
	"context"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/repair"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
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
		if err := recorder.WriteTrace(tracePath, recorded); err != nil {
			return job.Result{}, err
		}
		u := &suiteUnit{ctx: ctx, spec: spec, environment: e, client: client}
		_, err = u.addWorkload(0, suite.Workload{Name: "generated"}, nil, protocol.ScreenResult{Executions: []protocol.ScreenedExecution{{TracePath: tracePath}}}, nil)
		return convertDisagreement(job.Result{Summary: u.summary}, err)
	})
	result := testutil.RequireValue(runner.Execute(t.Context(), newSpec("/inconsistent"), job.Unit{}))(t)
	if !strings.HasPrefix(result.Error, "workload 0000000: audit failed") || !result.IsDisagreement() {
		t.Errorf("the error is %q and the deferred error %q, expected a failed audit that ends the job", result.Error, result.Summary.DeferredError)
	}
}

func TestFailedAuditOfAFixTrialEndsItsJob(t *testing.T) {
	runner, newSpec := newPooledRunner(t, ExecuteUnit)
	for failure, expected := range map[step.Failure]string{
		{Message: "audit failed: a crash", Code: step.Disagreement}: "test of a fix: audit failed: a crash", {Message: "deadlock"}: "",
	} {
		join := trialJoinKind.NewUnit(repair.Request{})
		join.Nested = &job.NestedJob{Error: failure.Message, ErrorCode: failure.Code}
		if result := testutil.RequireValue(runner.Execute(t.Context(), newSpec("/correct"), join))(t); result.Error != expected {
			t.Errorf("the error is %q, expected %q", result.Error, expected)
		}
	}
}

func TestSuiteSearchesFaultsOnlyAfterItsOtherWorkloadsPass(t *testing.T) {
	spec := job.Spec{Options: job.Options{Suite: suite.Quick}}
	join := *executeSuiteRoot(spec).Join
	started := testutil.RequireValue(dispatchUnit(t.Context(), spec, join, nil))(t)
	workloadCount := 0
	for _, child := range started.Children {
		workloads := testutil.RequireValue(faultKind.DecodeArguments(child))(t).Workloads
		workloadCount += workloads.End - workloads.Start
	}
	if expected := suite.GetFaultSuite(suite.Quick).GetWorkloadCount(); workloadCount != expected {
		t.Errorf("the children of the join have %d workloads, expected %d", workloadCount, expected)
	}
	join.Blobs = append(join.Blobs, spec.Trace)
	skipped := testutil.RequireValue(dispatchUnit(t.Context(), spec, join, nil))(t)
	if len(skipped.Children) > 0 || !skipped.Summary.Coverage.HasKind(report.SkippedScenarios) {
		t.Errorf("the result after a failure is %+v, expected only coverage that keeps the suite from passing", skipped)
	}
	if spec.Options.Faults = "none"; executeSuiteRoot(spec).Join != nil {
		t.Error("--faults none has a unit for faults")
	}
}
