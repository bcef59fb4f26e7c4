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
	result.Configuration.IsScript, result.Configuration.UnsynchronizedHash = true, "script"
	for _, id := range findingIDs {
		result.Findings = append(result.Findings, report.Finding{ID: id, Layer: "application", Assumptions: []string{id + " is atomic"}})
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
		{ID: "known", Layer: "application", Change: New, Jobs: []string{"b"}},
		{ID: "new", Layer: "application", Change: New, Jobs: []string{"b"}},
		{ID: "partly", Layer: "application", Change: Undetermined, IsEarlier: true, Reason: "the job missing is missing", Jobs: []string{"a", "missing"}},
		{ID: "limited", Layer: "application", Change: Undetermined, IsEarlier: true, Reason: "some states were not judged", Jobs: []string{"limited"}},
		{ID: "stopped", Layer: "application", Change: Undetermined, IsEarlier: true, Reason: "some states were not judged", Jobs: []string{"stopped"}},
		{ID: "known", Layer: "application", Change: Known, Jobs: []string{"a"}},
		{ID: "fixed", Layer: "application", Change: Fixed, IsEarlier: true, Jobs: []string{"a"}},
		{ID: "tally", Layer: "application", Change: Fixed, IsEarlier: true, Jobs: []string{"tally"}},
	}
	actual := CompareBatches(earlier, current)
	for index := range actual {
		actual[index].FindingIDs, actual[index].CauseID, actual[index].Occurrences = nil, "", nil
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("causes = %+v\nexpected %+v", actual, expected)
	}
}

