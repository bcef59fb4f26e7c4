package restarts_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// rankSource takes a statement for run, two for restart and one for check. Its calls of open give each rank a unit of its own.
const rankSource = `ranks = 3
def store_file(io, path):
    file = io.create(path)
    io.write(file, 0, "new")
    return file
def setup(io):
    for rank in range(ranks):
        io.mkdir("/%%d" %% rank)
def run(io, rank):
    file = store_file(io, "/%%d/log" %% rank)
    %s
    io.fsync_dir("/%%d" %% rank)
    io.mark("saved/%%d" %% rank)
    for _ in range(400):
        io.open("/%%d/log" %% rank)
def restart(io, rank):
    if io.holds("/%%d/log" %% rank, 0, "new"):
        if io.exists("/%%d/data" %% rank):
            %s
        file = store_file(io, "/%%d/data" %% rank)
        %s
        io.fsync_dir("/%%d" %% rank)
        io.unlink("/%%d/log" %% rank)
def check(io):
    for rank in range(ranks):
        %s
        if io.reached("saved/%%d" %% rank):
            io.expect("/%%d/data" %% rank, 0, "new")
`

type rankReport struct {
	Status   string
	States   struct{ Total, Failed, Unexplorable string }
	Findings []struct{ Title string }
}

func checkRankSource(t *testing.T, statements ...any) (report rankReport) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "ranks.star")
	if err := os.WriteFile(path, fmt.Appendf(nil, rankSource, statements...), 0o600); err != nil {
		t.Fatal(err)
	}
	output, runErr := exec.CommandContext(t.Context(), filepath.Join(programDirectory, "crashcut"),
		"check", "--json", "--quiet", "--executions", "1", "--skip-fix-tests", path).Output()
	if err := json.Unmarshal(output, &report); err != nil || report.Status != "complete" || report.States.Unexplorable != "0" {
		t.Fatalf("%q: expected a complete report without unexplorable states, got %v and %s", statements, runErr, output)
	}
	return report
}

func TestDependentRanksGetTheReportOfIndependentOnes(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const sync, skippedSync, dependence = "io.fsync(file)", "rank == 1 or io.fsync(file)", `io.list_dir("/")`
	for _, test := range []struct{ runSync, restartSync, expectedTitle string }{
		{sync, sync, ""}, {skippedSync, sync, "check failed"}, {sync, skippedSync, "second crash"},
	} {
		expected := checkRankSource(t, test.runSync, "pass", test.restartSync, "pass")
		if (len(expected.Findings) == 0) != (test.expectedTitle == "") || !strings.Contains(fmt.Sprint(expected.Findings), test.expectedTitle) {
			t.Errorf("%+v: got the findings %v", test, expected.Findings)
		}
		if test.expectedTitle == "second crash" {
			// Such a finding counts one witness per execution. The audit of the first execution restarts the group of rank 0, which
			// includes the faulty rank only if the ranks are dependent. The repetition of that execution always has a witness.
			if expected.States.Failed != "1" {
				t.Errorf("%+v: %s states fail with independent ranks, expected 1", test, expected.States.Failed)
			}
			expected.States.Failed = "2"
		}
		// The first dependence shows in first crashes, and the second only after two.
		for _, statements := range [][2]string{{"pass", dependence}, {dependence, "pass"}} {
			actual := checkRankSource(t, test.runSync, statements[0], test.restartSync, statements[1])
			if fmt.Sprint(actual) != fmt.Sprint(expected) {
				t.Errorf("%+v with %q: got %+v, expected %+v", test, statements, actual, expected)
			}
		}
	}
}
