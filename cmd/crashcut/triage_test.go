package main

import (
	"os"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

// sharedHelperScript publishes two files through one helper, and syncs only /restart.
const sharedHelperScript = `
def publish_file(io, path, is_synced):
    file = io.create(path + ".tmp")
    io.write(file, 0, "hello")
    if is_synced:
        io.fsync(file)
    io.close(file)
    io.rename(path + ".tmp", path)
def run(io, rank):
    publish_file(io, "/scratch", False)
    publish_file(io, "/restart", True)
def check(io):
    for path in ["/scratch", "/restart"]:
        if io.exists(path):
            io.expect(path, 0, "hello")
`

func (w *workspace) writeHelperScript(name string, replacements ...string) {
	w.writeFile(name, strings.NewReplacer(replacements...).Replace(sharedHelperScript))
}

func (w *workspace) requireSubstrings(text string, expected ...string) {
	w.Helper()
	for _, part := range expected {
		if !strings.Contains(text, part) {
			w.Errorf("%q is missing from:\n%s", part, text)
		}
	}
}

func TestAcceptanceCoversOnlyWhatWasAccepted(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writeHelperScript("a.star")
	w.writeRisks("a.star")
	w.writeFile("risks.txt", w.readFile("risks.txt")+"0123456789ab 2999-01-01 obsolete\n")

	w.writeHelperScript("near_identical.star", "def ", "# moved\n\ndef ", "hello", "other data")
	for _, engine := range []string{"classes", "explicit"} {
		w.runCommand(0, "check", "near_identical.star", "--seed", "7", "--engine", engine, "--accepted-risks", "risks.txt")
	}
	for _, replacements := range [][]string{
		{"True", "False"},
		{"/scratch", "/history"},
		{"True", "False", `io.expect(path, 0, "hello")`, `io.holds(path, 0, "hello") or io.exists("/") and fail("damaged")`},
	} {
		w.writeHelperScript("other.star", replacements...)
		w.requireSubstrings(w.runCommand(1, "check", "other.star", "--accepted-risks", "risks.txt").stderr, "0123456789ab")
	}
}

func TestFixedNeedsEvidence(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writeHelperScript("a.star")
	w.writeFile("baseline.json", w.runCommand(1, "check", "a.star", "--json", "--witness-directory", "witnesses").stdout)
	w.writeHelperScript("a.star", `publish_file(io, "/scratch", False)`, "")
	verify := []string{"verify", w.findWitness("witnesses"), "--workload", "a.star"}
	w.requireSubstrings(w.runCommand(3, verify...).stdout, "absent: ", "changed: workload", "--allow-absent")
	w.requireSubstrings(w.runCommand(0, append(verify, "--allow-absent")...).stdout, "absent: ", "changed: workload")
	w.writeHelperScript("a.star", "if is_synced", "if True")
	w.requireSubstrings(w.runCommand(0, "check", "a.star", "--baseline", "baseline.json").stdout, "[application, fixed]")
	otherModel := w.runCommand(0, "check", "a.star", "--baseline", "baseline.json", "--model", "ext4-journal")
	w.requireSubstrings(otherModel.stdout, "[application, absent]", "persistence model")

	runOnlyScript, _, _ := strings.Cut(sharedHelperScript, "def check")
	w.writeFile("a.star", runOnlyScript)
	withoutCheck := w.runCommand(0, "check", "a.star", "--baseline", "baseline.json")
	w.requireSubstrings(withoutCheck.stdout, "[application, absent]", "changed: check", "the workload has no check")
	witnesses, err := os.ReadDir(w.getPath("witnesses"))
	w.requireSuccess(err)
	w.requireSubstrings(w.runCommand(3, "verify", "witnesses/"+witnesses[0].Name(), "--workload", "a.star", "--allow-absent").stdout, "absent: ")
}

func TestEveryInputIsAccountedFor(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.requireSuccess(os.MkdirAll(w.getPath("batch/nested"), 0o700))
	longName := strings.Repeat("é", 122) + "x"
	for _, name := range []string{"a.star", "batch/a.star", "batch/" + longName + ".star", "batch/.b.star", "batch/c.star.txt", "batch/nested/d.star"} {
		w.writeHelperScript(name)
	}
	result := w.runCommand(1, "check", "a.star", "batch", "--junit", "junit.xml", "--witness-directory", "witnesses")
	w.requireSubstrings(result.stderr, ".b.star was skipped", "c.star.txt was skipped", "nested was skipped")
	w.requireSubstrings(w.readFile("junit.xml"), `name="a"`, `name="a (2)"`)
	witnesses, err := os.ReadDir(w.getPath("witnesses"))
	w.requireSuccess(err)
	w.requireSubstrings(witnesses[len(witnesses)-1].Name(), "ééé")

	w.writeFile("batch/e.jsonl", `{"format": "crashcut-trace", "version": 1, "servers": []}`)
	w.requireSubstrings(w.runCommand(2, "check", "batch").stderr, "e.jsonl", "crashcut import")
}

func TestOutputFileIsReplacedAtomically(t *testing.T) {
	w := newWorkspace(t)
	w.writeHelperScript("a.star")
	w.writeFile("report.html", "previous")
	w.requireSuccess(os.Link(w.getPath("report.html"), w.getPath("previous.html")))
	w.runCommand(1, "check", "a.star", "--html", "report.html")
	if w.readFile("previous.html") != "previous" || w.readFile("report.html") == "previous" {
		t.Error("report.html was not replaced by a new inode, so a failed write would destroy it")
	}
}

func TestTriageFlagsChangeNoResult(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writeHelperScript("a.star")
	runJob := func(status int, flags ...string) report.Report {
		return w.parseReports(w.runCommand(status, append([]string{"check", "a.star", "--json"}, flags...)...).stdout, 1)[0]
	}
	w.writeFile("baseline.json", w.runCommand(1, "check", "a.star", "--json").stdout)
	expected := w.parseReports(w.readFile("baseline.json"), 1)[0]
	w.writeRisks("a.star")
	if actual := runJob(0, "--baseline", "baseline.json", "--accepted-risks", "risks.txt"); w.encodeResults(actual) != w.encodeResults(expected) {
		t.Errorf("the result with a baseline and accepted risks is\n%s\nexpected\n%s", w.encodeResults(actual), w.encodeResults(expected))
	}
	untested := runJob(1, "--skip-fix-tests")
	if untested.Findings[0].Advice = expected.Findings[0].Advice; w.encodeResults(untested) != w.encodeResults(expected) {
		t.Errorf("apart from the fix, the result with --skip-fix-tests is\n%s\nexpected\n%s", w.encodeResults(untested), w.encodeResults(expected))
	}
}
