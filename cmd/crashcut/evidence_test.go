package main

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// markedScript does not sync /b.
const markedScript = `
required = []
def require_file(path):
    required.append(path)
require_file("/a")
require_file("/b")
def run(io, rank):
    for step, path in enumerate(["/a", "/b"]):
        file = io.create(path)
        io.write(file, 0, "data")
        if step == 0:
            io.fsync(file)
        io.fsync_dir("/")
        io.mark("saved %d" % step)
def check(io):
    for step, path in enumerate(required):
        if io.reached("saved %d" % step):
            io.expect(path, 0, "data")
`

// journalScript removes the journal before its repair is durable. ASSERTION detects that in restart or in check.
const journalScript = `
def setup(io):
    io.close(io.create("/journal"))
    io.close(io.create("/data"))
def run(io, rank):
    io.mkdir("/output")
def restart(io):
    if io.exists("/journal"):
        io.write(io.open("/data"), 0, "data")
        io.unlink("/journal")
ASSERTION
`

func TestVerifyDistinguishesFixesFromWeakerChecks(t *testing.T) {
	testutil.SkipLongTest(t)
	const assertion, removal = `    if not io.holds("/data", 0, "data"): fail("lost")`, `io.unlink("/journal")`
	const sync = `io.fsync(io.open("/data")); ` + removal
	type edit struct {
		replacements []string
		expectedText string
	}
	for script, edits := range map[string][]edit{
		markedScript: {
			{[]string{"step == 0", "True"}, "fixed:"},
			{[]string{"io.mark", "step == 0 and io.mark"}, "mark saved 1"},
			{[]string{`require_file("/b")`, "", "io.mark", "io.barrier(); io.mark"}, "workload, check"},
		},
		strings.Replace(journalScript, "ASSERTION", assertion, 1): {
			{[]string{removal, sync}, "fixed:"},
			{[]string{assertion, ""}, "workload, restart"},
		},
		strings.Replace(journalScript, "ASSERTION", "def check(io):\n    if io.exists('/journal'): return\n"+assertion, 1): {
			{[]string{removal, `file = io.open("/data"); io.fsync(file); ` + removal}, "fixed:"},
			{[]string{"def restart", "def unused"}, "workload, restart"},
		},
	} {
		t.Run("", func(t *testing.T) {
			w := newWorkspace(t)
			w.writeFile("a.star", script)
			w.runCommand(1, "check", "a.star", "--skip-fix-tests", "--witness-directory", "witnesses")
			for _, edit := range edits {
				w.writeFile("a.star", strings.NewReplacer(edit.replacements...).Replace(script))
				expectedStatus := 3
				if edit.expectedText == "fixed:" {
					expectedStatus = 0
				}
				w.requireText(w.runCommand(expectedStatus, "verify", w.findWitness("witnesses"), "--workload", "a.star").stdout, edit.expectedText)
			}
		})
	}
}
