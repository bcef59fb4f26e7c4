package designs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/test/testutil"
)

// TestFaultWorkloadsFindOpenMisses runs each bug that the whole quick suite misses on the fault workload that is closest to it.
func TestFaultWorkloadsFindOpenMisses(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it compiles targets")
	}
	closestWorkloads := map[string]string{
		"lost-write-tail-dropped": "faults-partial-rewrite",
		"rmdir-retry-skips-sync":  "faults-build-and-remove-tree",
	}
	workloads := suite.GetFaultSuite(suite.Quick)
	for index := range workloads.GetWorkloadCount() {
		workload := workloads.GetWorkload(index)
		for _, bug := range ListFaultBuilds() {
			if closestWorkloads[bug.Name] != workload.Name {
				continue
			}
			t.Run(bug.Name, func(t *testing.T) {
				t.Parallel()
				scriptPath := filepath.Join(t.TempDir(), workload.Name+".star")
				if err := os.WriteFile(scriptPath, []byte(workload.Script), 0o600); err != nil {
					t.Fatal(err)
				}
				var violation error
				if result := runCheck(t, bug, "-j", "1", "--faults", recorder.AllKinds, "--fail-fast", scriptPath)[0]; len(result.Findings) == 0 {
					violation = fmt.Errorf("the job of %s is %s without a finding", workload.Name, result.Status)
				}
				testutil.ExpectKnownBug(t, "the quick suite passes "+bug.Name, violation)
			})
		}
	}
}
