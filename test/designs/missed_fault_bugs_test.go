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
