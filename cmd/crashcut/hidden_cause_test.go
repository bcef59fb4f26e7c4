package main

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// flagScript fails at one line for CONDITION, and for a listing that needs ranks 1, 3 and 5 to run ahead.
const flagScript = `ranks = 7
def setup(io):
    io.mkdir("/flags")
def create_log(io, rank):
    if rank == 0:
        io.fsync_dir("/flags")
        io.create("/log")
        io.fsync_dir("/")
def create_flag(io, rank):
    io.create("/flags/%d" % rank)
def run(io, rank):
    FIRST(io, rank)
    io.barrier()
    SECOND(io, rank)
def check(io):
    if io.list_dir("/flags") == ["1", "3", "5"] or CONDITION:
        fail("inconsistent files")
`

func formatFlagScript(first, second, condition string) string {
	return strings.NewReplacer("FIRST", first, "SECOND", second, "CONDITION", condition).Replace(flagScript)
}

// listFindingTitles returns the titles of the findings of source, which must have some.
func listFindingTitles(t *testing.T, source string) (titles []string) {
	w := newWorkspace(t)
	w.writeFile("a.star", source)
	for _, found := range w.parseReports(w.runCommand(1, "check", "a.star", "--skip-fix-tests", "--json").stdout, 1)[0].Findings {
		titles = append(titles, found.Title)
	}
	return titles
}

func TestFailureAtTheStartOrEndHidesNoOtherCause(t *testing.T) {
	testutil.SkipLongTest(t)
	for name, source := range map[string]string{
		"start": formatFlagScript("create_log", "create_flag", `not io.exists("/log")`),
		"end":   formatFlagScript("create_flag", "create_log", `io.exists("/log")`),
		"one execution": `def run(io, rank):
    io.create("/log")
    io.fsync_dir("/")
    io.write(io.create("/data"), 0, "data")
    io.mark("saved")
def check(io):
    if not io.exists("/log") or io.reached("saved") and not io.holds("/data", 0, "data"):
        fail("inconsistent files")
`,
	} {
		t.Run(name, func(t *testing.T) {
			if titles := listFindingTitles(t, source); len(titles) != 2 {
				t.Errorf("the findings are %q, expected one for each of 2 mistakes", titles)
			}
		})
	}
}

// In each pair, both scripts fail in the same interval, and only the second has a further mistake inside it.
func TestAcceptanceCoversNoCauseInsideItsInterval(t *testing.T) {
	testutil.SkipLongTest(t)
	const rewriteScript = `def setup(io):
    for path in ["/stamp", "/model"]:
        io.write(io.create(path), 0, "data")
def rewrite_model(io):
    file = io.create("/model")
    io.write(file, 0, "data")
    io.fsync(file)
def run(io, rank):
    stamp = io.create("/stamp")
    io.fsync(stamp)
    pass
    io.write(stamp, 0, "data")
def check(io):
    for path in ["/stamp", "/model"]:
        if not io.holds(path, 0, "data"):
            fail("a file is incomplete")
`
	flags := formatFlagScript("create_flag", "create_log", `not io.exists("/log")`)
	for name, test := range map[string]struct{ accepted, regressed, expectedRule string }{
		"start": {strings.Replace(flags, `io.create("/flags/%d" % rank)`, "pass", 1), flags, "start atomic with create /flags/{0..6}"},
		"rewrite": {
			rewriteScript, strings.Replace(rewriteScript, "pass", "rewrite_model(io)", 1), "create /stamp atomic with write /model",
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.writeFile("a.star", test.accepted)
			w.writeRisks("a.star")
			arguments := []string{"check", "a.star", "--skip-fix-tests", "--accepted-risks", "risks.txt"}
			w.runCommand(0, arguments...)
			w.writeFile("a.star", test.regressed)
			w.requireText(w.runCommand(1, arguments...).stdout, "Not accepted", test.expectedRule)
		})
	}
}