func TestOnlyAControlledExperimentFixesAFinding(t *testing.T) {
	type summary = *report.Summary
	const changed = "absent changed: build, "
	for _, test := range []struct {
		layer, expected string
		edit            func(earlier, current summary)
	}{
		{"application", "fixed", func(_, _ summary) {}},
		{"filesystem", "fixed", func(_, _ summary) {}},
		{"application", "fixed", func(_, s summary) { s.Configuration.Target, s.Configuration.WorkloadHash = "", "synced" }},
		{"application", "fixed", func(earlier, _ summary) { earlier.Configuration.Engine = "explicit" }},
		{"application", "fixed", func(earlier, _ summary) { earlier.Configuration.ExecutionLimit = 1 }},
		{"application", "absent one report", func(earlier, _ summary) { earlier.Configuration.Seed = "" }},
		{"application", changed + "persistence model", func(_, s summary) { s.Configuration.Models = map[string]string{"s0": "posix"} }},
		{"application", changed + "--sector-size", func(_, s summary) { s.Configuration.SectorSize = 512 }},
		{"", changed + "check", func(_, s summary) { s.Configuration.AssertionHash = "other" }},
		{"filesystem", changed + "--contract", func(_, s summary) { s.Configuration.Contract = "close" }},
		{"application", changed + "check", func(_, s summary) { s.Configuration.AssertionHash = "other" }},
		{"application", changed + "--engine", func(_, s summary) { s.Configuration.Engine = "explicit" }},
		{"application", changed + "--seed", func(_, s summary) { s.Configuration.Seed = "1" }},
		{"application", changed + "--executions", func(_, s summary) { s.Configuration.ExecutionLimit = 1 }},
		{"application", changed + "--executions", func(earlier, _ summary) { earlier.Configuration.ExecutionLimit = 64 }},
		{"application", changed + "workload", func(_, s summary) {
			s.Configuration.WorkloadHash, s.Configuration.UnsynchronizedHash = "other", "other"
		}},
		{"application", "absent changed: build", func(_, s summary) { s.Configuration.HasCheckerProgram = true }},
		{"application", "absent changed: build", func(_, s summary) { s.Configuration.IsScript = false }},
		{"application", "absent changed: no recorded input", func(_, s summary) { s.Configuration.Target = "" }},
		{"filesystem", "absent changed: no recorded input", func(_, s summary) { s.Configuration.Target = "" }},
		{"filesystem", changed + "workload", func(_, s summary) { s.Configuration.WorkloadHash = "synced" }},
		{"application", changed + "mark saved", func(_, s summary) {
			s.Coverage = report.Coverage{{Kind: report.UnmarkedLabels, Items: []string{"saved"}}}
		}},
		{"filesystem", "undetermined it may", func(_, s summary) { s.Findings = report.Findings{{ID: "renamed", Layer: "filesystem"}} }},
		{"application", "undetermined the finding lower", func(_, s summary) { s.Findings = report.Findings{{ID: "lower", Layer: "filesystem"}} }},
	} {
		earlier, current := newReport("a", report.Complete), newReport("a", report.Complete)
		current.Configuration.Target = "rebuilt"
		test.edit(&earlier.Summary, &current.Summary)
		absence := ExplainAbsence(report.Finding{ID: "x", Layer: test.layer}, earlier.Summary, current)
		if !strings.HasPrefix(string(absence.Change)+" "+absence.Reason, test.expected) {
			t.Errorf("layer %s: absence = %+v, expected %q", test.layer, absence, test.expected)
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
		"checker program": func(a, b *report.Report) {
			a.Configuration.HasCheckerProgram, b.Configuration.HasCheckerProgram = true, true
		},
	} {
		earlier, current := newReport("a", report.Complete, "gone", "other"), newReport("a", report.Complete, "other")
		edit(&earlier, &current)
		if absence := ExplainAbsence(gone, earlier.Summary, current); (absence.Change == Undetermined) == (name == "") {
			t.Errorf("%q: absence = %+v", name, absence)
		}
	}
}

func TestGetVerdict(t *testing.T) {
	risks := NewRisks(Risk{Rule: "accepted is atomic"}, Risk{Rule: "expired is atomic", IsExpired: true})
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

func TestEntryWithAnIDPrintsItsReplacement(t *testing.T) {
	current := newReport("a", report.Complete, "0123456789ab")
	current.Findings[0].Assumptions = []string{"write /a is atomic"}
	for _, id := range []string{"0123456789AB", "0123456789ab-000000000000-111111111111"} {
		risks, err := readRiskText(t, id+" 2031-01-01 Scratch data.")
		notes := risks.ListNotes([]report.Report{current})
		if err != nil || !risks.HasUnacceptedFinding(current) || len(notes) != 1 ||
			!strings.HasSuffix(notes[0], "\nwrite /a is atomic 2031-01-01 Scratch data.") {
			t.Errorf("%s: the notes are %q and the error %v, expected a replacement and no acceptance", id, notes, err)
		}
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
	expected := NewRisks(
		Risk{Rule: `write /é before mark "a  #"`, Expiry: "2030-05-06", Reason: "écrit à nouveau, see #12"},
		Risk{Rule: "write is atomic", Expiry: "2030-05-05", Reason: "old", IsExpired: true},
	)
	for _, text := range []string{
		"write /é before mark \"a  #\" 2030-05-06 écrit à nouveau, see #12\nwrite is atomic 2030-05-05 old\n",
		"\uFEFF\r\n# comment\r  write\t/é before  mark \"a  #\"\t2030-05-06  écrit à nouveau, see #12 \r\nwrite is  atomic 2030-05-05 old",
	} {
		if actual, err := readRiskText(t, text); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("ReadRisks(%q) = %+v, %v", text, actual, err)
		}
	}
}

func TestReadRisksNamesTheLineAndTheCause(t *testing.T) {
	for line, expected := range map[string]string{
		"write is atomic 2030-05-06":        "RULE YYYY-MM-DD REASON",
		"write is atomic 05/06/2030 reason": `expiry "05/06/2030"`,
		"ba98 2030-05-06 reason":            `expected "before"`,
	} {
		_, err := readRiskText(t, "0123456789ab 2030-05-06 reason\n"+line)
		if err == nil || !strings.Contains(err.Error(), "risks.txt:2: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error = %v, expected line 2 and %q", line, err, expected)
		}
	}
}
