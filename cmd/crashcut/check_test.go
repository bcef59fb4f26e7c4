package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func TestFindingIsReportedReplayedAndVerified(t *testing.T) {
	w := newWorkspace(t)
	result := w.runCommand(1, "check", "in", "--witness-directory", "w", "--junit", "out/junit.xml", "--storage-model", "unordered", "--sector-size", "2048")
	w.requireText(result.stderr, "target: "+filepath.Join(binaryDirectory, "stripefs"))
	w.requireText(result.stdout, "PASSED fixed: all", "FAILED broken:", "/restart", "power loss on storage", "save.star:8", "save.star:12", "fsync", "2 jobs: 1 passed, 1 failed")
	w.requireText(w.readFile("out/junit.xml"), `tests="2" failures="1" errors="0"`)

	_, replayCommand, _ := strings.Cut(result.stdout, "crashcut replay ")
	witnessPath, _, _ := strings.Cut(replayCommand, "\n")
	w.requireSuccess(os.Rename(w.getPath("in"), w.getPath("moved"))) // A witness needs no other file.
	w.requireText(w.runCommand(1, "replay", witnessPath, "--output-directory", "image").stdout, "the failure reproduces", "/restart")
	if _, err := os.Stat(w.getPath("image/crashed/storage0")); err != nil {
		t.Error(err)
	}
	w.requireText(w.runCommand(2, "replay", witnessPath, "--output-directory", "image").stderr, "image/crashed", "already exists")

	otherTarget := filepath.Join(binaryDirectory, otherTargetName)
	w.runCommand(1, "replay", witnessPath, "--target", otherTarget)
	w.requireText(w.runCommand(2, "replay", witnessPath, "--target", "/bin/true").stderr, witnessPath+": wrong target")
	repeated := w.runCommand(1, "verify", witnessPath, "--target", otherTarget)
	headline, _, _ := strings.Cut(repeated.stdout, "\n")
	w.requireText(result.stdout, headline) // Equal counts show that the disks are those of the witness.
	w.requireText(repeated.stdout, "still failing")
	w.requireText(w.runCommand(0, "verify", witnessPath, "--target", otherTarget, "--workload", "moved/fixed.star").stdout, "fixed: finding")
	w.requireText(w.runCommand(3, "verify", witnessPath, "--workload", "moved/fixed.star", "--timeout", "1ns").stdout, "inconclusive")

	w.writeFile("short.witness", w.readFile(witnessPath)[:300])
	w.requireText(w.runCommand(2, "replay", "short.witness").stderr, "short.witness: checksum mismatch")
}

func TestJobsWithOneNameKeepTheirWitnesses(t *testing.T) {
	w := newWorkspace(t)
	w.runCommand(0, "record", "in/broken.star", "--output-directory", "first")
	w.runCommand(0, "record", "in/broken.star", "--output-directory", "second", "--sector-size", "2048")
	reports := w.parseReports(w.runCommand(1, "check", "first", "second", "--json", "--witness-directory", "w").stdout, 2)
	suffix := "." + reports[0].Findings[0].ID + ".witness"
	if w.readFile("w/broken"+suffix) == w.readFile("w/broken."+reports[1].JobID+suffix) {
		t.Error("two jobs with different traces have the same witness")
	}
}

func TestRecordedTracesGiveTheSameResults(t *testing.T) {
	w := newWorkspace(t)
	if stdout := w.runCommand(0, "record", "in", "--output-directory", "traces").stdout; stdout != "traces/broken.trace\ntraces/fixed.trace\n" {
		t.Errorf("stdout = %q", stdout)
	}
	fromScripts := w.parseReports(w.runCommand(1, "check", "in", "--json").stdout, 2)
	fromTraces := w.parseReports(w.runCommand(1, "check", "traces", "--json", "-j", "1").stdout, 2)
	if w.encodeResults(fromScripts...) != w.encodeResults(fromTraces...) {
		t.Errorf("results differ:\n%s\n%s", w.encodeResults(fromScripts...), w.encodeResults(fromTraces...))
	}
	for _, engine := range []string{"classes", "explicit"} {
		states := w.parseReports(w.runCommand(1, "check", "traces/broken.trace", "--json", "--engine", engine).stdout, 1)[0].States
		if states.Failed.String() != fromTraces[0].States.Failed.String() {
			t.Errorf("engine %s: failed = %s, expected %s", engine, states.Failed, fromTraces[0].States.Failed)
		}
	}
	if count := w.runCommand(0, "count", "traces/broken.trace").stdout; count != fromTraces[0].States.Total.String()+"\n" {
		t.Errorf("count = %q, expected %s", count, fromTraces[0].States.Total)
	}
	limited := w.runCommand(3, "check", "traces/fixed.trace", "--engine", "explicit", "--state-budget", "3", "--model", "unordered")
	w.requireText(limited.stdout, "UNKNOWN fixed", "state budget")
	w.requireText(limited.stderr, "--model has no effect")
}

