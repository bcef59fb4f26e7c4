package mutants

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func readRestartCase(t *testing.T, name string) string {
	return readFile(t, filepath.Join("testdata/restarts", name+".star"))
}

func writeTemporaryFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestMissingSyncOfRestartIsFoundAtEveryStep(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, name := range []string{"second_crash_one_sector", "second_crash_earlier_mark", "second_crash_middle_step", "second_crash_torn"} {
		if found := requireOneFinding(t, writeWorkload(t, readRestartCase(t, name))); found.Crash.Restart.Crash == nil {
			t.Errorf("%s: the finding is %+v, expected a second crash", name, found)
		}
	}
}

func TestMissingSyncOfLargeRestartIsFound(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	requireOneFinding(t, writeWorkload(t, strings.Replace(readRestartCase(t, "second_crash_one_sector"), "4096", "32 << 20", 1)))
}

// The check enumerates the sectors that only a second crash can lose.
func TestIncompleteRestartSearchIsUnknown(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	path := writeWorkload(t, `def run(io, rank):
    io.mkdir("/a")

def restart(io):
    if not io.exists("/cache"):
        io.write(io.create("/cache"), 0, io.pattern("cache", 6 * 4096))

def check(io):
    if len(sorted(io.read_file("/cache").elems())) > 6 * 4096:
        fail("the cache is too long")
`)
	result := runCheck(t, exitUnknown, "--run-budget", "16", path)[0]
	if !slices.ContainsFunc(result.Unexplorable, func(entry report.Unexplorable) bool {
		return strings.HasPrefix(entry.Reason, "after a second crash")
	}) {
		t.Errorf("the unexplorable states are %+v, expected some for the search of restart", result.Unexplorable)
	}
	runCheck(t, exitPassed, path)
	synced := strings.Replace(readRestartCase(t, "second_crash_middle_step"), "IS_SYNCED = False", "IS_SYNCED = True", 1)
	runCheck(t, exitPassed, writeWorkload(t, synced))
}

func TestNonterminatingRecoverIsUnknown(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const repair = "hasNewDisk :="
	mutant := Mutant{Name: "loop", Edits: newEdit(restartFile, "checkDisks", repair, `
		for _, local := range disks[:MetadataServerCount] {
			for names, _ := local.List(intentsPath); len(names) > 0; {
				names, _ = local.List(intentsPath)
			}
		}
		`+repair)}
	targetPath := filepath.Join(t.TempDir(), "target")
	if err := mutant.BuildTarget(t.Context(), targetPath); err != nil {
		t.Fatal(err)
	}
	result := runCheck(t, exitUnknown, "--target", targetPath, "--executions", "1", "testdata/restarts/move.star")[0]
	if len(result.Unexplorable) != 3 || !strings.HasPrefix(result.Unexplorable[1].Source, "stripefs/restart.go:") ||
		!strings.HasPrefix(result.Unexplorable[2].Source, "the remaining races were not judged") {
		t.Errorf("the unexplorable states are %+v, expected the line of the loop after one crash and after two, and the skipped races", result.Unexplorable)
	}
}

func TestAcceptedFindingMasksNoOther(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, name := range []string{"masked_by_earlier_fail", "masked_restart_search"} {
		path, directory := writeWorkload(t, readRestartCase(t, name)), t.TempDir()
		findings := runCheck(t, exitFailed, "--witness-directory", directory, path)[0].Findings
		maskedIndex := slices.IndexFunc(findings, func(found report.Finding) bool { return found.Crash.Restart != nil })
		if len(findings) != 2 || maskedIndex < 0 || !slices.Equal(findings[maskedIndex].Files, []string{"/state"}) {
			t.Fatalf("%s: the findings are %+v, expected one of a first crash and a masked one of /state", name, findings)
		}
		runCrashcut(t, exitFailed, "replay", filepath.Join(directory, "workload."+findings[maskedIndex].ID+".witness"))
		output := runCrashcut(t, exitFailed, "check", "--accepted-risks", writeRisks(t, findings[1-maskedIndex]), path)
		if !strings.Contains(output, "states with no verdict past this failure") {
			t.Errorf("%s: the report does not count the unchecked states:\n%s", name, output)
		}
	}
}

