package main

import (
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestTotalsCountInvalidInputs(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	w.writeFile("syntax.star", "def run(io, rank:\n")
	for _, command := range []string{"check", "submit"} {
		text := w.runCommand(2, command, "in/fixed.star", "syntax.star", "absent.trace", "--junit", "r.xml", "--html", "r.html").stdout
		w.requireText(text, "3 jobs: 1 passed, 2 error", "ERROR syntax", "ERROR absent.trace")
		w.requireText(w.readFile("r.xml"), `tests="3" failures="0" errors="2"`, "syntax.star:1")
		w.requireText(w.readFile("r.html"), "syntax.star:1", "absent.trace: no such file")
	}
}
