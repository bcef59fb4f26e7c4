package designs

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

// syncRangeBugs break a call that no script makes.
var syncRangeBugs = []mutants.Mutant{
	{
		Name: "chained-mirror.range-sync-not-mirrored", Description: "SyncRange makes only the primary durable",
		Edits:    slices.Concat(chainedMirroring.Edits, []overlay.Edit{{File: chainedMirrorFile, Function: "callAll", Old: "opSyncRange,"}}),
		Expected: mutants.FilesystemFinding, Title: "durable data lost.*",
	},
	{
		Name: "range-sync-omits-its-last-page", Description: "a storage server rounds the length of a range down to whole pages",
		Edits:    []overlay.Edit{{File: "stripefs/sync_range.go", Function: "syncChunkRange", Old: "in.Offset, in.Length)", New: "in.Offset, max(1, in.Length-4096))"}},
		Expected: mutants.FilesystemFinding, Title: "durable data lost.*",
	},
}

func TestBugsOfSynchronousWritesAreFoundInAnyJob(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, bug := range syncRangeBugs {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			result := runCheck(t, bug, "-j", "2", "--skip-fix-tests", "../../internal/input/suite/killed_ranks/hole-after-a-write.star")[0]
			requireExpectedFinding(t, bug, result.Findings)
		})
	}
}

func TestQuickSuiteFindsMissedFaultBugs(t *testing.T) {
	if !*runsQuickSuite {
		t.Skip("it needs -quick-suite")
	}
	for _, bug := range syncRangeBugs {
		t.Run(bug.Name, func(t *testing.T) {
			requireExpectedFinding(t, bug, runCheck(t, bug, "--suite", suite.Quick, "--fail-fast")[0].Findings)
		})
	}
}

// The check of the workload finds this bug, but a user's script may lack such a check.
func TestHoleOverTheWriteOfAKilledRankIsAFileSystemFinding(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	arguments := []string{"-j", "2", "--skip-fix-tests", "--faults", "rank-kill", "../../internal/input/suite/killed_ranks/hole-after-a-write.star"}
	if result := runCheck(t, mutants.Mutant{}, arguments...)[0]; len(result.Findings) > 0 || !result.IsFullyEvaluated() {
		t.Fatalf("the unchanged build is %s with the findings %+v, expected a pass", result.GetVerdict(), result.Findings)
	}
	bug := laterFaultBugs[slices.IndexFunc(laterFaultBugs, func(bug mutants.Mutant) bool { return bug.Name == "expired-write-not-discarded" })]
	requireExpectedFinding(t, bug, runCheck(t, bug, arguments...)[0].Findings)
}

func TestHoleAfterAShortReadIsAFileSystemFinding(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	source, err := os.ReadFile("../../internal/input/suite/killed_ranks/hole-after-a-write.star")
	if err != nil {
		t.Fatal(err)
	}
	bug := laterFaultBugs[slices.IndexFunc(laterFaultBugs, func(bug mutants.Mutant) bool { return bug.Name == "expired-write-not-discarded" })]
	for _, read := range []string{`len(io.read_file("/file"))`, `len(io.read(file, 0, 1))`} {
		scriptPath := filepath.Join(t.TempDir(), "hole.star")
		if err := os.WriteFile(scriptPath, []byte(strings.Replace(string(source), `io.size("/file")`, read, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		arguments := []string{"-j", "2", "--skip-fix-tests", "--faults", "rank-kill", scriptPath}
		if result := runCheck(t, mutants.Mutant{}, arguments...)[0]; len(result.Findings) > 0 || !result.IsFullyEvaluated() {
			t.Fatalf("with %s, the unchanged build is %s with the findings %+v, expected a pass", read, result.GetVerdict(), result.Findings)
		}
		requireExpectedFinding(t, bug, runCheck(t, bug, arguments...)[0].Findings)
	}
}

// An empty read at a positive offset shows the contract no size, so only the script's check finds this bug.
func TestHoleAfterAnEmptyReadFailsTheCheck(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	source := testutil.RequireValue(os.ReadFile("../../internal/input/suite/killed_ranks/hole-after-a-write.star"))(t)
	scriptPath := filepath.Join(t.TempDir(), "hole.star")
	if err := os.WriteFile(scriptPath, []byte(strings.Replace(string(source), `io.size("/file")`, `len(io.read(file, 1, 1))`, 1)), 0o600); err != nil {
		t.Fatal(err)
	}
	arguments := []string{"-j", "2", "--skip-fix-tests", "--faults", "rank-kill", scriptPath}
	if result := runCheck(t, mutants.Mutant{}, arguments...)[0]; len(result.Findings) > 0 || !result.IsFullyEvaluated() {
		t.Fatalf("the unchanged build is %s with the findings %+v, expected a pass", result.GetVerdict(), result.Findings)
	}
	bug := laterFaultBugs[slices.IndexFunc(laterFaultBugs, func(bug mutants.Mutant) bool { return bug.Name == "expired-write-not-discarded" })]
	bug.Expected, bug.Title = "application", "check failed if a rank is killed"
	requireExpectedFinding(t, bug, runCheck(t, bug, arguments...)[0].Findings)
}
