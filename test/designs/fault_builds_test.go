package designs

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

var runsQuickSuite = flag.Bool("quick-suite", false, "run the quick suite on each of ListFaultBuilds, in about two hours of CPU time each")

func TestFaultEditsApply(t *testing.T) {
	t.Parallel()
	moduleRoot := testutil.RequireValue(overlay.FindModuleRoot(t.Context()))(t)
	for _, build := range append(ListFaultBuilds(), syncRangeBugs...) {
		if _, err := overlay.ApplyEdits(moduleRoot, build.Edits); err != nil {
			t.Errorf("%s: %v", build.Name, err)
		}
	}
}

func TestQuickSuiteJudgesFaultBuilds(t *testing.T) {
	if !*runsQuickSuite {
		t.Skip("it needs -quick-suite")
	}
	for _, build := range ListFaultBuilds() {
		t.Run(build.Name, func(t *testing.T) {
			result := runCheck(t, build, "--suite", suite.Quick, "--fail-fast")[0]
			if build.Expected != mutants.Passed {
				requireExpectedFinding(t, build, result.Findings)
			} else if result.GetVerdict() != report.VerdictPassed {
				t.Errorf("the job is %s with the findings %+v and the unexplorable states %+v, expected a pass",
					result.Status, result.Findings, result.Unexplorable)
			}
		})
	}
}

func TestFaultWorkloadsFindFormerMisses(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it compiles targets")
	}
	scripts, workloads := map[string]string{}, suite.GetFaultSuite(suite.Quick)
	for index := range workloads.GetWorkloadCount() {
		workload := workloads.GetWorkload(index)
		scripts[workload.Name] = workload.Script
	}
	for _, bug := range ListFaultBuilds() {
		if bug.Workload == "" {
			continue
		}
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			scriptPath := filepath.Join(t.TempDir(), bug.Workload+".star")
			if err := os.WriteFile(scriptPath, []byte(scripts[bug.Workload]), 0o600); err != nil {
				t.Fatal(err)
			}
			result := runCheck(t, bug, "-j", "1", "--faults", faults.AllKinds, "--fail-fast", scriptPath)[0]
			requireExpectedFinding(t, bug, result.Findings)
		})
	}
}

func requireExpectedFinding(t *testing.T, bug mutants.Mutant, findings []report.Finding) {
	var causes []string
	for _, finding := range findings {
		if finding.Layer == string(bug.Expected) && bug.HasExpectedCause(finding.Title, "") {
			return
		}
		causes = append(causes, finding.Layer+": "+finding.Title)
	}
	t.Errorf("the findings are %q, expected one of the layer %s that matches %q", causes, bug.Expected, bug.Title)
}
