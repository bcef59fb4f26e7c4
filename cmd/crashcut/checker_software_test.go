package main

import (
	"os"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// createEnvironment makes a conda environment with one package, whose program "reader" runs script.
func (w *workspace) createEnvironment(name, packageName, script string) {
	for _, directory := range []string{"bin", "conda-meta"} {
		w.requireSuccess(os.MkdirAll(w.getPath(name+"/"+directory), 0o755))
	}
	w.writeFile(name+"/conda-meta/"+packageName+".json", "{}")
	w.requireSuccess(os.WriteFile(w.getPath(name+"/bin/reader"), []byte("#!/bin/sh\n"+script+"\n"), 0o755))
}

func TestCheckerRunsOnlyWithTheSoftwareOfItsSubmitter(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.createEnvironment("old", "reader-1", "exit 0")
	w.createEnvironment("new", "reader-2", `[ "$LEVEL" != strict ] || ! grep -q saved "$2" || grep -q hi "$1/s0/a"`)
	w.writeFile("events.jsonl", unsyncedEvents)
	w.writeFile("checker", "#!/bin/sh\nexec reader \"$@\"\n")
	w.runCommand(0, "import", "events.jsonl", "--checker", "checker", "--output", "job.trace")
	w.startCommand("cluster", "up", "--coordinators", "1", "--workers", "1", "--data-directory", "cluster", "--sandbox-read", w.getPath("old"))
	w.environment = append(w.environment, "PATH="+w.getPath("new/bin")+":"+os.Getenv("PATH"))
	submit := []string{"submit", "--config", "cluster/client.json", "job.trace"}
	w.runCommand(0, append(submit, "--environment", "new")...)

	w.environment = append(w.environment, "LEVEL=strict")
	w.runCommand(1, "check", "job.trace")
	w.runCommand(0, append(submit, "--environment", "new")...) // Only the reader names the variable, so it stays here.
	w.requireText(w.runCommand(1, append(submit, "--environment", "new", "--variable", "LEVEL")...).stdout, "checker gets: LEVEL")
	w.requireText(w.runCommand(2, append(submit, "--variable", "UNSET_LEVEL")...).stderr, "UNSET_LEVEL")
	w.requireText(w.runCommand(3, submit...).stdout, "differ from the submitter's", "--environment DIR")
	w.runCommand(0, append(submit, "--unpinned")...)
	w.requireText(w.runCommand(2, append(submit, "--environment", "cluster")...).stderr, "conda-meta or pyvenv.cfg")
}

func TestRejectionOfTheUncrashedFilesIsAnError(t *testing.T) {
	w := newWorkspace(t)
	w.importChecker("job", `[ ! -e "$1/s/b" ] || { echo unknown option; exit 1; }`)
	for _, engine := range []string{"classes", "explicit"} {
		output := w.runCommand(5, "check", "--engine", engine, "job.trace").stdout
		if w.requireText(output, "without a crash", "unknown option"); strings.Contains(output, "finding") {
			t.Errorf("--engine %s reports a finding:\n%s", engine, output)
		}
	}
}
