package main

import (
	"errors"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/release"
)

func TestQueuedVersion1ContinuationKeepsItsRunBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("builds an earlier release")
	}
	w := newWorkspace(t)
	err := release.BuildPrograms(t.Context(), "36b1068", w.getPath("release"))
	if errors.Is(err, release.ErrNoHistory) {
		t.Skip(err)
	}
	w.requireSuccess(err)
	w.writeFile("opaque.star", opaqueCheck)
	expectedStatuses, jobIDs := map[string]int{"70": 3, "4096": 1}, map[string]string{}
	t.Run("previous release", func(t *testing.T) {
		old := &workspace{T: t, directory: w.directory, programDirectory: w.getPath("release")}
		old.startCluster()
		first := old.parseReports(old.runCommand(3, "submit", "opaque.star", "--skip-fix-tests", "--run-budget", "64", "--json").stdout, 1)[0]
		old.runCommand(0, "nodes", "drain", "worker-1", "worker-2")
		for runBudget := range expectedStatuses {
			jobIDs[runBudget] = strings.TrimSpace(old.runCommand(0, "continue", "--detach", first.JobID, "--run-budget", runBudget).stdout)
		}
	})
	if t.Failed() {
		return
	}
	w.startCluster()
	w.runCommand(0, "nodes", "undrain", "worker-1", "worker-2")
	for runBudget, expectedStatus := range expectedStatuses {
		states := w.parseReports(w.runCommand(expectedStatus, "wait", jobIDs[runBudget], "--json").stdout, 1)[0].States
		if isComplete := expectedStatus == 1; states.Unexplorable.IsZero() != isComplete || (states.Failed.String() == "1") != isComplete {
			t.Errorf("--run-budget %s: the states are %v, expected exactly 1 failed and 0 unexplorable only with 4096", runBudget, states)
		}
	}
}
