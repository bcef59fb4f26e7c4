package render

import (
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
)

func TestOnlyANewFindingFailsTheGate(t *testing.T) {
	newReports := func(status report.Status, ids ...string) []report.Report {
		jobReport := report.Report{Name: "job", Status: status}
		for _, id := range ids {
			jobReport.Findings = append(jobReport.Findings, report.Finding{ID: id})
		}
		return []report.Report{jobReport}
	}
	for name, test := range map[string]struct {
		earlier, current []report.Report
		expected         report.Verdict
	}{
		"known":               {newReports(report.Complete, "a"), newReports(report.Complete, "a"), report.VerdictAccepted},
		"new":                 {newReports(report.Complete, "a"), newReports(report.Complete, "a", "b"), report.VerdictFailed},
		"absent":              {newReports(report.Complete, "a"), newReports(report.Complete), report.VerdictPassed},
		"unfinished baseline": {newReports(report.Incomplete), newReports(report.Complete, "b"), report.VerdictUnknown},
		"unfinished job":      {newReports(report.Complete, "a"), newReports(report.Incomplete, "a"), report.VerdictUnknown},
	} {
		batch := Batch{Gate: Gate{FailOn: []string{FailOnNew}}, Causes: triage.CompareBatches(test.earlier, test.current)}
		if actual := batch.GetGateVerdict(test.current[0]); actual != test.expected {
			t.Errorf("%s: the verdict is %s, expected %s", name, actual, test.expected)
		}
	}
}
