package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/count/listing"
	"lakemoor.example/crashcut/test/testutil"
)

// missingBarrierWorkload needs the global publisher. Only a delay of another rank breaks its check.
const missingBarrierWorkload = `
ranks = 3

def create_durably(io, path):
    io.create(path)
    io.fsync_dir("/")

def run(io, rank):
    create_durably(io, "/part.%d" % rank)
    if rank == publisher:
        for name in ["/header", "/index", "/done"]:
            create_durably(io, name)

def check(io):
    if io.exists("/done") and not io.exists("/part.%d" % ((publisher + 1) % ranks)):
        fail("a part is missing")
`

// placementWorkload fails only if its two directories are on different metadata servers.
const placementWorkload = `
def setup(io):
    for path in ["/snapshots", "/unrelated", "/log"]:
        io.mkdir(path)
    io.create("/log/changes")

def run(io, rank):
    io.create("/snapshots/latest")
    io.unlink("/log/changes")

def check(io):
    if not io.exists("/snapshots/latest") and not io.exists("/log/changes"):
        fail("neither the snapshot nor the log exists")
`

func TestFurtherExecutionsFindWhatTheFirstHides(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writeFile("placement.star", placementWorkload)
	for publisher := range 3 {
		w.writeFile(fmt.Sprintf("barrier%d.star", publisher), fmt.Sprint("publisher = ", publisher, missingBarrierWorkload))
	}
	w.runCommand(1, "check", ".", "--executions", "1", "--skip-fix-tests")
	w.runCommand(0, "record", ".", "--output-directory", "traces")
	reports := w.parseReports(w.runCommand(1, "check", "traces", "--json", "--witness-directory", "w").stdout, 4)
	explicitReports := w.parseReports(w.runCommand(1, "check", "traces", "--json", "--engine", "explicit").stdout, 4)
	for index, actual := range reports {
		found := actual.Findings[0]
		if found.Crash.Execution == 0 || fmt.Sprint(actual.States) != fmt.Sprint(explicitReports[index].States) {
			t.Errorf("%s: the witness is %+v, and the engines count %v and %v", actual.Name, found.Crash, actual.States, explicitReports[index].States)
		}
		w.requireText(w.runCommand(0, "count", "traces/"+actual.Name+".trace").stdout, actual.States.Total.String()+"\n")
		expected := fmt.Sprintf("rank %d's create of /done", index)
		if actual.Name == "placement" {
			expected = "directories are placed on other servers"
		}
		w.requireText(w.runCommand(1, "replay", "w/"+actual.Name+"."+found.ID+".witness").stdout, expected)
	}
	w.startCluster()
	if actual := w.parseReports(w.runCommand(1, "submit", "traces", "--json").stdout, 4); w.encodeResults(actual...) != w.encodeResults(reports...) {
		t.Errorf("the cluster reports %s, expected %s", w.encodeResults(actual...), w.encodeResults(reports...))
	}
}

func TestStatesOfAllExecutionsHaveConsecutiveIndexes(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.writeFile("barrier.star", "publisher = 0"+missingBarrierWorkload)
	w.runCommand(0, "record", "barrier.star")
	expected := w.parseReports(w.runCommand(1, "check", "barrier.trace", "--json").stdout, 1)[0].States.Passed
	for _, engine := range []string{"classes", "explicit"} {
		crashes := map[string]bool{}
		listed := w.runCommand(0, "states", "barrier.trace", "--engine", engine, "--verdict", "passed", "--limit", "10000", "--json")
		for line := range strings.Lines(listed.stdout) {
			var entry listing.Entry
			if w.requireSuccess(json.Unmarshal([]byte(line), &entry)); entry.Index.String() != fmt.Sprint(len(crashes)) {
				t.Fatalf("%s: the index %v follows %d distinct states", engine, entry.Index, len(crashes))
			}
			crashes[fmt.Sprint(entry.Crash)] = true
		}
		if fmt.Sprint(len(crashes)) != expected.String() {
			t.Errorf("%s: %d states are listed, expected %v", engine, len(crashes), expected)
		}
		w.runCommand(0, "states", "barrier.trace", "--engine", engine, "--offset", "1", "--limit", "1", "--witness-directory", engine)
		w.runCommand(1, "replay", w.findWitness(engine))
	}
}

func TestProgramIsTheCheckOfItsOwnTraces(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.runShell(`mkdir module && cd module && cp "$1/examples/gorestart/main.go" "$1/go.mod" "$1/go.sum" .
		go mod edit -module model.example -require lakemoor.example/crashcut@v0.0.0 -replace "lakemoor.example/crashcut=$1"
		go build -buildvcs=false -o ../model .`)
	w.runCommand(0, "record", "--output", "synced.trace", "--", "./model")
	w.runCommand(0, "record", "--output", "unsynced.trace", "--", "./model", "-sync=false")
	reports := w.parseReports(w.runCommand(1, "check", "synced.trace", "unsynced.trace", "--json").stdout, 2)
	for findingCount, actual := range reports {
		if len(actual.Findings) != findingCount || len(actual.Unexplorable) > 0 {
			t.Fatalf("the report is %+v, expected %d findings and no unexplorable state", actual, findingCount)
		}
	}
	w.requireText(w.runCommand(2, "check", "unsynced.trace", "--target", filepath.Join(binaryDirectory, "stripefs")).stderr, "wrong target")

	w.startCluster()
	submitted := w.parseReports(w.runCommand(1, "submit", "synced.trace", "unsynced.trace", "--json", "--witness-directory", "w").stdout, 2)
	if actual, expected := w.encodeResults(submitted...), w.encodeResults(reports...); actual != expected {
		t.Errorf("the cluster reports %s, expected %s", actual, expected)
	}
	w.runShell("rm model")
	w.requireText(w.runCommand(1, "replay", w.findWitness("w")).stdout, "has a valid checksum")
}