func TestRecordingFlagsReachTheTrace(t *testing.T) {
	w := newWorkspace(t)
	w.runCommand(0, "record", "in/fixed.star", "--seed", "5", "--seeds", "2", "--model", "unordered", "--metadata-model", "ext4-journal", "--sector-size", "512")
	recorded, err := trace.ReadFile(w.getPath("fixed.seed6.trace"))
	w.requireSuccess(err)
	first, last := recorded.Servers[0], recorded.Servers[len(recorded.Servers)-1]
	if recorded.Workload.Seed != 6 || first.Model != "ext4-journal" || last.Model != "unordered" || last.SectorSize != 512 {
		t.Errorf("seed = %d, servers = %+v", recorded.Workload.Seed, recorded.Servers)
	}
}

func TestCountMatchesAVector(t *testing.T) {
	w := newWorkspace(t)
	content, err := os.ReadFile("../../testdata/vectors/expected.json")
	w.requireSuccess(err)
	var expected map[string]struct{ States, Images string }
	w.requireSuccess(json.Unmarshal(content, &expected))
	const name = "small001.jsonl"
	path, err := filepath.Abs("../../testdata/vectors/" + name)
	w.requireSuccess(err)
	if actual := w.runCommand(0, "count", path).stdout + w.runCommand(0, "count", "--images", path).stdout; actual != expected[name].States+"\n"+expected[name].Images+"\n" {
		t.Errorf("states and images = %q, expected %+v", actual, expected[name])
	}
	w.requireText(w.runCommand(2, "count", "--images", "--state-budget", "10", path).stderr, name, "--state-budget is 10")
}

func TestInvalidInputsDoNotStopTheOthers(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.runCommand(0, "record", "in/fixed.star")
	w.runCommand(0, "record", "in/fixed.star", "--output-directory", "other", "--target", filepath.Join(binaryDirectory, otherTargetName))
	valid := w.readFile("fixed.trace")
	w.writeFile("truncated.trace", valid[:len(valid)/2])
	w.writeFile("corrupt.trace", valid[:200]+string([]byte{valid[200] ^ 1})+valid[201:])
	w.writeFile("syntax.star", "def run(io, rank)\n")
	w.writeFile("absent_file.star", "def run(io, rank):\n    io.open('/absent')\n")
	result := w.runCommand(2, "check", "--json", "truncated.trace", "corrupt.trace", "syntax.star", "absent_file.star", "absent.star", "other", "in/broken.star", "fixed.trace")
	w.requireText(result.stderr, "truncated.trace: ", "corrupt.trace: ", "checksum", "syntax.star:", "absent_file.star:2", "absent.star: no such file", "other/fixed.trace: wrong target")
	if reports := w.parseReports(result.stdout, 2); len(reports[0].Findings) == 0 || reports[1].Status != report.Complete {
		t.Errorf("reports = %+v", reports)
	}

	w.requireText(w.runCommand(2, "check", "fixed.trace", "--target", "absent").stderr, "fixed.trace: target absent: no such file")
	w.requireText(w.runCommand(2, "check", "in/fixed.star", "--target", "/bin/true").stderr, "in/fixed.star: ", "not a target")
	w.requireText(w.runCommand(2, "record", "syntax.star", "in/broken.star").stdout, "broken.trace")
}

func TestBadUsageNamesTheCause(t *testing.T) {
	w := newWorkspace(t)
	for arguments, expected := range map[string]string{
		"check":                          "usage: crashcut check INPUT",
		"chekc in":                       "Did you mean this?",
		"check in --engine fast":         "classes, explicit",
		"check in --model zfs":           "ext4-ordered",
		"check in --sector-size 1000":    "--sector-size is 1000",
		"check in --seeds 0":             "--seeds is 0",
		"check in --baseline in":         "in: report 1",
		"check in --accepted-risks none": "none: no such file",
		"count in/fixed.star":            "crashcut record",
		"replay in/fixed.star":           "not a witness file",
		"record --output a.trace in":     "-- PROGRAM",
		"record --output a -- true":      "ends in .trace",
		"report -q":                      "--batch",
		"submit in":                      "CRASHCUT_CONFIG",
		"wait":                           "--batch",
	} {
		w.requireText(w.runCommand(2, strings.Fields(arguments)...).stderr, expected)
	}
	w.requireText(w.runCommand(0, "--version").stdout, "crashcut version")
	w.requireText(w.runCommand(0, "completion", "bash").stdout, "complete -o default")
	w.requireText(w.runCommand(0, "__complete", "check", "--contract", "").stdout, "strict\n")
}

