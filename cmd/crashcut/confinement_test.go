package main

import (
	"os"
	"path/filepath"
	"testing"
)

// importChecker writes NAME.trace, which creates /a, with a shell script as its checker.
func (w *workspace) importChecker(name, script string) {
	w.writeFile("events.jsonl", `{"format": "crashcut-trace", "version": 1, "servers": [{"name": "s"}]}
{"process": "s", "op": "create", "path": "/a"}
{"process": "s", "op": "create", "path": "/b"}
`)
	w.writeFile("checker.sh", "#!/bin/sh\n"+script)
	w.runCommand(0, "import", "events.jsonl", "--checker", "checker.sh", "--output", name+".trace")
}

func TestCheckersAreConfinedLocally(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("live", "content")
	w.importChecker("job", `{ true >"`+w.getPath("live")+`"; true >"$1/../../live"; } 2>/dev/null; [ ! -e "$1/s/a" ] || [ -e "$1/s/b" ]`)
	w.runCommand(1, "check", "job.trace", "--witness-directory", "witnesses")
	witnesses, err := filepath.Glob(w.getPath("witnesses/*"))
	w.requireSuccess(err)
	w.runCommand(1, "replay", witnesses[0], "--output-directory", ".")
	w.requireText(w.readFile("live"), "content")
	w.readFile("recovered/s/a")
}

func TestHiddenFileIsNoVerdict(t *testing.T) {
	w := newWorkspace(t)
	w.requireSuccess(os.Mkdir(w.getPath("tools"), 0o755))
	w.writeFile("tools/validate.sh", "exit 0")
	w.importChecker("job", "exec sh "+w.getPath("tools/validate.sh"))
	w.requireText(w.runCommand(5, "check", "job.trace").stdout, "--sandbox-read")
	w.runCommand(0, "check", "job.trace", "--sandbox-read", "tools")
	w.runCommand(0, "check", "job.trace", "--disable-sandbox")
	w.environment = append(w.environment, "PATH="+w.getPath("tools")+":"+os.Getenv("PATH"))
	w.runCommand(0, "check", "job.trace")
}

func TestAbsoluteLinksResolveInsideTheImage(t *testing.T) {
	w := newWorkspace(t)
	for _, name := range []string{"links", "data"} {
		w.requireSuccess(os.Mkdir(w.getPath(name), 0o755))
	}
	w.writeFile("data/v1", "old")
	w.requireSuccess(os.Symlink("../data/v1", w.getPath("links/current")))
	w.writeFile("checker.sh", "#!/bin/sh\n"+`value=$(cat "$1/a/current"); : >"$1/a/current"; [ "$value" = old ] || [ "$value" = new ]`)
	arguments := []string{"trace", "--server", "a=links", "--server", "b=data", "--checker", "checker.sh", "-o", "link.trace", "sh", "-c"}
	publish := "; ln -s " + w.getPath("data/v2") + " links/next; mv -T links/next links/current"
	w.runCommand(0, append(arguments, "printf new >data/v2"+publish)...)
	w.runCommand(1, "check", "link.trace", "--disable-sandbox")
	w.requireText(w.readFile("data/v2"), "new")

	w.runCommand(0, append(arguments, "true"+publish)...)
	w.runCommand(0, "check", "link.trace")

	w.requireText(w.runCommand(2, append(arguments, "ln -s "+w.getPath("in")+" data/input")...).stderr, "input", "--exclude")
}
