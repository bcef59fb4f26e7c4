package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

// binaryDirectory holds crashcut, stripefs, and otherTargetName, which is stripefs with another hash.
var binaryDirectory string

const otherTargetName = "stripefs-other"

func TestMain(m *testing.M) {
	binaryDirectory = testutil.BuildPrograms("../...")
	defer os.RemoveAll(binaryDirectory)
	target, err := os.ReadFile(filepath.Join(binaryDirectory, "stripefs"))
	if err == nil {
		err = os.WriteFile(filepath.Join(binaryDirectory, otherTargetName), append(target, 0), 0o755)
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

// workspace is a working directory with a copy of testdata in its subdirectory "in".
type workspace struct {
	*testing.T
	directory string
	// programDirectory, if not empty, replaces binaryDirectory.
	programDirectory string
	environment      []string
}

type output struct{ stdout, stderr string }

func newWorkspace(t *testing.T) *workspace {
	t.Parallel()
	w := &workspace{T: t, directory: t.TempDir(), environment: []string{"CRASHCUT_CONFIG="}}
	w.requireSuccess(os.CopyFS(w.getPath("in"), os.DirFS("testdata")))
	return w
}

func (w *workspace) requireSuccess(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *workspace) getPath(name string) string { return filepath.Join(w.directory, name) }

func (w *workspace) writeFile(name, content string) {
	w.Helper()
	w.requireSuccess(os.WriteFile(w.getPath(name), []byte(content), 0o600))
}

func (w *workspace) readFile(name string) string {
	w.Helper()
	content, err := os.ReadFile(w.getPath(name))
	w.requireSuccess(err)
	return string(content)
}

// writePattern writes one form of a pattern of the night generator.
func (w *workspace) writePattern(fileName, patternName string, parameters night.Parameters) {
	patterns, err := night.ListPatterns()
	w.requireSuccess(err)
	for _, pattern := range patterns {
		if pattern.Name == patternName {
			w.writeFile(fileName, pattern.Render(parameters))
		}
	}
}

// writeLongWorkload writes long.star, and returns the flags with which its job outlasts any test.
func (w *workspace) writeLongWorkload() []string {
	w.writePattern("long.star", "append_log", night.Parameters{Ranks: 4, Steps: 4, Writes: 1, TransferSize: 40000, StripeCount: 10, StripeSize: 4096})
	return []string{"--engine", "explicit", "--state-budget", "20000000"}
}

func (w *workspace) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(cmp.Or(w.programDirectory, binaryDirectory), "crashcut"), arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} // A test timeout leaves no process behind.
	command.Dir, command.Env = w.directory, append(os.Environ(), w.environment...)
	return command
}

// runCommand runs crashcut and requires its exit status.
func (w *workspace) runCommand(expectedStatus int, arguments ...string) output {
	w.Helper()
	var stdout, stderr bytes.Buffer
	command := w.newCommand(arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState.ExitCode() != expectedStatus {
		w.Fatalf("crashcut %q: %v, expected exit status %d\nstdout:\n%s\nstderr:\n%s", arguments, err, expectedStatus, &stdout, &stderr)
	}
	return output{stdout.String(), stderr.String()}
}

// startCommand runs crashcut until the test ends, and returns the first line that it prints.
func (w *workspace) startCommand(arguments ...string) string {
	w.Helper()
	command := w.newCommand(arguments...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.StdoutPipe()
	w.requireSuccess(errors.Join(err, command.Start()))
	w.Cleanup(func() {
		if err := errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()); err != nil {
			w.Errorf("crashcut %q: %v\n%s", arguments, err, &stderr)
		}
	})
	line, err := bufio.NewReader(stdout).ReadString('\n')
	w.requireSuccess(err)
	return strings.TrimSpace(line)
}

// interruptCommand interrupts crashcut once it has started, requires exit status 3, and returns its output.
func (w *workspace) interruptCommand(arguments ...string) string {
	w.Helper()
	var stdout bytes.Buffer
	command := w.newCommand(arguments...)
	command.Stdout = &stdout
	stderr, err := command.StderrPipe()
	w.requireSuccess(err)
	w.requireSuccess(command.Start())
	_, err = bufio.NewReader(stderr).ReadString('\n') // The target is printed after the signal handler is set.
	w.requireSuccess(err)
	w.requireSuccess(command.Process.Signal(os.Interrupt))
	_, _ = io.Copy(io.Discard, stderr)
	if err := command.Wait(); command.ProcessState.ExitCode() != 3 {
		w.Errorf("after an interrupt: %v, expected exit status 3", err)
	}
	return stdout.String()
}

// startCluster makes later commands use a new cluster.
func (w *workspace) startCluster(coordinatorFlags ...string) {
	w.startCommand(append([]string{"cluster", "up", "--coordinators", "3", "--workers", "2", "--data-directory", "cluster", "--"}, coordinatorFlags...)...)
	w.environment = []string{"CRASHCUT_CONFIG=" + w.getPath("cluster/client.json")}
}

func (w *workspace) requireText(text string, expectedParts ...string) {
	w.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(text, expected) {
			w.Errorf("expected %q in:\n%s", expected, text)
		}
	}
}

// parseReports requires one JSON object per line, and expectedCount lines.
func (w *workspace) parseReports(stdout string, expectedCount int) (reports []report.Report) {
	w.Helper()
	for line := range strings.Lines(stdout) {
		var parsed report.Report
		w.requireSuccess(json.Unmarshal([]byte(line), &parsed))
		reports = append(reports, parsed)
	}
	if len(reports) != expectedCount {
		w.Fatalf("%d reports, expected %d:\n%s", len(reports), expectedCount, stdout)
	}
	return reports
}

// encodeResults returns the part of each report that must be the same on every run.
func (w *workspace) encodeResults(reports ...report.Report) string {
	var results []any
	for _, jobReport := range reports {
		results = append(results, jobReport.Status, jobReport.States, jobReport.Findings)
	}
	encoded, err := json.Marshal(results)
	w.requireSuccess(err)
	return string(encoded)
}
