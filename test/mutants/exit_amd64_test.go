package mutants

import (
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

// TestExitOfRecoveryIsAFinding requires the findings of the same build with a panic in place of the exit.
func TestExitOfRecoveryIsAFinding(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	listTitles := func(t *testing.T, statement string) (titles []string) {
		t.Helper()
		targetPath := buildChangedTarget(t, overlay.Edit{
			File: recoveryFile, Function: "walkEntry", Old: `return local.Unlink(getEntryPath(directory, name))`, New: statement + `; return nil`,
		})
		findings := runCheck(t, exitFailed, "--skip-fix-tests", "--target", targetPath, writeWorkload(t, sharedStepScript))[0].Findings
		slices.SortFunc(findings, func(a, b report.Finding) int { return strings.Compare(a.Title, b.Title) })
		for _, found := range findings {
			titles = append(titles, found.Title)
		}
		return titles
	}
	expected, actual := listTitles(t, `panic("the process exits with status 1")`), listTitles(t, `syscall.Exit(1)`)
	if !slices.Equal(actual, expected) {
		t.Errorf("the findings are %q, expected %q", actual, expected)
	}
}
