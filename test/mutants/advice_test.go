package mutants

import (
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// Each workload in testdata/advice starts with a part of the advice for its finding, for which no fix can be verified.
func TestUntestedAdviceNamesTheFaultyCode(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const directory = "testdata/advice"
	for _, result := range runCheck(t, exitFailed, directory) {
		firstLine, _, _ := strings.Cut(readFile(t, filepath.Join(directory, result.Name+".star")), "\n")
		expected := strings.TrimPrefix(firstLine, "# Advice: ")
		if len(result.Findings) != 1 || result.Findings[0].IsFixVerified || !strings.Contains(result.Findings[0].Fix, expected) {
			t.Errorf("%s: findings %+v, expected one with the untested advice %q", result.Name, result.Findings, expected)
		}
	}
}
