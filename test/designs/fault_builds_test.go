package designs

import (
	"flag"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

var runsQuickSuite = flag.Bool("quick-suite", false, "run the quick suite on each of ListFaultBuilds, in about 25 core-minutes each")

func TestFaultEditsApply(t *testing.T) {
	t.Parallel()
	moduleRoot := testutil.RequireValue(overlay.FindModuleRoot(t.Context()))(t)
	for _, build := range ListFaultBuilds() {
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
			result := runCheck(t, build, "--suite", "quick", "--fail-fast")[0]
			if build.Expected == mutants.Passed {
				if result.Status != report.Complete || len(result.Findings)+len(result.Unexplorable) > 0 {
					t.Errorf("the job is %s with the findings %+v and the unexplorable states %+v, expected a pass",
						result.Status, result.Findings, result.Unexplorable)
				}
				return
			}
			isExpected := func(finding report.Finding) bool {
				return finding.Layer == string(build.Expected) && build.HasExpectedCause(finding.Title, "")
			}
			if !slices.ContainsFunc(result.Findings, isExpected) {
				t.Errorf("the findings are %+v, expected one of the layer %s that matches %q", result.Findings, build.Expected, build.Title)
			}
		})
	}
}
