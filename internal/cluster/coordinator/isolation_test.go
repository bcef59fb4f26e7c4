package coordinator_test

import (
	"flag"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// isolateTest repeats t in a process that runs no other test, and reports whether this is that process.
func isolateTest(t *testing.T) bool {
	const childVariable = "CRASHCUT_TEST_IS_ISOLATED"
	if os.Getenv(childVariable) != "" {
		return true
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	flag.Visit(func(given *flag.Flag) {
		if !strings.HasPrefix(given.Name, "test.") || given.Name == "test.short" {
			child.Args = append(child.Args, "-"+given.Name+"="+given.Value.String())
		}
	})
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	if t.Logf("%s", output); err != nil {
		t.Fatal(err)
	}
	return false
}
