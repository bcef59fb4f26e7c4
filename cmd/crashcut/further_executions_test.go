package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func TestBugsThatNeedAPlacementOrARaceAreFound(t *testing.T) {
	testutil.SkipLongTest(t)
	for name, flags := range map[string]string{
		"same_path": "", "single_rank_rename": "--executions 1", "joined_directories": "", "shared_storage": "--model ext4-journal",
		"role_from_reads": "", "role_in_helper": "", "middle_rank_last": "--executions 12", "read_before_sync": "", "cleanup_race": "",
		"late_suspect": "", "inner_iteration": "", "late_race_restart": "", "sync_after_write": "--model ext4-writeback",
		"conditional_rename": "", "file_per_iteration": "",
		"race_in_branch": "", "race_in_late_branch": "", "inner_iteration_order": "",
		"read_in_branch": "", "branch_of_later_iteration": "", "pruned_step": "", "copied_number": "",
		"race_after_lock": "", "polling_third_rank": "", "preempted_writer": "", "inner_iteration_of_reads": "",
		"lock_that_is_not_atomic":    "",
		"conditional_shared_storage": "--model ext4-journal",
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.writeFile("input.star", readFurtherExecutionsCase(t, name))
			w.runCommand(1, append([]string{"check", "input.star", "--skip-fix-tests"}, strings.Fields(flags)...)...)
		})
	}
}

func TestWaitLoopThatWritesPasses(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writeFile("input.star", `ranks = 2
def run(io, rank):
    file = io.create("/%d" % rank)
    while not io.exists("/0"):
        io.write(file, 0, "alive")
`)
	w.runCommand(0, "check", "input.star")
}

func readFurtherExecutionsCase(t *testing.T, name string) string {
	return string(testutil.RequireValue(os.ReadFile(filepath.Join("testdata", "further_executions", name+".star")))(t))
}

func TestLimitOfTheContractGraphIsUnknownUntilTheRunBudgetRises(t *testing.T) {
	if testing.Short() {
		t.Skip("the contract graph has 131,072 listings")
	}
	w := newWorkspace(t)
	w.writeFile("input.star", readFurtherExecutionsCase(t, "many_listings"))
	w.requireText(w.runCommand(3, "check", "input.star").stdout, "--run-budget")
	w.runCommand(1, "check", "input.star", "--skip-fix-tests", "--run-budget", "1000000")
}

func TestRecorderJudgesALateRaceUnderTheContractOfTheJob(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writeFile("input.star", readFurtherExecutionsCase(t, "late_race_contract"))
	w.runCommand(0, "check", "input.star")
	w.runCommand(1, "check", "input.star", "--skip-fix-tests", "--contract", "close")
}

func TestReadOnlyRestartIsInterpretedOnTheContractGraph(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writeFile("input.star", strings.Replace(readFurtherExecutionsCase(t, "many_listings"), "def check", "def restart", 1))
	w.requireText(w.runCommand(3, "check", "input.star").stdout, "--run-budget")
}

func TestRestartThatEnumeratesOnTheContractGraphDoesNotPass(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writeFile("input.star", strings.Replace(readFurtherExecutionsCase(t, "many_listings"), "def check", "def restart", 1)+"    io.create('/index')\n")
	w.requireText(w.runCommand(3, "check", "input.star", "--skip-fix-tests").stdout, "--run-budget")
}

func TestBugThatNeedsTwoRacesAtOnceDoesNotPass(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("input.star", readFurtherExecutionsCase(t, "two_racing_syncs"))
	w.runCommand(1, "check", "input.star", "--skip-fix-tests", "--model", "ext4-writeback")
	w.writeFile("input.star", readFurtherExecutionsCase(t, "two_racing_reads"))
	w.runCommand(1, "check", "input.star", "--skip-fix-tests")
}

func TestAcceptedFailureHidesNoScheduleOfItsLine(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	source := readFurtherExecutionsCase(t, "two_causes_at_one_line")
	w.writeFile("control.star", strings.Replace(source, "# The sync is missing.", `io.fsync_dir("/")`, 1))
	w.runCommand(1, "check", "control.star", "--skip-fix-tests")
	w.writeFile("input.star", source)
	w.writeFile("early_mark.star", strings.NewReplacer(`io.create("/log")`, `io.mark("logged")`, `io.mark("logged")`, `io.create("/log")`).Replace(source))
	for _, actual := range w.parseReports(w.runCommand(1, "check", "input.star", "early_mark.star", "--skip-fix-tests", "--json").stdout, 2) {
		if !slices.ContainsFunc(actual.Findings, func(found report.Finding) bool { return strings.Contains(found.Schedule, "some ranks run ahead") }) {
			t.Errorf("%s has no finding in a derived schedule, so accepting the others would give status 0", actual.Name)
		}
	}
}

func TestLabelOfAnEarlierIterationThatNoScheduleMarksIsAnError(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("input.star", `ranks = 2
def run(io, rank):
    for name in ["ocean", "ice"]:
        io.create("/%s.%d" % (name, rank))
        io.size("/%s.%d" % (name, rank))
    io.mark("saved %s %d" % (name, rank))
def check(io):
    if io.reached("saved ocean 1") and not io.exists("/ocean.1"):
        fail("lost")
`)
	w.requireText(w.runCommand(5, "check", "input.star").stdout, "never marks that label")
}

func TestComputedLabelOfAnotherRaceWinnerIsNoError(t *testing.T) {
	const source = `ranks = 2
def run(io, rank):
    if io.attempt(io.mkdir, "/lock") == None:
        io.mark("owner" + "ab"[rank])
def check(io):
    [io.reached("owner" + "ab"[rank]) for rank in range(ranks)]
`
	w := newWorkspace(t)
	w.writeFile("input.star", source)
	w.runCommand(0, "check", "input.star")
	w.writeFile("input.star", source+`    io.reached("owner" + "c")`)
	w.requireText(w.runCommand(5, "check", "input.star").stdout, `io.reached("ownerc") is never true`)
}
