package main

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestBugsThatNeedARaceVariantAreFound(t *testing.T) {
	testutil.SkipLongTest(t)
	for _, name := range []string{"unsynced_name", "canceling_races", "retry_limit", "repeated_read"} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			source := readFurtherExecutionsCase(t, name)
			w.writeFile("input.star", source)
			w.runCommand(1, "check", "input.star", "--skip-fix-tests")
			w.writeFile("correct.star", strings.Replace(source, "HAS_BUG = True", "HAS_BUG = False", 1))
			w.runCommand(0, "check", "correct.star")
		})
	}
}
