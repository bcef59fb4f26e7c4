package main

import (
	"os"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestInputReplacesNoSiblingWithItsNameAndCheck(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	w.runCommand(0, "nodes", "drain", "worker-1", "worker-2")
	writeScript := func(directory, suffix string) string {
		if err := os.MkdirAll(w.getPath(directory), 0o700); err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(directory, "save.star")
		w.writeFile(path, "def run(io):\n    io.mkdir('/a')\n\ndef check(io):\n    io.exists('/a')\n# "+directory+"\n"+suffix)
		return path
	}
	submitScripts := func(batch string, expectedStatus, expectedJobCount int, paths ...string) {
		t.Helper()
		w.runCommand(expectedStatus, append([]string{"submit", "--detach", "--batch", batch}, paths...)...)
		w.parseReports(w.runCommand(3, "report", "--batch", batch, "--json").stdout, expectedJobCount)
	}
	const syntaxError = "def (\n"
	submitScripts("first", 2, 1, writeScript("ocean", ""), writeScript("land", syntaxError))
	submitScripts("first", 0, 2, writeScript("land", ""))

	submitScripts("second", 0, 1, writeScript("ocean", ""))
	submitScripts("second", 2, 2, writeScript("ocean", syntaxError), writeScript("land", ""))

	submitScripts("third", 0, 2, writeScript("ocean", ""), writeScript("land", ""))
	submitScripts("third", 0, 3, writeScript("ocean", ""), writeScript("ice", ""))
	submitScripts("third", 0, 3, writeScript("land", ""))
	submitScripts("third", 0, 5, writeScript("checkout/ocean", ""), writeScript("checkout/land", ""))

	submitScripts("rooted", 0, 2, "--root=.", "ocean", "land")
	submitScripts("rooted", 0, 2, "--root=checkout", "checkout/ocean", "checkout/land")
	w.requireText(w.runCommand(2, "submit", "--batch=rooted", "--root=checkout", "ocean").stderr, "ocean is not below --root")

	submitScripts("fourth", 0, 1, writeScript("ocean", ""))
	submitScripts("fourth", 2, 1, writeScript("ocean", syntaxError), writeScript("land", syntaxError))
	submitScripts("fourth", 0, 2, writeScript("land", ""))

	submitScripts("fifth", 2, 1, writeScript("ocean", ""), "river/save.star")
	submitScripts("fifth", 0, 2, writeScript("river", ""))

	submitScripts("sixth", 0, 2, writeScript("tests/ocean", ""), writeScript("tests/ocean/large", ""))
	submitScripts("sixth", 2, 3, writeScript("tests/ocean", syntaxError), writeScript("tests/ocean/large", ""), writeScript("tests", ""))
}
