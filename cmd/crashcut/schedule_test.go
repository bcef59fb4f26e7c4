package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// copyScheduleCase copies a script of testdata/schedules to the workspace.
func (w *workspace) copyScheduleCase(name string) {
	content, err := os.ReadFile(filepath.Join("testdata", "schedules", name))
	w.requireSuccess(err)
	w.writeFile(name, string(content))
}

func TestErrorInAnotherScheduleIsARaceWithATestedBarrier(t *testing.T) {
	w := newWorkspace(t)
	w.copyScheduleCase("directory_rename.star")
	actual := w.parseReports(w.runCommand(1, "check", "directory_rename.star", "--json", "--witness-directory", "w").stdout, 1)[0]
	if len(actual.Findings) != 2 {
		t.Errorf("%d findings, expected the error and the failed check", len(actual.Findings))
	}
	for _, found := range actual.Findings {
		w.requireText(found.MissingSynchronization, "rank 0's rename of /step.tmp")
		if w.requireText(found.Fix, "io.barrier()"); found.Schedule == "" || !found.IsFixVerified {
			t.Errorf("%q has the schedule %q and the fix %+v, expected a schedule and a tested fix", found.Title, found.Schedule, found.Advice)
		}
		w.runCommand(1, "replay", "w/directory_rename."+found.ID+".witness")
	}
}

func TestScheduleThatCannotBeRecordedDoesNotPass(t *testing.T) {
	w := newWorkspace(t)
	w.copyScheduleCase("unrecordable_branch.star")
	w.requireText(w.runCommand(3, "check", "unrecordable_branch.star").stdout, "have no verdict")
}

func TestStuckPollWithLongLimitIsAFindingWithoutUnexplorableStates(t *testing.T) {
	w := newWorkspace(t)
	w.copyScheduleCase("missed_signal.star")
	output := w.runCommand(1, "check", "missed_signal.star").stdout
	if w.requireText(output, "fail: timeout"); strings.Contains(output, "have no verdict") {
		t.Errorf("the report has schedules without a verdict:\n%s", output)
	}
}

func TestUnrecordedScheduleLeavesNoLabelUnmarked(t *testing.T) {
	w := newWorkspace(t)
	content, err := os.ReadFile(filepath.Join("testdata", "schedules", "unrecordable_branch.star"))
	w.requireSuccess(err)
	w.writeFile("input.star", strings.Replace(string(content), "    if rank", "    io.mark('started')\n    if rank", 1)+
		"def check(io):\n    io.reached('started')\n")
	if coverage := w.parseReports(w.runCommand(3, "check", "input.star", "--json").stdout, 1)[0].Coverage; coverage.HasKind("unmarked_labels") {
		t.Errorf("the coverage is %+v, expected no unmarked label", coverage)
	}
}

func TestOneExecutionStillCoversAllSchedulesAndPlacements(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.copyScheduleCase("placement.star")
	coverage := w.parseReports(w.runCommand(1, "check", "placement.star", "--json", "--executions", "1").stdout, 1)[0].Coverage
	if !coverage.HasKind("schedule_classes") || coverage.HasKind("schedule_bound") || coverage.HasKind("untried_placements") {
		t.Errorf("the coverage is %+v, expected all schedules and placements", coverage)
	}
}

func TestRareSchedulesAndPlacementsAreFound(t *testing.T) {
	w := newWorkspace(t)
	w.copyScheduleCase("middle_rank_first.star")
	w.copyScheduleCase("placement.star")
	w.copyScheduleCase("restart_branch.star")
	w.copyScheduleCase("unguarded_read.star")
	reports := w.parseReports(w.runCommand(1, "check", ".", "--json", "--witness-directory", "w").stdout, 4)
	for index, expected := range []string{"some ranks run ahead", "placed on other servers", "some ranks run ahead", "some ranks run ahead"} {
		if len(reports[index].Findings) != 1 {
			t.Fatalf("%s has %d findings, expected 1", reports[index].Name, len(reports[index].Findings))
		}
		found := reports[index].Findings[0]
		w.requireText(found.Schedule, expected)
		w.runCommand(1, "replay", "w/"+reports[index].Name+"."+found.ID+".witness")
	}
}
