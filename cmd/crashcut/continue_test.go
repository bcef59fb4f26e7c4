package main

import (
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

// opaqueCheck has 2^10 results, because of the slice with a step. It fails only if five particular sectors are lost.
const opaqueCheck = `
def setup(io):
    io.write(io.create("/f", stripe_count = 1), 0, "o" * 40960)

def run(io, rank):
    io.write(io.open("/f"), 0, "n" * 40960)

def check(io):
    if io.read_file("/f")[::4096] == b"ononononon":
        fail("every other sector is lost")
`

func TestContinuedJobEndsAsOneWithAHighBudget(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	w.writeFile("opaque.star", opaqueCheck)
	runJob := func(expectedStatus int, arguments ...string) report.Report {
		t.Helper()
		return w.parseReports(w.runCommand(expectedStatus, append(arguments, "--json")...).stdout, 1)[0]
	}
	expected := runJob(1, "check", "opaque.star", "--skip-fix-tests")
	first := runJob(3, "submit", "opaque.star", "--skip-fix-tests", "--run-budget", "64")
	second := runJob(3, "continue", first.JobID, "--run-budget", "70")
	if !first.Coverage.HasKind(report.SearchLevel) || second.States.Passed.String() == first.States.Passed.String() {
		t.Errorf("%s and then %s states passed, with the coverage %+v; expected progress and a level", first.States.Passed, second.States.Passed, first.Coverage)
	}
	last := runJob(1, "continue", second.JobID, "--witness-directory", "w")
	if fmt.Sprint(last.States) != fmt.Sprint(expected.States) || len(last.Findings) != 1 || last.Findings[0].ID != expected.Findings[0].ID {
		t.Fatalf("the continued job has %v and %+v, expected %v and %+v", last.States, last.Findings, expected.States, expected.Findings)
	}
	if last.Statistics.UnitCount > 8 || last.Coverage.HasKind(report.SearchLevel) {
		t.Errorf("%d units and the coverage %+v, expected few units and no search level", last.Statistics.UnitCount, last.Coverage)
	}
	w.runCommand(1, "replay", "w/opaque."+last.Findings[0].ID+".witness")
	if unchanged := runJob(1, "continue", last.JobID); unchanged.JobID != last.JobID {
		t.Errorf("a fully evaluated job was continued as %s", unchanged.JobID)
	}
	w.requireText(w.runCommand(2, "continue", first.JobID, "--run-budget", "8").stderr, "expected at least the job's 64")
}

func TestUnitsOfAContinuationFollowItsWork(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	for name, test := range map[string]struct {
		replacements               []string
		minimumUnits, maximumUnits int64
	}{
		"many_origins": {[]string{"def check(io):", "def check(io):\n    io.for_each(range(40), check_item)\ndef check_item(io, item):",
			`== b"ononononon"`, `== b"ononononon" and item == 29`}, 6, 20},
		"large_origin": {[]string{"40960", "65536", "ononononon", "onononononononon"}, 8, 24},
	} {
		w.writeFile(name+".star", strings.NewReplacer(test.replacements...).Replace(opaqueCheck))
		runJob := func(expectedStatus int, arguments ...string) report.Report {
			return w.parseReports(w.runCommand(expectedStatus, append(arguments, "--json")...).stdout, 1)[0]
		}
		first := runJob(3, "submit", name+".star", "--skip-fix-tests", "--run-budget", "64")
		last := runJob(1, "continue", first.JobID, "--run-budget", "100000000")
		if unitCount := last.Statistics.UnitCount; last.States.Failed.String() != "1" || !last.States.Unexplorable.IsZero() ||
			unitCount < test.minimumUnits || unitCount > test.maximumUnits {
			t.Errorf("%s: states %v from %d units, expected one failed state and no unexplorable one", name, last.States, unitCount)
		}
		if name == "many_origins" {
			t.Run("at most 16 units", func(t *testing.T) {
				var violation error
				if last.Statistics.UnitCount > 16 {
					violation = fmt.Errorf("%d units, expected at most 16", last.Statistics.UnitCount)
				}
				testutil.ExpectKnownBug(t, "a continuation repeats the parts of its selection", violation)
			})
		}
	}
}

func TestContinuedBoundedJobSearchesMoreSchedules(t *testing.T) {
	if testing.Short() {
		t.Skip("two searches exhaust their budgets")
	}
	w := newWorkspace(t)
	w.startCluster()
	w.writeFile("counter.star", `ranks = 2
def setup(io):
    io.create("/counter")
def run(io, rank):
    for step in range(8):
        io.write(io.open("/counter"), io.size("/counter"), str(rank))
`)
	runJob := func(arguments ...string) (jobID string, classCount int64) {
		actual := w.parseReports(w.runCommand(0, append(arguments, "--json")...).stdout, 1)[0]
		if !actual.Coverage.HasKind(report.ScheduleBound) {
			t.Fatalf("the coverage is %+v, expected a bound", actual.Coverage)
		}
		for _, entry := range actual.Coverage {
			if entry.Kind == "schedule_classes" {
				classCount = entry.Count
			}
		}
		return actual.JobID, classCount
	}
	jobID, firstCount := runJob("submit", "counter.star")
	if _, secondCount := runJob("continue", jobID, "--run-budget", "40000"); secondCount <= firstCount {
		t.Errorf("the continued job has %d classes, expected more than %d", secondCount, firstCount)
	}
}
