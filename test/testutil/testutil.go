// Package testutil has the fixtures that the tests of several packages share.
package testutil

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

// RequireValue returns a function that returns value, or ends its test if err is not nil.
func RequireValue[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// WaitUntil polls isSatisfied, and ends the test if it is still false after a minute.
func WaitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isSatisfied(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timeout waiting until " + description)
		}
	}
}

// BuildPrograms compiles the main packages that patterns name into a new directory, which the caller
// removes. It is for TestMain, and panics on an error.
func BuildPrograms(patterns ...string) (directory string) {
	directory, err := os.MkdirTemp("", "crashcut-test-")
	if err != nil {
		panic(err)
	}
	// Debug information slows the link, and each job hashes and copies its target.
	command := exec.Command("go", append([]string{"build", "-ldflags=-s -w", "-o", directory}, patterns...)...)
	if output, err := command.CombinedOutput(); err != nil {
		_ = os.RemoveAll(directory) // The build error is the one to report.
		panic(fmt.Sprintf("go build %v: %v\n%s", patterns, err, output))
	}
	return directory
}

// RequirePrograms skips the test unless each of names is on PATH.
func RequirePrograms(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			t.Skipf("the test needs the program %s", name)
		}
	}
}
