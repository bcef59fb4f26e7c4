package triage

import (
	"math/big"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/result/report"
)

func newReport(name string, status report.Status, findingIDs ...string) report.Report {
	result := report.Report{Name: name, Status: status}
	result.Configuration = report.Configuration{WorkloadHash: "hash" + strings.Join(findingIDs, ""), AssertionHash: "check", Seed: "0", Engine: "classes"}
	for _, id := range findingIDs {
		result.Findings = append(result.Findings, report.Finding{ID: id, Layer: "application"})
	}
	return result
}

func addUnexplorable(jobReport report.Report, reason string) report.Report {
	jobReport.States.Unexplorable = report.NewCount(big.NewInt(1))
	jobReport.Unexplorable = []report.Unexplorable{{Reason: reason, States: jobReport.States.Unexplorable}}
	return jobReport
}

func TestCompareBatches(t *testing.T) {
	earlier := []report.Report{
		newReport("a", report.Complete, "known", "fixed", "partly"),
		newReport("missing", report.Complete, "partly"),
		newReport(
			"stopped",
			report.Complete,
			"stopped",
		),
		newReport("limited", report.Complete, "limited"),
		newReport("tally", report.Complete, "tally"),
	}
	current := []report.Report{
		newReport("b", report.Complete, "known", "new"),
		newReport("a", report.Complete, "known"),
		newReport("stopped", report.Incomplete),
		addUnexplorable(
			newReport("limited", report.Complete),
			"run budget",
		),
		addUnexplorable(newReport("tally", report.Complete), report.TallyBudgetReason),
	}
	expected := []Cause{
		{ID: "new", Layer: "application", Change: New, Jobs: []string{"b"}},
		{ID: "known", Layer: "application", Change: Known, Jobs: []string{"a", "b"}},
		{ID: "partly", Layer: "application", Change: Unverified, Reason: "the job missing is missing", Jobs: []string{"a", "missing"}},
		{ID: "limited", Layer: "application", Change: Unverified, Reason: "some states were not judged", Jobs: []string{"limited"}},
		{ID: "stopped", Layer: "application", Change: Unverified, Reason: "some states were not judged", Jobs: []string{"stopped"}},
		{ID: "fixed", Layer: "application", Change: Fixed, Jobs: []string{"a"}},
		{ID: "tally", Layer: "application", Change: Fixed, Jobs: []string{"tally"}},
	}
	actual := CompareBatches(earlier, current)
	for index := range actual {
		actual[index].FindingIDs, actual[index].CauseID, actual[index].occurrences = nil, "", nil
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("causes = %+v\nexpected %+v", actual, expected)
	}
}

func TestExplainMissingEvidence(t *testing.T) {
	type summary = *report.Summary
	for _, test := range []struct {
		layer, expected string
		edit            func(earlier, current summary)
	}{
		{"application", "", func(_, _ summary) {}},
		{"filesystem", "", func(_, _ summary) {}},
		{"application", "no configuration", func(earlier, _ summary) { earlier.Configuration = report.Configuration{} }},
		{"application", "did not record", func(earlier, _ summary) { earlier.Configuration.Seed = "" }},
		{"application", "model", func(_, s summary) { s.Configuration.Models = map[string]string{"s0": "posix"} }},
		{"application", "sector size", func(_, s summary) { s.Configuration.SectorSize = 512 }},
		{"filesystem", "contract", func(_, s summary) { s.Configuration.Contract = "close" }},
		{"application", "check differs", func(_, s summary) { s.Configuration.AssertionHash = "other" }},
		{"application", "engine differs", func(_, s summary) { s.Configuration.Engine = "explicit" }},
		{"application", "", func(earlier, _ summary) { earlier.Configuration.Engine = "explicit" }},
		{"application", "older engine", func(_, s summary) { s.Configuration.EngineVersion = "4" }},
		{"application", "--seed", func(_, s summary) { s.Configuration.Seed = "1" }},
		{"application", "--executions", func(_, s summary) { s.Configuration.ExecutionLimit = 1 }},
		{"application", "--executions", func(earlier, _ summary) { earlier.Configuration.ExecutionLimit = 64 }},
		{"application", "", func(earlier, _ summary) { earlier.Configuration.ExecutionLimit = 1 }},
		{"application", "marks", func(_, s summary) { s.Configuration.MarksHash = "other" }},
		{"application", "neither", func(_, s summary) { s.Configuration.Target = "" }},
		{"filesystem", "same build", func(_, s summary) { s.Configuration.Target = "" }},
		{"filesystem", "workload differs", func(_, s summary) { s.Configuration.WorkloadHash = "other" }},
		{"application", "label saved", func(_, s summary) {
			s.Coverage = report.Coverage{{Kind: report.UnmarkedLabels, Items: []string{"saved"}}}
		}},
		{"filesystem", "the ID renamed", func(_, s summary) { s.Findings = report.Findings{{ID: "renamed", Layer: "filesystem"}} }},
		{"application", "lower layer", func(_, s summary) { s.Findings = report.Findings{{ID: "lower", Layer: "filesystem"}} }},
	} {
		earlier, current := newReport("a", report.Complete), newReport("a", report.Complete)
		current.Configuration.Target = "rebuilt"
		test.edit(&earlier.Summary, &current.Summary)
		reason := ExplainMissingEvidence(report.Finding{ID: "x", Layer: test.layer}, earlier.Summary, current)
		if !strings.Contains(reason, test.expected) || (reason == "") != (test.expected == "") {
			t.Errorf("layer %s: reason = %q, expected %q", test.layer, reason, test.expected)
		}
	}
}

