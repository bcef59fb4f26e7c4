package mutants

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

// evaluateSuiteRange runs the unit of the quick suite that starts at the workload with the index start.
func evaluateSuiteRange(t *testing.T, targetPath string, start, length int) report.Summary {
	blobs := execution.NewLocalBlobs(t.TempDir())
	spec := job.Spec{Target: testutil.RequireValue(blobs.AddFile(targetPath))(t), Options: job.Options{Suite: suite.Quick}}
	type suiteRange struct{ Version, Start, End, LeafLength int }
	unit := job.Kind[suiteRange]("suite").NewUnit(suiteRange{suite.Version, start, start + length, length})
	runner := execution.Runner{Executor: analysis.ExecuteUnit, Blobs: blobs, ScratchRoot: t.TempDir()}
	return testutil.RequireValue(runner.Execute(t.Context(), spec, unit))(t).Summary
}

func TestSuiteHidesNeitherACauseNorARefusedModel(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it compiles a target")
	}
	build := Mutant{Edits: []overlay.Edit{{File: "stripefs/guarantees.go", Old: `case "btrfs":`, New: `case "refused":`}}}
	for _, name := range []string{"overwrite-stays-clean", "growing-truncate-not-dirty"} {
		build.Edits = append(build.Edits, testutil.RequireValue(FindMutant(name))(t).Edits...)
	}
	targetPath := filepath.Join(t.TempDir(), "target")
	if err := build.BuildTarget(t.Context(), targetPath); err != nil {
		t.Fatal(err)
	}

	// In this range, the ID of one bug first appears as a consequence of the other on a model that exposes stale data.
	const start = 18707
	families := testutil.RequireValue(suite.GetSuite(suite.Quick))(t)
	for _, family := range families {
		if family.Start <= start && start < family.Start+family.Count {
			if findings := evaluateSuiteRange(t, targetPath, start, family.RangeLength).Findings; len(findings) != 2 {
				t.Errorf("%d findings, expected one for each of the 2 bugs", len(findings))
			}
		}
	}

	refusedIndex := 0
	for families.GetWorkload(refusedIndex).StorageModel != "btrfs" {
		refusedIndex++
	}
	limits := evaluateSuiteRange(t, targetPath, refusedIndex, 1).Unexplorable
	if !slices.ContainsFunc(limits, func(limit report.Unexplorable) bool { return strings.Contains(limit.Reason, "refuse a disk model") }) {
		t.Errorf("the unexplorable states are %+v, expected some for the refused model", limits)
	}
}

func TestSuiteCountsWorkloadsThatRepeatACause(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it compiles a target")
	}
	summary := evaluateSuiteRange(t, buildMutant(t, "overwrite-stays-clean"), 18707, 8)
	if len(summary.Findings) == 0 {
		t.Fatal("the range has no finding")
	}
	if len(summary.Unexplorable) > 0 || summary.States.Validate() != nil {
		t.Errorf("the states are %+v with the limits %+v, expected a verdict for each", summary.States, summary.Unexplorable)
	}
}

func TestSuiteStartsEachLayoutOnEachServer(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it compiles a target")
	}
	families, targetPath := testutil.RequireValue(suite.GetSuite(suite.Quick))(t), buildMutant(t, "wrapped-stripes-deleted")
	for index := families[len(families)-1].Start; index < families.GetWorkloadCount(); index++ {
		if strings.Contains(families.GetWorkload(index).Script, "stripe_count = 4") && len(evaluateSuiteRange(t, targetPath, index, 1).Findings) > 0 {
			return
		}
	}
	t.Error("no workload with 4 stripes has a finding")
}
