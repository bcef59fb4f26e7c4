package main

import (
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestRunBudgetDoesNotChangeAnExplicitJob(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	arguments := []string{"check", "in/broken.star", "--json", "--engine", "explicit", "--state-budget", "500", "--executions", "1"}
	expected := w.parseReports(w.runCommand(1, arguments...).stdout, 1)
	actual := w.parseReports(w.runCommand(1, append(arguments, "--run-budget", "1")...).stdout, 1)
	if !expected[0].Findings[0].IsFixVerified || w.encodeResults(actual...) != w.encodeResults(expected...) {
		t.Errorf("the results are %s, expected %s with a verified fix", w.encodeResults(actual...), w.encodeResults(expected...))
	}
}
