package mutants

import (
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

// applyEdits returns source with edits, which are sorted by position.
func applyEdits(source string, edits []report.SourceEdit) string {
	lines := strings.Split(source, "\n")
	for _, edit := range slices.Backward(edits) {
		line := []rune(lines[edit.Line-1])
		lines[edit.Line-1] = string(line[:edit.Column-1]) + edit.Text + string(line[edit.Column-1:])
	}
	return strings.Join(lines, "\n")
}

// requireWorkingFixes applies the verified fixes of all findings at once, requires that every state passes, and returns the edits.
func requireWorkingFixes(t *testing.T, source string, findings []report.Finding) (edits []report.SourceEdit) {
	for _, finding := range findings {
		if t.Log(finding.Fix); !finding.IsFixVerified || finding.IsFixPending {
			t.Fatalf("the fix of %q is not verified", finding.Title)
		}
		for _, edit := range finding.FixEdits {
			if !slices.Contains(edits, edit) {
				edits = append(edits, edit)
			}
		}
	}
	slices.SortStableFunc(edits, report.SourceEdit.ComparePositions)
	runCheck(t, exitPassed, writeWorkload(t, applyEdits(source, edits)))
	return edits
}

// Each workload in testdata/repair starts with the smallest number of statements that repair it.
func TestVerifiedFixesAreSmallest(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const directory = "testdata/repair"
	for _, result := range runCheck(t, exitFailed, directory) {
		t.Run(result.Name, func(t *testing.T) {
			source := readFile(t, filepath.Join(directory, result.Name+".star"))
			edits := requireWorkingFixes(t, source, result.Findings)
			if !strings.HasPrefix(source, "# Insertions: "+strconv.Itoa(len(edits))+".") {
				t.Errorf("%d insertions, expected the number in %.20q", len(edits), source)
			}
		})
	}
}

// expectedPatterns has the advice for each reported bug that no sync repairs.
var expectedPatterns = map[string]string{
	"auto-fox-231":   "Write the commit marker last",
	"lightning-1150": "Delete the old copy last",
	"minio-10734":    "Write the commit marker last",
	"mpas-1424":      "temporary file and rename",
	"zarr-3411":      "temporary file and rename",
}

func requirePattern(t *testing.T, findings []report.Finding, pattern string) {
	if len(findings) != 1 || findings[0].IsFixVerified || !strings.Contains(findings[0].Fix, pattern) {
		t.Errorf("findings %+v, expected one with the untested advice %q", findings, pattern)
	}
}

func TestSuggestedFixRepairsEveryExample(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	directories, err := filepath.Glob(knownBugDirectory + "/*-[0-9]*")
	if err != nil || len(directories) == 0 {
		t.Fatalf("%s has no reported bug: %v", knownBugDirectory, err)
	}
	for _, directory := range append(directories, exampleDirectory) {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			t.Parallel()
			for _, result := range runCheck(t, exitFailed, directory) {
				if pattern := expectedPatterns[filepath.Base(directory)]; pattern != "" && result.Name == "reported" {
					requirePattern(t, result.Findings, pattern)
				} else if len(result.Findings) > 0 {
					requireWorkingFixes(t, readFile(t, filepath.Join(directory, result.Name+".star")), result.Findings)
				}
			}
		})
	}
}

func TestSuggestedSyncsRepairTheNightPatterns(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	if testing.Short() {
		t.Skip("checks each broken form of each pattern")
	}
	patterns, err := night.ListPatterns()
	if err != nil {
		t.Fatal(err)
	}
	for _, pattern := range patterns {
		for _, bug := range pattern.Bugs {
			// The other forms need a new design, or a barrier.
			if !strings.Contains(bug.Name, "sync") {
				continue
			}
			t.Run(pattern.Name+"/"+bug.Name, func(t *testing.T) {
				t.Parallel()
				source := pattern.Render(night.Parameters{Bug: bug.Name, Ranks: 2, Steps: 2, Writes: 1, TransferSize: 6000, StripeCount: 10, StripeSize: 4096})
				findings := runCheck(t, exitFailed, writeWorkload(t, source))[0].Findings
				requireWorkingFixes(t, source, findings)
			})
		}
	}
}

func TestOneMissingFsyncOn64RanksIsOneFinding(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const rankCount = 64
	for path, expectedFileCount := range map[string]int{
		exampleDirectory + "/restart_unsynced.star":       rankCount,
		workloadDirectory + "/special/shared_record.star": 1,
	} {
		source := regexp.MustCompile(`(?m)^ranks = \d+`).ReplaceAllString(readFile(t, path), "ranks = "+strconv.Itoa(rankCount))
		var ids []string
		for _, seed := range []string{"1", "2"} {
			finding := requireOneFinding(t, "--seed", seed, writeWorkload(t, source))
			if finding.Orderings[0].First.Call != "write" || len(finding.Files) != expectedFileCount || len(finding.CrashedServers) != 1 {
				t.Errorf("%s: finding %+v, expected a lost write, %d files and one crashed server", path, finding, expectedFileCount)
			}
			requireWorkingFixes(t, source, []report.Finding{finding})
			ids = append(ids, finding.ID)
		}
		if len(slices.Compact(ids)) != 1 {
			t.Errorf("%s: IDs %q, expected the same for every seed", path, ids)
		}
	}
}

func TestIndependentCausesAreSeparateFindings(t *testing.T) {
	t.Parallel()
	const path = workloadDirectory + "/special/three_causes.star"
	findings := runCheck(t, exitFailed, path)[0].Findings
	var causes []string
	for _, finding := range findings {
		causes = append(causes, finding.Orderings[0].Second.Function+": "+formatOrdering(finding.Orderings[0]))
	}
	expected := []string{"save_log: durability write/write mark", "save_state: order write/write rename/rename", "save_summary: durability rename/rename mark"}
	if slices.Sort(causes); !slices.Equal(causes, expected) {
		t.Fatalf("causes %q, expected %q", causes, expected)
	}
	requireWorkingFixes(t, readFile(t, path), findings)
}
