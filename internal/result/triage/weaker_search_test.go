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

func TestSkippedScenarioHidesNoFindingOfAFirstCrash(t *testing.T) {
	for expected, restart := range map[Change]*report.Restart{New: nil, Undetermined: {Scenario: "save-again"}} {
		earlier, current := addUnexplorable(newReport("a", report.Complete), "a restart fails"), newReport("a", report.Complete, "found")
		earlier.Unexplorable[0].Source, current.Findings[0].Crash = "save-again", &report.Crash{Restart: restart}
		earlier.AddCoverage(report.CoverageEntry{Kind: report.SkippedScenarios, Items: []string{"save-again"}})
		if actual := CompareBatches([]report.Report{earlier}, []report.Report{current})[0].Change; actual != expected {
			t.Errorf("the change is %s, expected %s", actual, expected)
		}
	}
}
