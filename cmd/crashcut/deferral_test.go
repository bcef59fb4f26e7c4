package main

import (
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func TestLargeScriptIsRecordedInSeveralUnitsAndCanBeContinued(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	continueLargeScript(t, w, 1)
	continueLargeScript(t, w, 2)
}

func continueLargeScript(t *testing.T, w *workspace, rankCount int) {
	t.Helper()
	// The creations of two ranks do not commute, so their job retains its further executions.
	w.writeFile("large.star", fmt.Sprint("ranks = ", rankCount)+strings.Replace(opaqueCheck, "def run(io, rank):\n   ", `    [io.exists("/f") for _ in range(10000)]
    print("prepared")

def run(io, rank):
    io.create("/shared")
    if rank == 0:`, 1))
	runJob := func(expectedStatus int, arguments ...string) (report.Report, string) {
		t.Helper()
		result := w.runCommand(expectedStatus, append(arguments, "--json")...)
		return w.parseReports(result.stdout, 1)[0], result.stderr
	}
	w.runCommand(0, "record", "large.star", "--executions", "2", "--output-directory", ".")
	expected, _ := runJob(1, "check", "large.trace", "--skip-fix-tests")
	first, messages := runJob(3, "submit", "large.star", "--executions", "2", "--skip-fix-tests", "--run-budget", "64")
	last, _ := runJob(1, "continue", first.JobID, "--witness-directory", "w")
	if fmt.Sprint(last.States) != fmt.Sprint(expected.States) || strings.Count(messages, "prepared") != 1 {
		t.Fatalf("the job prints %q and ends with %v, expected one line of the script and %v", messages, last.States, expected.States)
	}
	w.runCommand(1, "replay", "w/large."+last.Findings[0].ID+".witness")
}

func TestErrorOfALargeScriptNamesItsLine(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writeFile("large.star", "ranks = 2\ndef run(io, rank):\n    [io.exists('/f') for _ in range(5100)]\n    io.open('/f')\n")
	w.requireText(w.runCommand(2, "check", "large.star").stderr, "large.star:4")
}
