package analysis

import (
	"testing"

	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

func TestEnvironmentOfAnExecutionReportsHiddenPaths(t *testing.T) {
	inner, err := execution.Runner{ScratchRoot: t.TempDir(), Sandbox: &sandbox.Limits{}}.NewEnvironment()
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	wrapped := executionEnvironment{Environment: inner}
	if !wrapped.HidesPath(t.TempDir()) || wrapped.HidesPath(inner.GetScratchDirectory()) {
		t.Error("expected another directory to be hidden, and the scratch directory to be visible")
	}
}
