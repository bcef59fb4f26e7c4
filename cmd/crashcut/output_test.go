package main

import (
	"os"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// runWithOutputFile runs crashcut with its standard output appended to the file at path.
func (w *workspace) runWithOutputFile(expectedStatus int, path string, arguments ...string) {
	w.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	w.requireSuccess(err)
	defer file.Close()
	command := w.newCommand(arguments...)
	command.Stdout = file
	if err := command.Run(); command.ProcessState.ExitCode() != expectedStatus {
		w.Errorf("crashcut %q: %v, expected exit status %d", arguments, err, expectedStatus)
	}
}

func TestJUnitIsAppendedToStandardOutput(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("night.log", "earlier steps\n")
	w.runWithOutputFile(0, w.getPath("night.log"), "check", "in/fixed.star", "--junit", "/dev/stdout")
	w.requireText(w.readFile("night.log"), "earlier steps", "PASSED", "<testsuite")
}

func TestChangesListAFindingThatAnotherJobStillHas(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writeHelperScript("ice.star")
	w.writeHelperScript("ocean.star")
	baseline := w.runCommand(1, "check", "ice.star", "ocean.star", "--json", "--skip-fix-tests").stdout
	w.writeFile("baseline.json", baseline)
	w.writeHelperScript("ocean.star", "False", "True")
	result := w.runCommand(1, "check", "ice.star", "ocean.star", "--json", "--skip-fix-tests", "--baseline", "baseline.json")
	if mark := w.parseReports(baseline, 2)[1].Findings[0].ID + `":"known"`; strings.Count(result.stdout, mark) != 2 {
		t.Errorf("expected %s in both jobs:\n%s", mark, result.stdout)
	}
}

func TestDetachReportsAWriteError(t *testing.T) {
	w := newWorkspace(t)
	w.startCluster()
	w.runWithOutputFile(2, "/dev/full", "submit", "in/fixed.star", "--detach")
}
