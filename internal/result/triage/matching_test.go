package triage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/report"
)

// newScriptJob returns a job whose script is identified by code. With assumptions, it has one finding.
func newScriptJob(name, code string, assumptions ...string) report.Report {
	result := newReport(name, report.Complete)
	if result.Configuration.WorkloadHash = code; len(assumptions) > 0 {
		result.Findings = report.Findings{{ID: "id", CauseID: "site", Layer: "application", Assumptions: assumptions}}
	}
	return result
}

func editJob(job report.Report, edit func(*report.Report)) report.Report {
	edit(&job)
	return job
}

func TestFindingIsKnownOnlyFromItsOwnJob(t *testing.T) {
	const first, second, none = "write /a before mark", "write /b before mark", assumption.None
	type jobs = []report.Report
	onPosix := func(r *report.Report) { r.Configuration.Models = map[string]string{"s0": "posix"} }
	rebuild := func(r *report.Report) { r.Configuration.Target = "rebuilt" }
	inLibrary := func(r *report.Report) { r.Findings[0].Layer = "checkpoint" }
	failing, passing := newScriptJob("a", "broken", first), newScriptJob("a", "correct")
	for name, test := range map[string]struct {
		earlier, current jobs
		expected         []Change
		expectedMissing  []string
	}{
		"equal names, unchanged":      {jobs{failing, passing}, jobs{passing, failing}, []Change{Known}, nil},
		"regression to an equal copy": {jobs{failing, passing}, jobs{failing, failing}, []Change{New, Known}, nil},
		"regression beside a failure": {jobs{failing, passing}, jobs{newScriptJob("a", "edited", first), failing}, []Change{New, Known}, nil},
		"both edited": {
			jobs{failing, passing}, jobs{newScriptJob("a", "edited", first), newScriptJob("a", "other")}, []Change{Undetermined}, nil,
		},
		"added job of equal name": {
			jobs{failing}, jobs{newScriptJob("a", "edited", first), newScriptJob("a", "other", first)}, []Change{Undetermined}, nil,
		},
		"regression on another model": {
			jobs{failing, editJob(passing, onPosix)}, jobs{newScriptJob("a", "edited", first), editJob(newScriptJob("a", "edited", first), onPosix)},
			[]Change{New, Known}, nil,
		},
		"renamed job":         {jobs{failing}, jobs{newScriptJob("b", "broken", first)}, []Change{Known}, nil},
		"missing passing job": {jobs{failing, newScriptJob("b", "correct")}, jobs{failing}, []Change{Known}, []string{"b"}},
		"bug of the build in a new job": {
			jobs{editJob(newScriptJob("a", "x", first), inLibrary), passing}, jobs{passing, editJob(newScriptJob("b", "y", first), inLibrary)},
			[]Change{Known}, []string{"a"},
		},
		"other executions of the same build": {jobs{failing}, jobs{newScriptJob("a", "broken", second)}, []Change{Known}, nil},
		"other ordering on another build":    {jobs{failing}, jobs{editJob(newScriptJob("a", "broken", second), rebuild)}, []Change{New}, nil},
		"lost orderings":                     {jobs{failing}, jobs{editJob(newScriptJob("a", "broken", first, none), rebuild)}, []Change{Undetermined}, nil},
		"no orderings on another build": {
			jobs{newScriptJob("a", "broken", none)}, jobs{editJob(newScriptJob("a", "broken", none), rebuild)}, []Change{Known}, nil,
		},
		"further ordering beside none": {
			jobs{newScriptJob("a", "broken", none)}, jobs{editJob(newScriptJob("a", "broken", none, first), rebuild)}, []Change{Undetermined}, nil,
		},
		"edit without orderings": {jobs{newScriptJob("a", "broken", none)}, jobs{newScriptJob("a", "edited", none)}, []Change{Undetermined}, nil},
	} {
		var actual []Change
		for _, cause := range CompareBatches(test.earlier, test.current) {
			actual = append(actual, cause.Change)
		}
		if missing := ListMissingJobs(test.earlier, test.current); !slices.Equal(actual, test.expected) || !slices.Equal(missing, test.expectedMissing) {
			t.Errorf("%s: changes %q and missing jobs %q, expected %q and %q", name, actual, missing, test.expected, test.expectedMissing)
		}
	}
}

// The batches are large enough that a comparison of all pairs of jobs shows in the duration.
func TestLargeBatchesAreComparedUntilTheContextEnds(t *testing.T) {
	const jobCount = 12000
	var earlier, current []report.Report
	for index := range jobCount {
		earlier = append(earlier, newScriptJob(fmt.Sprint(index), fmt.Sprint("code ", index), "write /a before mark"))
		current = append(current, newScriptJob(fmt.Sprint(index), fmt.Sprint("edited code ", index), "write /a before mark"))
	}
	ctx, cancel := context.WithCancel(t.Context())
	if causes, err := CompareBatchesContext(ctx, earlier, current); err != nil || len(causes) != 1 || causes[0].Change != Known {
		t.Errorf("the comparison has %d causes and the error %v, expected one known cause", len(causes), err)
	}
	cancel()
	if causes, err := CompareBatchesContext(ctx, earlier, current); causes != nil || !errors.Is(err, context.Canceled) {
		t.Errorf("the canceled comparison has %d causes and the error %v, expected only context.Canceled", len(causes), err)
	}
}
