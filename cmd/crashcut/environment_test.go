package main

import (
	"bufio"
	"io"
	"os"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestUmaskChangesNoVerdict(t *testing.T) {
	w := newWorkspace(t)
	w.importChecker("job", `[ "$(umask)" = 0022 ]`)
	w.runShell("umask 027; '" + w.newCommand().Path + "' check job.trace")
}

func TestCheckReadsTheBaselineBatch(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	w.writeHelperScript("a.star")
	w.runCommand(1, "submit", "a.star", "--skip-fix-tests", "--batch", "night")
	w.requireText(w.runCommand(1, "check", "a.star", "--skip-fix-tests", "--baseline-batch", "night").stdout, "[application, known]")
	w.requireText(w.runCommand(2, "check", "a.star", "--baseline-batch", "missing").stderr, "--baseline-batch")
}

// startClusterWithoutWorkers is startCluster for jobs that must stay queued.
func (w *workspace) startClusterWithoutWorkers() {
	w.startCommand("cluster", "up", "--coordinators", "1", "--workers", "0", "--data-directory", "cluster")
	w.environment = []string{"CRASHCUT_CONFIG=" + w.getPath("cluster/client.json")}
}

func TestSuiteFromAnotherDirectoryReplacesItsJob(t *testing.T) {
	w := newWorkspace(t)
	w.startClusterWithoutWorkers()
	for _, runBudget := range []string{"1000", "2000"} {
		w.directory = t.TempDir()
		w.runCommand(0, "submit", "--suite", "quick", "--batch", "night", "--detach", "--run-budget", runBudget)
	}
	w.parseReports(w.runCommand(3, "report", "--batch", "night", "--json").stdout, 1)
}

func TestInterruptedWaitPrintsItsDeveloper(t *testing.T) {
	w := newWorkspace(t)
	w.startClusterWithoutWorkers()
	w.writeHelperScript("a.star")
	w.runCommand(0, "submit", "a.star", "--batch", "night", "--detach")
	command := w.newCommand("wait", "--batch", "night", "--developer", "*")
	stderr := bufio.NewReader(testutil.RequireValue(command.StderrPipe())(t))
	w.requireSuccess(command.Start())
	testutil.RequireValue(stderr.ReadString('\n'))(t) // The command follows the job once it reports on it.
	w.requireSuccess(command.Process.Signal(os.Interrupt))
	output := testutil.RequireValue(io.ReadAll(stderr))(t)
	if err := command.Wait(); !strings.Contains(string(output), "crashcut wait --batch night --developer '*'") {
		t.Errorf("wait ends with %v and %q, expected a command with its --developer", err, output)
	}
}
