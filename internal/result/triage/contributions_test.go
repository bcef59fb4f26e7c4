package triage

import (
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
)

func TestContributionIsKnownOnlyFromThePredecessor(t *testing.T) {
	newReport := func(name, workloadHash string, hasContribution bool) (built report.Report) {
		built.Name, built.Configuration.WorkloadHash = name, workloadHash
		if hasContribution {
			built.Contributions = []report.Contribution{{FindingID: "1", Assumptions: []string{"file /log may be damaged"}}}
		}
		return built
	}
	current, other := newReport("job.star", "a", true), newReport("job.star", "b", true)
	for name, test := range map[string]struct {
		baseline, batch []report.Report
		isKnown         bool
	}{
		"same job":                  {[]report.Report{current}, []report.Report{current}, true},
		"job outside the batch":     {[]report.Report{current}, nil, true},
		"edited job":                {[]report.Report{other}, []report.Report{current}, true},
		"renamed job":               {[]report.Report{newReport("old.star", "a", true)}, []report.Report{current}, true},
		"other job of the name":     {[]report.Report{other, newReport("job.star", "a", false)}, []report.Report{other, current}, false},
		"new job beside a namesake": {[]report.Report{other}, []report.Report{other, current}, false},
		"ambiguous predecessor":     {[]report.Report{other, newReport("job.star", "c", false)}, []report.Report{current}, false},
	} {
		if isKnown := len(OmitKnownContributions(current, test.baseline, test.batch).Contributions) == 0; isKnown != test.isKnown {
			t.Errorf("%s: isKnown is %t, expected %t", name, isKnown, test.isKnown)
		}
	}
}
