// Package programs tests the examples of tracing unmodified programs, through the built commands.
package programs

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func TestMain(m *testing.M) {
	directory := testutil.BuildPrograms("../../cmd/...")
	defer os.RemoveAll(directory)
	if err := os.Setenv("PATH", directory+":"+os.Getenv("PATH")); err != nil {
		panic(err)
	}
	m.Run()
}

// runCommand returns the standard output of a command that must end with expectedStatus.
func runCommand(t *testing.T, expectedStatus int, name string, arguments ...string) []byte {
	t.Helper()
	var stderr strings.Builder
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	if _, hasExited := errors.AsType[*exec.ExitError](err); err != nil && !hasExited || command.ProcessState.ExitCode() != expectedStatus {
		t.Fatalf("%s %q: %v, expected the exit status %d\n%s%s", name, arguments, err, expectedStatus, output, &stderr)
	}
	return output
}

// checkInput explores a trace or workload, checks its findings against expected, and replays each witness.
func checkInput(t *testing.T, expected []string, arguments ...string) report.Report {
	t.Helper()
	directory := t.TempDir()
	arguments = append([]string{"check", "--json", "--witness-directory", directory}, arguments...)
	var result report.Report
	if err := json.Unmarshal(runCommand(t, min(len(expected), 1), "crashcut", arguments...), &result); err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, finding := range result.Findings {
		ordering := finding.Orderings[0]
		actual = append(actual, fmt.Sprint(ordering.Kind, " ", ordering.First.Call, " ", ordering.Second.Call))
		runCommand(t, 1, "crashcut", "replay", filepath.Join(directory, result.Name+"."+finding.ID+".witness"))
	}
	if actual = slices.Compact(slices.Sorted(slices.Values(actual))); !slices.Equal(actual, expected) {
		t.Fatalf("orderings %q, expected %q", actual, expected)
	}
	return result
}

func TestTracedPrograms(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, test := range []struct {
		program, example, variant string
		traceFlags, checkFlags    []string
		expected                  []string
	}{
		{program: "sed", example: "sed", variant: "in-place", expected: []string{"order write rename"}},
		{program: "sed", example: "sed", variant: "synced"},
		{program: "sqlite3", example: "sqlite", variant: "FULL", expected: []string{"durability unlink mark"}},
		{program: "sqlite3", example: "sqlite", variant: "EXTRA"},
		{program: "sqlite3", example: "sqlite", variant: "WAL", traceFlags: []string{"--exclude", "*-shm"}},
		{program: "git", example: "git", variant: "default", checkFlags: []string{"--state-budget", "120"},
			expected: []string{"durability rename mark", "order write link", "order write rename"}},
	} {
		t.Run(test.example+"-"+test.variant, func(t *testing.T) {
			t.Parallel()
			testutil.RequirePrograms(t, test.program)
			tracePath := filepath.Join(t.TempDir(), "example.trace")
			runCommand(t, 0, "./record.sh", append([]string{test.example, test.variant, tracePath}, test.traceFlags...)...)
			checkInput(t, test.expected, append(test.checkFlags, tracePath)...)
		})
	}
}

func TestStripefsUnderTheTracerAgreesWithTheSDK(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const workload = "stripefs/replace.star"
	tracePath, expected := filepath.Join(t.TempDir(), "traced.trace"), []string{"order write rename"}
	runCommand(t, 0, "stripefs/record.sh", workload, tracePath)
	traced, recorded := checkInput(t, expected, "--run-budget", "200000", tracePath), checkInput(t, expected, workload)
	if len(traced.Findings) != len(recorded.Findings) || traced.States.Failed.String() != recorded.States.Failed.String() {
		t.Fatalf("the tracer gives %+v, and the SDK %+v", traced.Summary, recorded.Summary)
	}
	// The number of a server depends on the file's ID, which a restart of the servers changes.
	describeDiskCalls := func(result report.Report) string {
		o := result.Findings[0].Orderings[0]
		return fmt.Sprint(strings.TrimRight(o.First.Server, "0123456789"), o.First.DiskCall, o.Second.Server, o.Second.DiskCall, o.Second.DiskPath)
	}
	if actual, expected := describeDiskCalls(traced), describeDiskCalls(recorded); actual != expected {
		t.Fatalf("the tracer names %s, and the SDK %s", actual, expected)
	}
}

func TestImportedEventsAreJudgedByTheChecker(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	eventsPath, checkerPath, tracePath := filepath.Join(directory, "events.jsonl"), filepath.Join(directory, "checker"), filepath.Join(directory, "events.trace")
	const events = `{"format": "crashcut-trace", "version": 1, "servers": [{"name": "s0", "model": "ext4-ordered", "sector_size": 512}]}
{"process": "s0", "op": "create", "path": "/a"}
{"process": "s0", "op": "send", "message": "reply"}
{"process": "client", "op": "receive", "message": "reply"}
{"process": "client", "op": "mark", "label": "saved"}
`
	const checker = "#!/bin/sh\n! grep -qx saved \"$2\" || test -e \"$1/s0/a\"\n"
	if err := errors.Join(os.WriteFile(eventsPath, []byte(events), 0o600), os.WriteFile(checkerPath, []byte(checker), 0o600)); err != nil {
		t.Fatal(err)
	}
	runCommand(t, 2, "crashcut", "import", eventsPath, "--checker", eventsPath, "--output", tracePath)
	runCommand(t, 0, "crashcut", "import", eventsPath, "--checker", checkerPath, "--output", tracePath)
	if states := checkInput(t, []string{"durability create mark"}, tracePath).States; states.Failed.String() != "1" || states.Passed.String() != "1" {
		t.Fatalf("states %+v, expected one failed and one passed", states)
	}
}

func TestFindingsOccurOnRealExt4(t *testing.T) {
	t.Parallel()
	testutil.RequirePrograms(t, "mkfs.ext4", "sqlite3", "git")
	if _, err := os.Stat("/dev/loop-control"); err != nil || exec.Command("unshare", "--mount", "true").Run() != nil {
		t.Skip("the test needs loop devices and the privilege to mount them")
	}
	const rolledBack, corruptObject = 2, 4 // Exit statuses of the checkers.
	runCommand(t, rolledBack, "./crash-on-ext4.sh", "sqlite", "FULL")
	runCommand(t, 0, "./crash-on-ext4.sh", "sqlite", "EXTRA")
	runCommand(t, corruptObject, "./crash-on-ext4.sh", "git", "default", "commit")
	runCommand(t, 0, "./crash-on-ext4.sh", "git", "fsync-all", "commit")
}
