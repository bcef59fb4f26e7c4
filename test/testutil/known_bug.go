package testutil

import "testing"

// ExpectKnownBug marks an assertion as expected to fail. violation is the result of asserting the right behavior, and
// description is the bug's line in docs/known-issues.md. The test is skipped while violation is not nil, and
// fails once it is, so that the fix removes the mark. Report errors of the set-up with t.Fatal, not through violation.
func ExpectKnownBug(t *testing.T, description string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("the known bug %q no longer shows: remove ExpectKnownBug and its line in docs/known-issues.md", description)
	}
	t.Skipf("known bug %q: %v", description, violation)
}