func TestFilesAsUsersSaveThem(t *testing.T) {
	w := newWorkspace(t)
	for source, destination := range map[string]string{"in/broken.star": "-données d'été.star", "in/save.star": "save.star"} {
		w.writeFile(destination, "\uFEFF"+strings.ReplaceAll(w.readFile(source), "\n", "\r\n"))
	}
	reports := w.parseReports(w.runCommand(1, "check", "--json", "--witness-directory", "w", "--", "-données d'été.star", "in/broken.star").stdout, 2)
	if reports[0].Name != "-données d'été" || reports[0].States.Failed.String() != reports[1].States.Failed.String() || reports[0].Findings[0].ID != reports[1].Findings[0].ID {
		t.Errorf("reports = %+v", reports)
	}
	w.runCommand(1, "replay", "w/-données d'été."+reports[0].Findings[0].ID+".witness")
}

func TestBaselineAndAcceptedRisks(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("in/model.star", w.readFile("in/broken.star"))
	w.writeFile("monday.jsonl", w.runCommand(1, "check", "in/model.star", "--json").stdout)
	monday := w.parseReports(w.readFile("monday.jsonl"), 1)[0]
	findingID := monday.Findings[0].ID

	w.writeFile("risks", monday.Findings[0].Assumptions[0]+" 2999-01-01 scratch data\n")
	w.requireText(w.runCommand(0, "check", "in/model.star", "--accepted-risks", "risks", "--baseline", "monday.jsonl").stdout,
		"ACCEPTED model", findingID+" [application, known, accepted]", "scratch data", "power loss on")
	accepted := w.runCommand(0, "check", "in/model.star", "--accepted-risks", "risks", "--json").stdout
	if w.requireText(accepted, `"accepted_risks"`); w.encodeResults(w.parseReports(accepted, 1)...) != w.encodeResults(monday) {
		t.Error("an accepted risk changed the states or the findings")
	}
	w.writeFile("risks", monday.Findings[0].Assumptions[0]+" 2001-01-01 scratch data\n")
	w.writeFile("empty.jsonl", "")
	w.requireText(w.runCommand(1, "check", "in/model.star", "--accepted-risks", "risks", "--baseline", "empty.jsonl").stdout, "expired after 2001-01-01", "[application, new]")

	w.writeFile("in/model.star", w.readFile("in/fixed.star"))
	w.requireText(w.runCommand(0, "check", "in/model.star", "--baseline", "monday.jsonl").stdout, findingID+" [application, fixed]")
}

func TestStoppedCheckIsIncomplete(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	arguments := append([]string{"check", "--json", "-j", "2", "long.star"}, w.writeLongWorkload()...)
	requireIncomplete := func(jobReport report.Report, reason string) {
		t.Helper()
		if w.requireText(jobReport.Error, reason); jobReport.Status != report.Incomplete {
			t.Errorf("status = %s, expected incomplete", jobReport.Status)
		}
	}
	requireIncomplete(w.parseReports(w.runCommand(3, slices.Concat(arguments, []string{"--timeout", "1s"})...).stdout, 1)[0], "--timeout 1s")

	w.writeFile("in/long.star", strings.Replace(w.readFile("long.star"), "bug = None", `bug = "no_sync"`, 1))
	failed := w.parseReports(w.runCommand(1, slices.Concat(arguments, []string{"in/long.star", "--fail-fast"})...).stdout, 2)
	requireIncomplete(failed[0], "--fail-fast")

	requireIncomplete(w.parseReports(w.interruptCommand(arguments...), 1)[0], "interrupt")
}

func TestCacheSkipsFinishedWork(t *testing.T) {
	w := newWorkspace(t)
	arguments := []string{"check", "in/broken.star", "--json", "--cache-directory", "cache", "--witness-directory", "w"}
	first := w.parseReports(w.runCommand(1, arguments...).stdout, 1)[0]
	second := w.parseReports(w.runCommand(1, arguments...).stdout, 1)[0]
	if w.encodeResults(first) != w.encodeResults(second) || first.Statistics.UnitCount == 0 || second.Statistics.UnitCount != 0 {
		t.Errorf("first = %+v\nsecond = %+v", first, second)
	}
}
