package main

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// latentScripts need an fsync_dir at SYNC, which the default model hides.
var latentScripts = map[string]string{
	"create": `ranks = 2
def run(io, rank):
    file = io.create("/data.%d" % rank)
    io.write(file, 0, "data")
    io.fsync(file)
    SYNC
    io.barrier()
    io.mark("saved")
def check(io):
    if io.reached("saved"):
        for rank in range(ranks):
            io.expect("/data.%d" % rank, 0, "data")
`,
	"rename": `def setup(io):
    io.create("/old")
def run(io, rank):
    io.create("/tmp")
    io.rename("/tmp", "/new")
    SYNC
    io.unlink("/old")
def check(io):
    if not io.exists("/old") and not io.exists("/new"):
        fail("both are lost")
`,
	"restart": `def setup(io):
    io.create("/old")
def run(io, rank):
    io.mkdir("/work")
def restart(io):
    if io.exists("/old"):
        io.create("/new")
        SYNC
        io.unlink("/old")
def check(io):
    if not io.exists("/new"):
        fail("both are lost")
`,
}

func TestCallsBeforeAnObservedMarkerHaveReturned(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("a.star", `ranks = 2
def run(io, rank):
    if rank == 0:
        io.create("/data")
        io.create("/marker")
    elif io.exists("/marker"):
        io.fsync_dir("/")
        io.mark("saved")
def check(io):
    if io.reached("saved") and not io.exists("/data"):
        fail("lost")
`)
	w.runCommand(0, "check", "a.star", "--fail-on", "latent")
}

func TestLatentFindingNamesTheSyncThatAnotherModelNeeds(t *testing.T) {
	testutil.SkipLongTest(t)
	for name, expectedFix := range map[string]string{
		"create":  "Call fsync_dir on / after the create of /data.",
		"rename":  "Call fsync_dir on / after the rename of /tmp (a.star:5) and before the unlink of /old (a.star:7).",
		"restart": "Call fsync_dir on / after the create of /new (a.star:7) and before the unlink of /old (a.star:9).",
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.writeFile("a.star", strings.Replace(latentScripts[name], "SYNC", "pass", 1))
			w.requireText(w.runCommand(0, "check", "a.star", "--html", "a.html").stdout, "PASSED", "Latent", "Relies on", expectedFix)
			w.requireText(string(testutil.RequireValue(os.ReadFile(w.getPath("a.html")))(t)), expectedFix)
			w.runCommand(1, "check", "a.star", "--fail-on", "latent")
			exposed := w.parseReports(w.runCommand(1, "check", "a.star", "--model", "unordered", "--skip-fix-tests", "--json").stdout, 1)[0]
			if len(exposed.LatentFindings) > 0 {
				t.Errorf("a real failure has the latent findings %+v, expected none", exposed.LatentFindings)
			}
			w.writeFile("a.star", strings.Replace(latentScripts[name], "SYNC", `io.fsync_dir("/")`, 1))
			w.runCommand(0, "check", "a.star", "--fail-on", "latent")
		})
	}
}

func TestClusterReportsTheSameLatentFindings(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writeFile("a.star", strings.Replace(latentScripts["create"], "SYNC", "pass", 1))
	expected := w.parseReports(w.runCommand(0, "check", "a.star", "--json").stdout, 1)[0].LatentFindings
	w.startCluster()
	w.runCommand(0, "submit", "a.star", "--batch", "latent")
	actual := w.parseReports(w.runCommand(1, "wait", "--batch", "latent", "--json", "--fail-on", "latent").stdout, 1)[0].LatentFindings
	if len(actual) != 1 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the latent findings are %+v, expected the single one %+v", actual, expected)
	}
}