func TestPossiblyHiddenFindingIsNotFixed(t *testing.T) {
	gone := report.Finding{ID: "gone", Layer: "application", Files: []string{"/part.1"}, Message: "a.star:3: damaged"}
	for name, edit := range map[string]func(earlier, current *report.Report){
		"":            func(_, _ *report.Report) {},
		"new finding": func(earlier, _ *report.Report) { earlier.Findings = nil },
		"same assertion": func(earlier, current *report.Report) {
			earlier.Findings, current.Findings[0].Message = nil, "a.star:5: damaged"
			earlier.Configuration.AssertionSources, current.Configuration.AssertionSources = []string{"a.star:3"}, []string{"a.star:5"}
		},
		"same pattern":    func(_, current *report.Report) { current.Findings[0].Files = []string{"/part.0"} },
		"explicit engine": func(a, b *report.Report) { a.Configuration.Engine, b.Configuration.Engine = "explicit", "explicit" },
		"checker program": func(a, b *report.Report) { a.Configuration.MarksHash, b.Configuration.MarksHash = "marks", "marks" },
	} {
		earlier, current := newReport("a", report.Complete, "gone", "other"), newReport("a", report.Complete, "other")
		edit(&earlier, &current)
		if reason := ExplainMissingEvidence(gone, earlier.Summary, current); (reason == "") != (name == "") {
			t.Errorf("%q: reason = %q", name, reason)
		}
	}
}

func TestGetVerdict(t *testing.T) {
	risks := Risks{"accepted": {}, "expired": {IsExpired: true}}
	skipping := newReport("accepted but a scenario has no verdict", report.Complete, "accepted")
	skipping.AddCoverage(report.CoverageEntry{Kind: report.SkippedScenarios})
	for _, testCase := range []struct {
		report   report.Report
		expected report.Verdict
	}{
		{newReport("clean", report.Complete), report.VerdictPassed},
		{newReport("accepted", report.Complete, "accepted"), report.VerdictAccepted},
		{newReport("expired", report.Complete, "expired"), report.VerdictFailed},
		{newReport("one of two accepted", report.Complete, "accepted", "other"), report.VerdictFailed},
		{newReport("accepted but stopped", report.Incomplete, "accepted"), report.VerdictUnknown},
		{addUnexplorable(newReport("accepted but limited", report.Complete, "accepted"), "run budget"), report.VerdictUnknown},
		{skipping, report.VerdictUnknown},
		{newReport("running", report.Running), report.VerdictUnknown},
		{newReport("failed and cancelled", report.Cancelled, "other"), report.VerdictFailed},
		{newReport("error", report.Error, "other"), report.VerdictError},
	} {
		if actual := risks.GetVerdict(testCase.report); actual != testCase.expected {
			t.Errorf("%s: conclusion = %s, expected %s", testCase.report.Name, actual, testCase.expected)
		}
	}
}

func TestUnfinishedSuiteMayBeAccepted(t *testing.T) {
	running := newReport("suite", report.Running, "cause")
	running.Findings[0].AcceptanceID, running.Findings[0].Workload = "partial sum", &report.GeneratedWorkload{}
	complete, risks := running, Risks{"final sum": {}}
	complete.Status = report.Complete
	actual := []report.Verdict{risks.GetVerdict(running), risks.GetVerdict(complete), Risks{}.GetVerdict(running)}
	if expected := []report.Verdict{report.VerdictUnknown, report.VerdictFailed, report.VerdictFailed}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("conclusions = %v, expected %v", actual, expected)
	}
}

func readRiskText(t *testing.T, text string) (Risks, error) {
	path := filepath.Join(t.TempDir(), "risks.txt")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return ReadRisks(path, time.Date(2030, 5, 6, 23, 59, 59, 0, time.UTC))
}

func TestReadRisks(t *testing.T) {
	expected := Risks{
		"0123456789ab": {"0123456789ab", "2030-05-06", "écrit à nouveau, see #12", false},
		"ba9876543210": {"ba9876543210", "2030-05-05", "old", true},
	}
	for _, text := range []string{
		"0123456789ab 2030-05-06 écrit à nouveau, see #12\nba9876543210 2030-05-05 old\n",
		"\uFEFF\r\n# comment\r  0123456789AB\t2030-05-06  écrit à nouveau, see #12 \r\nba9876543210 2030-05-05 old",
	} {
		if actual, err := readRiskText(t, text); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("ReadRisks(%q) = %+v, %v", text, actual, err)
		}
	}
}

func TestReadRisksNamesTheLineAndTheCause(t *testing.T) {
	for line, expected := range map[string]string{
		"ba9876543210 2030-05-06":        "FINDING_ID YYYY-MM-DD REASON",
		"ba9876543210 05/06/2030 reason": `expiry "05/06/2030"`,
		"ba98 2030-05-06 reason":         `finding ID "ba98"`,
		"0123456789ab 2031-01-01 again":  "listed twice",
	} {
		_, err := readRiskText(t, "0123456789ab 2030-05-06 reason\n"+line)
		if err == nil || !strings.Contains(err.Error(), "risks.txt:2: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error = %v, expected line 2 and %q", line, err, expected)
		}
	}
}
