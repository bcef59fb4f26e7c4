package designs

import (
	"errors"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

// missedFaultBugs pass the quick suite. journal/blind-fault-bugs.md has the scenario of each, and the reason.
var missedFaultBugs = []mutants.Mutant{
	{
		Name: "chained-mirror.range-sync-not-mirrored", Description: "SyncRange makes only the primary durable",
		Edits:    slices.Concat(chainedMirroring.Edits, []overlay.Edit{{File: chainedMirrorFile, Function: "callAll", Old: "opSyncRange,"}}),
		Expected: mutants.FilesystemFinding, Title: "durable data lost.*",
	},
}

func TestQuickSuiteFindsMissedFaultBugs(t *testing.T) {
	if !*runsQuickSuite {
		t.Skip("it needs -quick-suite")
	}
	for _, bug := range missedFaultBugs {
		t.Run(bug.Name, func(t *testing.T) {
			var violation error
			result := runCheck(t, bug, "--suite", suite.Quick, "--fail-fast")[0]
			if verdict := result.GetVerdict(); verdict == report.VerdictPassed || verdict == report.VerdictBounded {
				violation = errors.New("the quick suite passes, expected a finding")
			} else {
				requireExpectedFinding(t, bug, result.Findings)
			}
			testutil.ExpectKnownBug(t, bug.Description, violation)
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
	findings := runCheck(t, bug, arguments...)[0].Findings
	var violation error
	if !slices.ContainsFunc(findings, func(found report.Finding) bool { return found.Layer == string(mutants.FilesystemFinding) }) {
		requireExpectedFinding(t, bug, findings)
		violation = errors.New("only the application has a finding, expected one of the file system")
	}
	testutil.ExpectKnownBug(t, "the contract permits the bytes of a killed rank's write in a later hole", violation)
}
