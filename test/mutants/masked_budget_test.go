package mutants

import "testing"

func TestSmallRunBudgetHidesNoMaskedFinding(t *testing.T) {
	t.Parallel()
	result := runCheck(t, exitFailed, "--skip-fix-tests", "--run-budget", "60", writeWorkload(t, readRestartCase(t, "masked_by_earlier_fail")))[0]
	if len(result.Findings) != 2 {
		t.Errorf("%d findings and the unexplorable states %+v, expected 2 findings", len(result.Findings), result.Unexplorable)
	}
}
