package restarts_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	result "lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

var includeSlowWorkloads = flag.Bool("all", false, "also check slowWorkloads")

// slowWorkloads together take more CPU time than all others.
var slowWorkloads = []string{"containerd-10655.fail.star", "samod-19.fail.star", "samod-19.pass.star"}

// damagedFiles has the files of workloads whose cause involves others.
var damagedFiles = map[string]string{
	"1fichier-dl-12.fail.star": "/downloads/0 /downloads/1",
	"femto-32.fail.star":       "/md/trajectory.0 /md/trajectory.1 /md/trajectory.2 /md/trajectory.3",
	"slatedb-1625.fail.star":   "/db/manifest /db/tables/3.sst /db/tables/5.sst",
	"tenzir-2394.fail.star":    "/db/index",
}

var programDirectory string

func TestMain(m *testing.M) {
	programDirectory = testutil.BuildPrograms("../../cmd/crashcut", "../../cmd/stripefs")
	defer func() { _ = os.RemoveAll(programDirectory) }()
	m.Run()
}

func TestVerdictsMatchFileNames(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	paths, err := filepath.Glob("*.star")
	if err != nil || len(paths) == 0 {
		t.Fatalf("Glob(*.star) = %v, %v; expected at least one workload", paths, err)
	}
	for _, path := range paths {
		t.Run(path, func(t *testing.T) {
			if !*includeSlowWorkloads && slices.Contains(slowWorkloads, path) {
				t.Skip("listed in slowWorkloads; pass -all to check it")
			}
			checkVerdict(t, path)
		})
	}
}

func checkVerdict(t *testing.T, path string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), filepath.Join(programDirectory, "crashcut"), "check", "--json", "--quiet", path)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, runErr := command.Output()
	var report struct {
		Status   string
		States   struct{ Unexplorable string }
		Findings result.Findings
	}
	if err := json.Unmarshal(output, &report); err != nil {
		t.Fatalf("decode report: %v; command error: %v; stderr: %s", err, runErr, &stderr)
	}
	expectedExitCode := 0
	if strings.HasSuffix(path, ".fail.star") {
		expectedExitCode = 1
	}
	if exitCode := command.ProcessState.ExitCode(); exitCode != expectedExitCode {
		t.Errorf("exit code = %d, expected %d; findings: %v", exitCode, expectedExitCode, report.Findings)
	}
	if report.Status != "complete" || report.States.Unexplorable != "0" {
		t.Errorf("status = %q with %s unexplorable states, expected complete with 0", report.Status, report.States.Unexplorable)
	}
	testutil.CheckDamagedFiles(t, path, report.Findings, damagedFiles[path])
	for _, finding := range report.Findings {
		if finding.Layer != "application" {
			t.Errorf("layer = %q, expected application: %s", finding.Layer, finding.Message)
		}
	}
}
