package render

import (
	"bytes"
	"encoding/xml"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
)

var updatesGoldenFiles = flag.Bool("update", false, "rewrite the files in testdata")

func parseCount(t *testing.T, text string) (count report.Count) {
	if err := count.UnmarshalText([]byte(text)); err != nil {
		t.Fatal(err)
	}
	return count
}

func TestFormatCount(t *testing.T) {
	for text, expected := range map[string]string{
		"0": "0", "999": "999", "1000": "1,000", "999999999999999": "999,999,999,999,999",
		"1299000000000000": "1.29e15", "987" + strings.Repeat("0", 12000): "9.87e12002",
	} {
		if actual := FormatCount(parseCount(t, text)); actual != expected {
			t.Errorf("FormatCount(%.20s) = %s, expected %s", text, actual, expected)
		}
	}
}

func TestFormatShareNeverRoundsToNoneOrAll(t *testing.T) {
	zeros := strings.Repeat("0", 5000)
	for part, expected := range map[string]string{"0": "0%", "1": "<0.1%", "25" + zeros: "25.0%", strings.Repeat("9", 5002): ">99.9%", "100" + zeros: "100%"} {
		if actual := FormatShare(parseCount(t, part), parseCount(t, "100"+zeros)); actual != expected {
			t.Errorf("FormatShare(%.10s) = %s, expected %s", part, actual, expected)
		}
	}
}

func TestQuoteArgumentSurvivesAShell(t *testing.T) {
	for _, argument := range []string{"", "plain/a.witness", "l'été 2", "$HOME `x` \"y\" * ~ #", "a\nb"} {
		output, err := exec.Command("sh", "-c", "printf '[%s]' "+QuoteArgument(argument)).Output()
		if err != nil || string(output) != "["+argument+"]" {
			t.Errorf("argument %q became %q, %v", argument, output, err)
		}
	}
}

