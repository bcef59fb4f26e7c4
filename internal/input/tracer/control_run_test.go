package tracer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/test/testutil"
)

// prepareOrderingTest returns the state after the baseline of a concurrent script, before any rerun.
func prepareOrderingTest(t *testing.T) *orderingTest {
	t.Helper()
	r := &recording{Options: prepareOptions(t, "", "sh", "-c", ":"+racingJobs), sources: sourceCache{}}
	var err error
	r.template, r.request.Roots, err = r.prepareTrace()
	requireSuccess(err)
	scratchDirectory := t.TempDir()
	t.Cleanup(func() { requireSuccess(sandbox.RemoveTree(scratchDirectory)) })
	requireSuccess(r.prepareRequest(r.Options, scratchDirectory))
	baseline := testutil.RequireValue(r.runBaseline(t.Context(), r.Options))(t)
	requireSuccess(r.addExecution(baseline, ""))
	search := &orderingTest{recording: r, journal: baseline.Journal}
	search.setBaseline(baseline)
	return search
}

func TestControlRunSucceedsAfterAHungRerun(t *testing.T) {
	t.Parallel()
	search := prepareOrderingTest(t)
	search.deadline = time.Now().Add(-time.Hour)
	search.request.Environment = mergeEnvironments(search.request.Environment, loopbackEnvironment)
	hungLog := &capture.Log{Summary: capture.Summary{Error: "it did not end after --rerun-timeout"}}
	if hasDiverged, err := search.addRerun(t.Context(), hungLog); err != nil || !hasDiverged || len(search.failures) != 1 {
		t.Errorf("addRerun returned %v, %v with the failures %q; expected true, nil and 1 failure", hasDiverged, err, search.failures)
	}
}

func TestErrorOfTheRerunsRetainsEarlierExecutions(t *testing.T) {
	t.Parallel()
	search := prepareOrderingTest(t)
	search.executions = append(search.executions, search.executions[0])
	search.baseline.JournalError = "injected error"
	search.testOrderings(t.Context(), search.baseline)
	coverage := fmt.Sprint(search.coverage)
	if len(search.executions) != 2 || !strings.Contains(coverage, "only 2 observed schedules") || !strings.Contains(coverage, "injected error") {
		t.Errorf("%d executions with the coverage %s; expected 2, their bound and the injected error", len(search.executions), coverage)
	}
}
