package mutants

import (
	"cmp"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

var faultSuiteName = flag.String("fault-suite", "", "run the workloads with faults of this suite, and all mutants of error paths")

// Without -fault-suite, only these workloads and mutants run.
var (
	defaultFaultWorkloads = []string{
		"faults-append-and-sync", "faults-racing-rename", "faults-partial-rewrite",
		"faults-scripts-ext4-ordered-append-and-sync", "faults-scripts-ext4-ordered-racing-rename",
	}
	defaultFaultMutants = []string{"fdatasync-error-ignored", "repeated-boot-verifier", "rename-not-cached", "read-error-is-hole"}
)

// evaluateFaults runs all units of the workload with the given index in suite.GetFaultSuite.
func evaluateFaults(t *testing.T, targetPath string, index int) report.Summary {
	blobs := execution.NewLocalBlobs(t.TempDir())
	spec := job.Spec{Target: testutil.RequireValue(blobs.AddFile(targetPath))(t), Options: job.Options{Suite: suite.Full, Faults: faults.AllKinds}}
	type suiteRange struct{ Version, Start, End, LeafLength int }
	type faultArguments struct{ Workloads suiteRange }
	runner := execution.Runner{Executor: analysis.ExecuteUnit, Blobs: blobs, ScratchRoot: t.TempDir()}
	summary, failure, err := job.RunUnits(func(unit job.Unit) (job.Result, error) {
		if len(unit.Payload) == 0 {
			unit = job.Kind[faultArguments]("faults").NewUnit(faultArguments{suiteRange{suite.Version, index, index + 1, 1}})
		}
		return runner.Execute(t.Context(), spec, unit)
	})
	if err != nil || failure.Message != "" {
		t.Fatal(err, failure.Message)
	}
	return summary
}

func TestUnmodifiedBuildSurvivesEveryFault(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	targetPath, workloads := filepath.Join(binaryDirectory, "stripefs"), suite.GetFaultSuite(cmp.Or(*faultSuiteName, suite.Full))
	selectedCount := 0
	for index := range workloads.GetWorkloadCount() {
		if *faultSuiteName == "" && selectedCount == len(defaultFaultWorkloads) {
			return
		}
		workload := workloads.GetWorkload(index)
		if *faultSuiteName == "" && !slices.Contains(defaultFaultWorkloads, workload.Name) {
			continue
		}
		selectedCount++
		t.Run(workload.Name, func(t *testing.T) {
			t.Parallel()
			summary := evaluateFaults(t, targetPath, index)
			t.Logf("%.2f core-seconds; %v", summary.Statistics.CPUSeconds, summary.Coverage)
			for _, found := range summary.Findings {
				t.Errorf("%s\n%s\n%s", found.Title, found.Fault, found.Message)
			}
			if len(summary.Unexplorable) > 0 || summary.Coverage.HasKind(report.ScheduleBound) {
				t.Errorf("the limits are %+v %s, expected none and no bound", summary.Unexplorable, summary.DeferredError)
			}
			if t.Failed() {
				t.Log(workload.Script)
			}
		})
	}
	if selectedCount < len(defaultFaultWorkloads) {
		t.Errorf("the suite has %d of the workloads %q", selectedCount, defaultFaultWorkloads)
	}
}

func TestSuiteNamesTheFaultOfEachErrorPath(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it compiles a target")
	}
	variants, indexes, workloads := map[string][]overlay.Edit{}, map[string]int{}, suite.GetFaultSuite(suite.Quick)
	for index := range workloads.GetWorkloadCount() {
		indexes[workloads.GetWorkload(index).Name] = index
	}
	for _, mutant := range FaultMutants {
		variants[mutant.Name] = mutant.Edits
	}
	combination := testutil.RequireValue(overlay.Combine(t.Context(), targetPackage, variants))(t)
	for _, mutant := range FaultMutants {
		if *faultSuiteName == "" && !slices.Contains(defaultFaultMutants, mutant.Name) {
			continue
		}
		t.Run(mutant.Name, func(t *testing.T) {
			t.Parallel()
			targetPath := filepath.Join(t.TempDir(), "target")
			writeTarget := func(file *os.File) error { _, err := file.Write(combination.GetExecutable(mutant.Name)); return err }
			if err := durable.WriteExecutable(targetPath, writeTarget); err != nil {
				t.Fatal(err)
			}
			summary := evaluateFaults(t, targetPath, indexes[mutant.Workload])
			var titles []string
			for _, found := range summary.Findings {
				if titles = append(titles, found.Title); found.Fault == "" {
					t.Errorf("the finding %q names no fault", found.Title)
				}
			}
			if !slices.ContainsFunc(titles, func(title string) bool { return mutant.HasExpectedCause(title, "") }) {
				t.Errorf("the findings are %q, expected one that matches %q", titles, mutant.Title)
			}
			if len(summary.Unexplorable) > 0 || summary.States.Validate() != nil {
				t.Errorf("the states are %+v with the limits %+v, expected a verdict for each", summary.States, summary.Unexplorable)
			}
		})
	}
}
