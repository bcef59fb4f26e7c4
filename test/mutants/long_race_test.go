package mutants

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// lengthenWorkload adds so many requests to a script that only changes of one path race.
func lengthenWorkload(source string) string {
	return strings.Replace(source, "def run(", "def run_calls(", 1) + `
def run(io, rank):
    file = io.create("/padding.%d" % rank)
    for index in range(25):
        io.write(file, index, "x")
        io.fsync(file)
    io.fsync_dir("/")
    io.barrier()
    run_calls(io, rank)
`
}

func TestLongWorkloadRetainsTheExecutionsWithAServerRace(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, mutant := range raceMutants[1:] { // Only a short workload or a suite races a sync with a change.
		path := writeWorkload(t, lengthenWorkload(readFile(t, workloadDirectory+"/"+mutant.Workload)))
		runCheck(t, exitFailed, "--target", buildMutant(t, mutant.Name), path)
		runCheck(t, exitPassed, path)
	}
}

func TestServerRaceIsFoundAlthoughTheRacingRankSyncsNext(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	source := readFile(t, workloadDirectory+"/races/late_unlink.star") + "        io.fsync_dir(\"/\")\n"
	runCheck(t, exitFailed, "--skip-fix-tests", "--target", buildMutant(t, "garbage-in-second-request"), writeWorkload(t, source))
}

func TestServerRaceIsFoundAmongManyRanks(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	source := strings.Replace(readFile(t, workloadDirectory+"/races/truncate.star"), "ranks = 2", "ranks = 32", 1)
	targetPath := buildMutant(t, "write-ignores-generation")
	runCheck(t, exitFailed, "--skip-fix-tests", "--target", targetPath, writeWorkload(t, source))
	source = strings.Replace(source, "ranks = 32", "ranks = 4", 1)
	runCheck(t, exitPassed, writeWorkload(t, source))
	t.Run("different data", func(t *testing.T) {
		path := writeWorkload(t, strings.Replace(source, `"new"`, "str(rank)", 1))
		runCheck(t, exitFailed, "--skip-fix-tests", "--target", targetPath, path)
		runCheck(t, exitPassed, path)
	})
}

func TestMissingSyncHidesNoMissingBarrierOfTheSameCheck(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const source = `
ranks = 2
def run(io, rank):
    if rank == 0:
        [io.exists("/a") for _ in range(30)]
        io.write(io.create("/a"), 0, "a")
    else:
        file = io.create("/b")
        io.write(file, 0, "b")
        io.fsync(file)
    BARRIER
    if rank == 0:
        io.create("/done")
def check(io):
    for name in ["a", "b"] if io.exists("/done") else []:
        io.expect("/" + name, 0, name)
`
	checkVariant := func(statement string) report.Report {
		path := writeWorkload(t, lengthenWorkload(strings.Replace(source, "BARRIER", statement, 1)))
		return runCheck(t, exitFailed, path)[0]
	}
	if findings := checkVariant("pass").Findings; len(findings) != 2 {
		t.Errorf("%d findings, expected the missing sync and the missing barrier", len(findings))
	}
	if single := checkVariant("io.barrier()"); len(single.Findings) != 1 {
		t.Errorf("%d findings, expected the missing sync", len(single.Findings))
	}
}

// omitFurtherExecutions rewrites a trace as 0f8e7ff recorded it.
func omitFurtherExecutions(t *testing.T, tracePath string) {
	first := testutil.RequireValue(trace.Decode([]byte(readFile(t, tracePath))))(t)
	first.Execution.Coverage = []sdktrace.ScheduleCoverage{{Kind: sdktrace.RedundantExecutions, Count: 2}}
	if err := os.WriteFile(tracePath, testutil.RequireValue(trace.EncodeExecutions([]*trace.Trace{first}))(t), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestOtherContractJudgesTheOmittedExecutions(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	// The first execution has /a and /c on one server. Its only unordered changes are those of different ranks.
	path := writeWorkload(t, `
ranks = 2
def setup(io):
    [io.mkdir(path) for path in ["/a", "/b", "/c"]]
    io.write(io.create("/log"), 0, "old")
def run(io, rank):
    logs = [io.open("/log") for _ in range(30)]
    io.barrier()
    if rank == 0:
        io.create("/a/x")
        io.create("/c/y")
    else:
        io.write(logs[0], 0, "new")
`)
	runCrashcut(t, exitPassed, "record", path, "--output-directory", filepath.Dir(path))
	omitFurtherExecutions(t, strings.TrimSuffix(path, "star")+"trace")
	for _, input := range []string{path, strings.TrimSuffix(path, "star") + "trace"} {
		if coverage := runCheck(t, exitFailed, "--contract", "causal", input)[0].Coverage; !coverage.HasKind("schedule_classes") {
			t.Errorf("%s: the coverage under the contract causal is %+v", input, coverage)
		}
	}
	// Trailing bytes give an equivalent build with another hash.
	otherTarget := filepath.Join(t.TempDir(), "stripefs")
	if err := durable.WriteExecutable(otherTarget, func(file *os.File) error {
		_, err := file.WriteString(readFile(t, filepath.Join(binaryDirectory, "stripefs")) + "\x00")
		return err
	}); err != nil {
		t.Fatal(err)
	}
	arguments := []string{strings.TrimSuffix(path, "star") + "trace", "--target", otherTarget}
	runCheck(t, exitPassed, arguments...)
	if message := runCheck(t, exitError, append(arguments, "--contract", "causal")...)[0].Error; !strings.Contains(message, "--executions") {
		t.Errorf("the error of another build is %q, expected advice to record with --executions", message)
	}
}
