package triage

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
)

func TestFindingThatTheBaselineDidNotSearchForIsUndetermined(t *testing.T) {
	var violation error
	for _, test := range []struct {
		engine         string
		executionLimit int
		crash          report.Crash
		expected       Change
	}{
		{"explicit", 0, report.Crash{Restart: &report.Restart{}}, Undetermined},
		{"classes", 1, report.Crash{Execution: 1}, Undetermined},
		{"explicit", 1, report.Crash{}, New},
		{"classes", 0, report.Crash{Execution: 1, Restart: &report.Restart{}}, New},
	} {
		earlier, current := newReport("a", report.Complete), newReport("a", report.Complete, "found")
		earlier.Configuration.Engine, earlier.Configuration.ExecutionLimit, current.Findings[0].Crash = test.engine, test.executionLimit, &test.crash
		if reason := explainWeakerSearch(current.Findings[0], earlier.Configuration, current.Configuration); (reason == "") != (test.expected == New) {
			t.Fatalf("%+v: reason = %q", test, reason)
		}
		if actual := CompareBatches([]report.Report{earlier}, []report.Report{current})[0].Change; actual != test.expected {
			violation = fmt.Errorf("%+v: change = %s", test, actual)
		}
	}
	if violation != nil {
		t.Error(violation)
	}
}

func TestWeakerRecordingIsNoEvidenceOfAFix(t *testing.T) {
	limit := report.CoverageEntry{Kind: "unverified_waits", Text: "expired delays", Count: 1}
	for name, test := range map[string]struct {
		change   func(*report.Report)
		expected Change
	}{
		"same recording":     {func(*report.Report) {}, Fixed},
		"more ranks":         {func(r *report.Report) { r.Configuration.RankCount++ }, Fixed},
		"other intact files": {func(r *report.Report) { r.Configuration.ChangedFiles = []string{"/part.*"} }, Fixed},
		"fewer ranks":        {func(r *report.Report) { r.Configuration.RankCount-- }, Unverified},
		"untraced file":      {func(r *report.Report) { r.Configuration.ChangedFiles = []string{"/log"} }, Unverified},
		"more expired waits": {func(r *report.Report) { r.AddCoverage(limit) }, Unverified},
		"shared memory": {func(r *report.Report) {
			r.AddCoverage(report.CoverageEntry{Kind: "shared_memory_processes", Text: "ordered processes", Count: 2})
		}, Unverified},
	} {
		earlier, current := newReport("a", report.Complete, "found"), newReport("a", report.Complete)
		for _, jobReport := range []*report.Report{&earlier, &current} {
			jobReport.Configuration.RankCount, jobReport.Configuration.ChangedFiles = 4, []string{"/log", "/part.*"}
			jobReport.AddCoverage(limit)
		}
		earlier.Findings[0].Files = []string{"/part.2", "/unchanged"}
		test.change(&current)
		if actual := CompareBatches([]report.Report{earlier}, []report.Report{current})[0].Change; actual != test.expected {
			t.Errorf("%s: the change is %s, expected %s", name, actual, test.expected)
		}
	}
}
