package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func TestEachProtocolHasItsVerdictsOnTwoRanks(t *testing.T) {
	testutil.SkipLongTest(t)
	programDirectory := testutil.BuildPrograms("-trimpath", "-buildvcs=false", "../../cmd/...")
	t.Cleanup(func() { os.RemoveAll(programDirectory) })
	options := nightOptions{seed: 3, scriptCount: 12, minimumRankCount: 2, maximumRankCount: 2}
	directory := t.TempDir()
	if err := writeNight(directory, options); err != nil {
		t.Fatal(err)
	}
	output, err := exec.CommandContext(t.Context(), filepath.Join(programDirectory, "crashcut"), "check", "--json", "--skip-fix-tests", directory).Output()
	reportPath := filepath.Join(t.TempDir(), "reports.jsonl")
	if writeErr := os.WriteFile(reportPath, output, 0o644); writeErr != nil {
		t.Fatal(writeErr)
	}
	reports := testutil.RequireValue(report.ReadFile(reportPath))(t)
	if len(reports) != options.scriptCount {
		t.Fatalf("check ends with %v and %d reports, expected %d", err, len(reports), options.scriptCount)
	}
	for _, jobReport := range reports {
		isPassed := jobReport.Verdict == report.VerdictPassed || jobReport.Verdict == report.VerdictBounded
		if strings.HasSuffix(jobReport.Name, ".fail") && jobReport.Verdict != report.VerdictFailed || strings.HasSuffix(jobReport.Name, ".pass") && !isPassed {
			t.Errorf("%s has the verdict %s", jobReport.Name, jobReport.Verdict)
		}
	}
}
