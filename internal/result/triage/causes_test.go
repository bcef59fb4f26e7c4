package triage

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
)

func TestChangesFollowTheCodeSite(t *testing.T) {
	first, moved := report.Finding{ID: "first", CauseID: "site", FormerID: "former"}, report.Finding{ID: "moved", CauseID: "site"}
	newJob := func(name string, status report.Status, findings ...report.Finding) report.Report {
		return report.Report{Name: name, Status: status, Summary: report.Summary{Findings: findings}}
	}
	for name, test := range map[string]struct {
		earlier  report.Report
		current  report.Findings
		expected []Change
	}{
		"other path":              {newJob("a", report.Complete, first), report.Findings{moved}, []Change{Known}},
		"other job":               {newJob("b", report.Complete, first), report.Findings{moved}, []Change{Known}},
		"further path":            {newJob("a", report.Complete, first), report.Findings{first, moved}, []Change{New, Known}},
		"earlier release":         {newJob("a", report.Complete, report.Finding{ID: "former"}), report.Findings{first}, []Change{Known}},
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
	risks, current := Risks{"former": {}}, newJob("a", report.Complete, first)
	if replacements := risks.ListReplacements([]report.Report{current}); len(replacements) != 1 || !risks.HasUnacceptedFinding(current) {
		t.Errorf("replacements %q, expected one, and no acceptance under the former ID", replacements)
	}
}

func TestEarlierReleaseWithoutATargetKnowsAnUnchangedFinding(t *testing.T) {
	found := report.Finding{ID: "0123456789ab", IsAmbiguous: true, Files: []string{"/settings"}}
	for seed, expected := range map[string]bool{"": false, "0": true} {
		earlier := report.Summary{Configuration: report.Configuration{Engine: classEngine, Seed: seed}, Findings: report.Findings{{ID: found.ID}}}
		if actual := hasFurtherDamage(found, []report.Report{{Summary: earlier}}); actual != expected {
			t.Errorf("seed %q: hasFurtherDamage is %v, expected %v", seed, actual, expected)
		}
	}
}
