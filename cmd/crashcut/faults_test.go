package main

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/test/testutil"
)

// syncingScript has a placeholder for the sync of its file.
const syncingScript = `
def setup(io):
    io.create("/state", stripe_count = 1)

def run(io, rank):
    file = io.open("/state")
    io.write(file, 0, io.pattern("state", %d))
    %s
    io.mark("saved")

def check(io):
    if io.reached("saved"):
        io.expect("/state", 0, io.pattern("state", 100))
`

func TestIgnoredErrorFailsOnlyWithFaults(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writeFile("ignored.star", fmt.Sprintf(syncingScript, 100, "io.attempt(io.fsync, file)"))
	w.writeFile("handled.star", fmt.Sprintf(syncingScript, 100, "io.fsync(file)"))
	w.requireText(w.runCommand(0, "check", "ignored.star").stdout, "no server, disk call or rank fails")
	w.requireText(w.runCommand(0, "check", "handled.star", "--faults", faults.AllKinds).stdout,
		"PASSED", "a server restarts", "a disk call fails", "a rank is killed")

	local := w.parseReports(w.runCommand(1, "check", "ignored.star", "--faults", faults.AllKinds, "--json").stdout, 1)[0]
	if len(local.Findings) != 1 || local.Findings[0].Title != "check failed if fsync fails in run" || local.States.Validate() != nil {
		t.Fatalf("the report is %+v, expected one finding for the fsync", local)
	}
	w.startCluster()
	submitted := w.runCommand(1, "submit", "ignored.star", "--faults", faults.AllKinds, "--json", "--witness-directory", "out")
	if actual, expected := w.encodeResults(w.parseReports(submitted.stdout, 1)...), w.encodeResults(local); actual != expected {
		t.Errorf("the cluster's report is %s, expected %s", actual, expected)
	}
	w.requireText(w.runCommand(1, "replay", w.findWitness("out")).stdout, local.Findings[0].Fault)
	w.requireText(w.runCommand(1, "verify", w.findWitness("out")).stdout, "is present")
	w.writeFile("baseline.json", submitted.stdout)
	w.requireText(w.runCommand(0, "check", "ignored.star", "--baseline", "baseline.json").stdout, "changed: --faults")
	w.requireText(w.runCommand(2, "check", "ignored.star", "--faults", "reboot").stderr, "--faults", "rank-kill")
}

func TestReportStatesWhichFaultsItOmits(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("unsynced.star", fmt.Sprintf(syncingScript, 100, "pass"))
	w.requireText(w.runCommand(1, "check", "unsynced.star", "--faults", "io-error").stdout, "1 finding", "passes without them")
	w.writeFile("large.star", fmt.Sprintf(syncingScript, 60_000, "io.fsync(file)"))
	w.requireText(w.runCommand(0, "check", "large.star", "--faults", "server-restart").stdout, "BOUNDED", "one disk call")
}

// handlerScript has a placeholder for a statement that only a fault reaches.
const handlerScript = `
def run(io, rank):
    if io.attempt(io.write, io.create("/temporary"), 0, "new"):
        %s
        io.mark("aborted")
        return
    io.rename("/temporary", "/result")

def check(io):
    if io.reached("aborted") and io.exists("/result"):
        fail("an aborted job has a result")
`

func TestErrorHandlerIsEvaluated(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("correct.star", fmt.Sprintf(handlerScript, "pass"))
	w.runCommand(0, "check", "correct.star", "--faults", "io-error")
	w.writeFile("typo.star", fmt.Sprintf(handlerScript, `{}["key"]`))
	w.requireText(w.runCommand(1, "check", "typo.star", "--faults", "io-error").stdout, "[application] script error if write fails", "typo.star:4")
}

// A sync without changes once made a metadata server forget that the local directory was new.
func TestDirectoryWhoseFirstEntryHasFailedIsSyncedLater(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("empty.star", `
def setup(io):
    io.mkdir("/a")

def run(io, rank):
    io.attempt(io.mkdir, "/a/b")
    io.fsync_dir("/a")
`)
	w.runCommand(0, "check", "empty.star", "--faults", "io-error", "--metadata-model", "unordered")
}

func TestFailedSyncInsideATruncateLosesNoWriteSilently(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("trim.star", `
def setup(io):
    io.write(io.create("/file", stripe_count = 1), 0, io.pattern("old", 5000))

def run(io, rank):
    file = io.open("/file")
    io.write(file, 0, io.pattern("new", 100))
    io.attempt(io.truncate, file, 4500)
    io.fsync(file)
`)
	w.runCommand(0, "check", "trim.star", "--faults", "io-error", "--storage-model", "ext4-writeback")
}

func TestPollOutlastsTheRestartableServers(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writeFile("poll.star", `
ranks = 2

def run(io, rank):
    if rank == 0:
        file = io.create("/data")
        io.write(file, 0, "x")
        io.fsync(file)
        io.fsync_dir("/")
        io.create("/ready")
    for _ in range(10):
        if io.exists("/ready"):
            return
    fail("timeout")
`)
	w.runCommand(0, "check", "poll.star", "--faults", "server-restart")
}

const ignoringProgram = `package main

import "lakemoor.example/crashcut/stripefs"

func main() {
	session, _ := stripefs.Connect()
	if file, err := session.Open("/state"); err == nil && file.WriteAt([]byte("new"), 0) == nil {
		_ = file.Sync()
		session.Mark("saved")
	}
}
`

func TestGoProgramIsRecordedWithFaults(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writeFile("main.go", ignoringProgram)
	w.runShell(`cp "$1/go.mod" "$1/go.sum" .
		go mod edit -module model.example -require lakemoor.example/crashcut@v0.0.0 -replace "lakemoor.example/crashcut=$1"
		go build -buildvcs=false -o model .`)
	w.writeFile("check.star", `
def setup(io):
    io.create("/state", stripe_count = 1)

def check(io):
    if io.reached("saved"):
        io.expect("/state", 0, "new")
`)
	w.runCommand(0, "record", "--output", "plain.trace", "check.star", "--", "./model")
	w.runCommand(0, "check", "plain.trace")
	w.requireText(w.runCommand(2, "check", "plain.trace", "--faults", "io-error").stderr, "crashcut record")
	w.runCommand(0, "record", "--faults", faults.AllKinds, "--output", "faults.trace", "check.star", "--", "./model")
	w.requireText(w.runCommand(1, "check", "faults.trace", "--witness-directory", "out").stdout,
		"; 1 finding", "check failed if fsync fails in main.main", "a server restarts", "a rank is killed")
	w.runCommand(1, "replay", w.findWitness("out"))
}