func readSampleBatch(t *testing.T) Batch {
	reports, err := report.ReadFile("testdata/batch.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	const rule = "write /scratch before mark"
	for _, jobReport := range reports {
		for index, found := range jobReport.Findings {
			if found.ID == "bbbbbbbbbbbb" {
				jobReport.Findings[index].Assumptions = []string{rule}
			}
		}
	}
	newEarlierJob := func(name string, finding report.Finding) report.Report {
		return report.Report{Name: name, Status: report.Complete, Summary: report.Summary{Findings: report.Findings{finding}}}
	}
	earlier := []report.Report{
		newEarlierJob("clean", report.Finding{ID: "cccccccccccc", Layer: "checkpoint", Title: "an earlier bug"}),
		newEarlierJob("tolerated", report.Finding{ID: "bbbbbbbbbbbb", Layer: "application", Assumptions: []string{rule}}),
	}
	return Batch{
		Reports: reports, Causes: triage.CompareBatches(earlier, reports),
		Risks: triage.NewRisks(triage.Risk{Rule: rule, Expiry: "2030-01-31", Reason: "scratch data"}),
		GetReplayCommand: func(jobReport report.Report, finding report.Finding) string {
			return FormatReplayCommand(jobReport.Name + "." + finding.ID + ".witness")
		},
	}
}

func compareGoldenFile(t *testing.T, path string, actual []byte) {
	t.Helper()
	if *updatesGoldenFiles {
		if err := os.WriteFile(path, actual, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if expected, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("output differs from %s (%v):\n%s", path, err, actual)
	}
}

func TestWriteText(t *testing.T) {
	for path, hasDetails := range map[string]bool{"testdata/batch.txt": false, "testdata/batch_details.txt": true} {
		var output bytes.Buffer
		batch := readSampleBatch(t)
		batch.HasDetails, batch.BaselineName = hasDetails, "earlier.jsonl"
		if err := WriteText(&output, batch, false); err != nil {
			t.Fatal(err)
		}
		if bytes.ContainsAny(output.Bytes(), "\x1b\r") {
			t.Error("a control character of a report reached the terminal")
		}
		compareGoldenFile(t, path, output.Bytes())
	}
}

func TestWriteJUnit(t *testing.T) {
	var output bytes.Buffer
	batch := readSampleBatch(t)
	if err := WriteJUnit(&output, batch); err != nil {
		t.Fatal(err)
	}
	var parsed struct {
		Suite junitSuite `xml:"testsuite"`
	}
	if err := xml.Unmarshal(output.Bytes(), &parsed); err != nil {
		t.Fatal(err)
	}
	suite := parsed.Suite
	if suite.Tests != 6 || suite.Failures != 1 || suite.Errors != 3 || suite.Skipped != 1 || suite.Cases[1].Name != batch.Reports[1].Name ||
		!strings.Contains(suite.Cases[1].Failure.Text, "power loss on storage4") {
		t.Errorf("JUnit report:\n%s", output.Bytes())
	}
}

func TestProgressPrintsOnePlainLinePerFinishedJob(t *testing.T) {
	var output bytes.Buffer
	progress := StartProgress(&output, 3)
	progress.Update(0, report.Report{Name: "a", Status: report.Running})
	progress.Finish(1)
	for range 2 {
		progress.Update(0, report.Report{Name: "a", Status: report.Cancelled})
	}
	progress.Close()
	if expected := "[2/3] a: cancelled\n"; output.String() != expected {
		t.Errorf("output = %q, expected %q", output.String(), expected)
	}
}

func TestBatchShowsSharedCoverageOnce(t *testing.T) {
	restart := &report.Restart{Scenario: "extend", Crash: &report.Crash{}}
	summary := report.Summary{
		Findings: report.Findings{{Crash: &report.Crash{Restart: restart}}},
		Coverage: report.Coverage{{Kind: report.NoCheck, Text: "no check"}, {Text: "restarts", Count: 2, Items: []string{"extend"}}},
	}
	var text strings.Builder
	if err := WriteText(&text, Batch{HasDetails: true, Reports: []report.Report{{Summary: summary}, {Summary: summary}}}, false); err != nil {
		t.Fatal(err)
	}
	for part, expectedCount := range map[string]int{
		"no check": 2, "restarts": 1, "in 2 jobs, restarts: 4 (extend)": 1, `"extend", with a process kill as the second crash`: 2,
	} {
		if count := strings.Count(text.String(), part); count != expectedCount {
			t.Errorf("%q occurs %d times, expected %d:\n%s", part, count, expectedCount, &text)
		}
	}
}

func TestCauseIsShownOnceByItsSimplestWitness(t *testing.T) {
	var batch Batch
	for index := range 33 {
		finding := report.Finding{ID: fmt.Sprint("id", index), CauseID: "site", Title: "second crash", Crash: &report.Crash{Restart: &report.Restart{}}}
		if index == 20 {
			finding.Title, finding.Crash.Restart = "one crash", nil
		}
		batch.Reports = append(batch.Reports, report.Report{Name: fmt.Sprint("job", index), Summary: report.Summary{Findings: report.Findings{finding}}})
	}
	batch.Causes = triage.GroupCauses(batch.Reports)
	var text strings.Builder
	if err := WriteText(&text, batch, false); err != nil {
		t.Fatal(err)
	}
	cause, _, _ := strings.Cut(text.String(), "\n\n")
	if !strings.HasPrefix(cause, "  id20 [] one crash") || strings.Contains(text.String(), "second crash") || strings.Count(cause, "job") != 35 {
		t.Errorf("expected the finding of job20 first, with all jobs, and no other finding:\n%s", &text)
	}
}

func TestJobPastItsRunBudgetSaysHowToContinue(t *testing.T) {
	jobReport := report.Report{JobID: "j1", Status: report.Complete, Summary: report.Summary{
		Unexplorable: []report.Unexplorable{{Reason: "restart has too many cases (run budget)"}},
		Coverage:     report.Coverage{{Kind: report.SearchLevel, Text: "covered", Level: new(-1)}},
	}}
	text := formatJob(Batch{GetContinueCommand: func(jobID string) string { return FormatContinueCommand(jobID) }}, jobReport)
	if !strings.Contains(text, "covered: only some process kills") || !strings.Contains(text, "crashcut continue j1") {
		t.Errorf("expected the covered crashes and the command:\n%s", text)
	}
}
