package triage

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
)

func TestChangesFollowTheCodeSite(t *testing.T) {
	newFinding := func(id, path string) report.Finding {
		assumptions := []string{"write " + path + " before mark"}
		return report.Finding{ID: id, CauseID: "site", Layer: "application", Message: id, Assumptions: assumptions}
	}
	first, moved := newFinding("first", "/a/part.{0,1}"), newFinding("moved", "/b/part.0")
	former := report.Finding{ID: "former", Layer: first.Layer, Message: first.Message}
	newJob := func(name string, status report.Status, findings ...report.Finding) report.Report {
		return report.Report{Name: name, Status: status, Summary: report.Summary{Findings: findings}}
	}
	for name, test := range map[string]struct {
		earlier  report.Report
		current  report.Findings
		expected []Change
	}{
		"other path":              {newJob("a", report.Complete, first), report.Findings{moved}, []Change{New}},
		"other job":               {newJob("b", report.Complete, first), report.Findings{first}, []Change{New, Undetermined}},
		"further rank":            {newJob("a", report.Complete, first), report.Findings{newFinding("first", "/a/part.2")}, []Change{New}},
		"further path":            {newJob("a", report.Complete, first), report.Findings{first, moved}, []Change{New, Known}},
		"earlier release":         {newJob("a", report.Complete, former), report.Findings{first}, []Change{Known}},
		"running predecessor":     {newJob("a", report.Running), report.Findings{first}, []Change{Undetermined}},
		"other cancelled job":     {newJob("b", report.Cancelled), report.Findings{first}, []Change{Undetermined}},
		"limited predecessor":     {addUnexplorable(newJob("a", report.Complete), "run budget"), report.Findings{first}, []Change{Undetermined}},
		"predecessor that passed": {newJob("a", report.Complete), report.Findings{first}, []Change{New}},
	} {
		var actual []Change
		for _, cause := range CompareBatches([]report.Report{test.earlier}, []report.Report{newJob("a", report.Complete, test.current...)}) {
			actual = append(actual, cause.Change)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: changes %q, expected %q", name, actual, test.expected)
		}
	}
}
