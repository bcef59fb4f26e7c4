package mutants

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

// The exit statuses of crashcut.
const (
	exitPassed  = 0
	exitFailed  = 1
	exitUnknown = 3
	exitError   = 5
)

var buildsSeparately = flag.Bool("separate-builds", false, "compile each mutant by itself, as 'mutants build' does")

// binaryDirectory holds the unmodified crashcut and stripefs.
var binaryDirectory string

func TestMain(m *testing.M) {
	binaryDirectory = testutil.BuildPrograms("../../cmd/...")
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

var combineMutants = sync.OnceValues(func() (*overlay.Combination, error) {
	variants := map[string][]overlay.Edit{}
	for _, mutant := range ListMutants() {
		variants[mutant.Name] = mutant.Edits
	}
	return overlay.Combine(context.Background(), targetPackage, variants)
})

// buildMutant returns the path of the target of the named mutant.
func buildMutant(t *testing.T, name string) string {
	t.Helper()
	targetPath := filepath.Join(t.TempDir(), name)
	mutant := testutil.RequireValue(FindMutant(name))(t)
	var err error
	if executable := testutil.RequireValue(combineMutants())(t).GetExecutable(name); executable == nil || *buildsSeparately {
		t.Log("building the mutant by itself")
		err = mutant.BuildTarget(t.Context(), targetPath)
	} else {
		err = durable.WriteExecutable(targetPath, func(file *os.File) error { _, err := file.Write(executable); return err })
	}
	if err != nil {
		t.Fatal(err)
	}
	return targetPath
}

// runCrashcut requires an exit status, and returns the standard output.
func runCrashcut(t *testing.T, expectedStatus int, arguments ...string) string {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "crashcut"), arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} // A test timeout leaves no process behind.
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState.ExitCode() != expectedStatus {
		t.Fatalf("crashcut %q: %v, expected exit status %d\nstdout:\n%s\nstderr:\n%s", arguments, err, expectedStatus, &stdout, &stderr)
	}
	return stdout.String()
}

// runCheck runs `crashcut check`, and returns its reports.
func runCheck(t *testing.T, expectedStatus int, arguments ...string) (reports []report.Report) {
	t.Helper()
	for line := range strings.Lines(runCrashcut(t, expectedStatus, append([]string{"check", "--json", "--quiet", "--parallelism", "2"}, arguments...)...)) {
		var parsed report.Report
		if err := json.Unmarshal([]byte(line), &parsed); err != nil {
			t.Fatal(err)
		}
		reports = append(reports, parsed)
	}
	if len(reports) == 0 {
		t.Fatalf("crashcut check %q printed no report", arguments)
	}
	return reports
}

// requireOneFinding checks one workload, and returns its only finding.
func requireOneFinding(t *testing.T, arguments ...string) report.Finding {
	t.Helper()
	result := runCheck(t, exitFailed, arguments...)[0]
	if len(result.Findings) != 1 || len(result.Unexplorable) > 0 {
		t.Fatalf("findings %+v and unexplorable states %+v, expected one finding and none", result.Findings, result.Unexplorable)
	}
	return result.Findings[0]
}

// formatOrdering returns the text that Mutant.Ordering matches.
func formatOrdering(ordering report.Ordering) string {
	fields := []string{string(ordering.Kind)}
	for _, side := range []report.Operation{ordering.First, ordering.Second} {
		fields = append(fields, strings.TrimSuffix(side.Call+"/"+side.DiskCall, "/"))
	}
	return strings.Join(fields, " ")
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// writeWorkload writes a script to a new directory, and returns its path.
func writeWorkload(t *testing.T, source string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "workload.star")
	if err := os.WriteFile(path, []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
