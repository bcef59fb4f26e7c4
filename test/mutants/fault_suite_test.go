package mutants

import (
	"flag"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

var faultSuiteName = flag.String("fault-suite", "", "run the workloads with faults of this suite, and all mutants of error paths")

const allFaults = "server-restart,io-error,rank-kill"

// evaluateFaults runs all units of the workload with the given index in suite.GetFaultSuite.
func evaluateFaults(t *testing.T, targetPath string, index int) report.Summary {
	blobs := execution.NewLocalBlobs(t.TempDir())
	spec := job.Spec{Target: testutil.RequireValue(blobs.AddFile(targetPath))(t), Options: job.Options{Suite: suite.Full, Faults: allFaults}}
	type suiteRange struct{ Version, Start, End, LeafLength int }
	type faultArguments struct{ Workloads suiteRange }
	runner := execution.Runner{Executor: analysis.ExecuteUnit, Blobs: blobs, ScratchRoot: t.TempDir()}
	summary, message, err := job.RunUnits(func(unit job.Unit) (job.Result, error) {
		if len(unit.Payload) == 0 {
			unit = job.Kind[faultArguments]("faults").NewUnit(faultArguments{suiteRange{suite.Version, index, index + 1, 1}})
		}
		return runner.Execute(t.Context(), spec, unit)
	})
	if err != nil || message != "" {
		t.Fatal(err, message)
	}
	return summary
}

func TestUnmodifiedBuildSurvivesEveryFault(t *testing.T) {
	if t.Parallel(); *faultSuiteName == "" {
		t.Skip("it needs -fault-suite")
	}
	targetPath := filepath.Join(t.TempDir(), "target")
	if err := (Mutant{}).BuildTarget(t.Context(), targetPath); err != nil {
		t.Fatal(err)
	}
	workloads := suite.GetFaultSuite(*faultSuiteName)
	for index := range workloads.GetWorkloadCount() {
		workload := workloads.GetWorkload(index)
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
}
