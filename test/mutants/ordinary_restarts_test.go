package mutants

import (
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// Each script is correct, unless its global bug is set.
func TestOrdinaryRestartsHaveAVerdict(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, path := range testutil.RequireValue(filepath.Glob("testdata/restarts/ordinary/*.star"))(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			source := readFile(t, path) + readRestartCase(t, "ordinary_prelude")
			runCheck(t, exitPassed, "--require-complete", writeWorkload(t, source+"bug = False\n"))
			result := runCheck(t, exitFailed, "--skip-fix-tests", writeWorkload(t, source+"bug = True\n"))[0]
			if len(result.Findings) != 1 || len(result.Unexplorable) > 0 {
				t.Errorf("the bug has %d findings and the limits %+v, expected 1 and none", len(result.Findings), result.Unexplorable)
			}
		})
	}
}