func TestBaselineDoesNotMarkHiddenFindingAsFixed(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const truncation = `status = io.create("/status")`
	source := readRestartCase(t, "masked_by_earlier_fail")
	earlier := writeWorkload(t, strings.Replace(source, truncation, `status = io.open("/status")`, 1))
	baselinePath := writeTemporaryFile(t, runCrashcut(t, exitFailed, "check", "--json", earlier))
	id := runCheck(t, exitFailed, earlier)[0].Findings[0].ID
	for expected, current := range map[string]string{
		"known": source,
		// The check cannot continue past the error of read_file.
		"undetermined": strings.NewReplacer(
			truncation, `io.rename("/status", "/hidden"); io.fsync_dir("/"); status = io.open("/hidden")`,
			`io.write(status, 0, "idle")`, `io.rename("/hidden", "/status")`).Replace(source),
		"absent": strings.Replace(source, `io.write(state, 0, io.pattern("new", 8192))`, "pass", 1),
	} {
		output := runCrashcut(t, exitFailed, "check", "--json", "--baseline", baselinePath, writeWorkload(t, current))
		if !strings.Contains(output, `"`+id+`":"`+expected+`"`) {
			t.Errorf("the finding %s is not marked as %s:\n%s", id, expected, output)
		}
	}
}

func TestTypeErrorOfRestartIsNoFinding(t *testing.T) {
	t.Parallel()
	runCheck(t, exitError, writeWorkload(t, "def run(io, rank): io.create('/a')\ndef restart(io): io.exists('/a') and b'' + ''\n"))
}

// Only the last step can fail.
func TestSecondCrashIsFoundBesideAFirstOne(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	source := readRestartCase(t, "second_crash_last_step")
	runCheck(t, exitPassed, "--executions", "1", writeWorkload(t, strings.Replace(source, "# io.fsync", "io.fsync", 1)))
	findings := runCheck(t, exitFailed, writeWorkload(t, source+`    if io.reached("done") and not io.exists("/done"): fail("lost")`))[0].Findings
	if len(findings) != 2 || (findings[0].Crash.Restart == nil) == (findings[1].Crash.Restart == nil) {
		t.Errorf("the findings are %+v, expected one of a first crash and one of a second", findings)
	}
}

func TestRealisticRestartsAreFullyJudged(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	runCheck(t, exitPassed, "--executions", "1", "testdata/restarts/correct")
}

// queueSource takes the last statement of setup, the first of run, and the first of restart.
const queueSource = `def setup(io):
    io.mkdir("/pending")
    io.mkdir("/input")
    %s
def run(io, rank):
    %s
    io.create("/pending/job")
    io.fsync_dir("/pending")
    io.mark("queued")
def restart(io):
    %s
    if io.exists("/pending/job"):
        io.create("/done/job")
        io.unlink("/pending/job")
def check(io):
    if io.reached("queued") and not io.exists("/done/job"):
        fail("the job is in neither directory")
`

func TestDirectoriesOfRestartArePlacedApart(t *testing.T) {
	t.Parallel()
	for _, statement := range []string{"pass", `io.create("/done/earlier")`} {
		requireOneFinding(t, "--skip-fix-tests", writeWorkload(t, fmt.Sprintf(queueSource, `io.mkdir("/done")`, statement, "pass")))
	}
}

func TestPlacementsOfRestartAreRequiredExecutions(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	requireOneFinding(t, "--skip-fix-tests", "--executions", "1", writeWorkload(t, fmt.Sprintf(queueSource, `io.mkdir("/done")`, "pass", "pass")))
	// /journal and /data start on one storage server.
	requireOneFinding(t, "--skip-fix-tests", "--model", "ext4-journal", writeWorkload(t, `def setup(io):
    for name in ["journal"] + list(range(9)) + ["data"]:
        io.write(io.create("/%s" % name), 0, "0")
def run(io, rank):
    journal = io.open("/journal")
    io.write(journal, 0, "1")
    io.fsync(journal)
    io.mark("committed")
def restart(io):
    if io.holds("/journal", 0, "1"):
        io.write(io.open("/data"), 0, "1")
        io.write(io.open("/journal"), 0, "0")
def check(io):
    if io.reached("committed"):
        io.expect("/data", 0, "1")
`))
}

func TestFindingsOfAStrongerContractHideNoScenario(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	listAssumptions := func(flags ...string) (assumptions []string) {
		flags = append(flags, "--contract", "strict", "--executions", "1", "--skip-fix-tests", filepath.Join(workloadDirectory, lifecycleFiles))
		result := runCheck(t, exitFailed, flags...)[0]
		if !result.IsFullyEvaluated() {
			t.Errorf("%v: the job has the limits %v, expected none", flags, result.Unexplorable)
		}
		for _, found := range result.Findings {
			assumptions = append(assumptions, found.Assumptions...)
		}
		return assumptions
	}
	accepted := listAssumptions()
	t.Log(accepted)
	for _, name := range []string{"recovery-without-first-sync", "peak-size-not-loaded"} {
		assumptions := listAssumptions("--target", buildMutant(t, name))
		t.Log(assumptions)
		if assumption.NewRules(accepted...).ImpliesAll(assumptions) {
			t.Errorf("%s: the rules of the unmodified build accept %q", name, assumptions)
		}
	}
}
