package main

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestStatusPrintsTheAssumptions(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	w.writeFile("sets.star", `def run(io, rank):
    io.create("/a")

def check(io):
    names = set(io.list_dir("/"))
    if names:
        fail("a file exists")
`)
	jobID := strings.TrimSpace(w.runCommand(0, "submit", "--detach", "sets.star").stdout)
	w.requireText(w.runCommand(1, "wait", "--json", jobID).stdout, "assumptions")
	w.requireText(w.runCommand(0, "status", "--json", jobID).stdout, "assumptions")
}
