package main

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

// unsyncedEvents has one state of two in which the file lacks what was reported as saved.
const unsyncedEvents = `{"format": "crashcut-trace", "version": 1, "servers": [{"name": "s0", "model": "ext4-ordered", "sector_size": 512}]}
{"process": "s0", "setup": true, "op": "create", "path": "/a"}
{"process": "s0", "op": "write", "path": "/a", "offset": 0, "data": "aGk="}
{"process": "s0", "op": "mark", "label": "saved"}
`

// importWrappedChecker writes wrapped.trace, whose checker calls the program tools/validate and hides its exit status.
func (w *workspace) importWrappedChecker() {
	w.requireSuccess(os.Mkdir(w.getPath("tools"), 0o755))
	w.writeValidator("echo ok")
	w.writeFile("events.jsonl", unsyncedEvents)
	w.writeFile("checker", "#!/bin/sh\n[ \"$('"+w.getPath("tools/validate")+"' \"$@\")\" = ok ]\n")
	w.runCommand(0, "import", "events.jsonl", "--checker", "checker", "--output", "wrapped.trace")
}

func (w *workspace) writeValidator(script string) {
	w.requireSuccess(durable.WriteExecutable(w.getPath("tools/validate"), func(content *os.File) error {
		_, err := io.WriteString(content, "#!/bin/sh\n"+script+"\n")
		return err
	}))
}

// startWorker adds a worker to the cluster. shellSetup runs first, in the worker's own mount namespace.
func (w *workspace) startWorker(name, shellSetup string, flags ...string) {
	worker := w.newCommand(
		append([]string{"worker", "--credentials", "cluster/credentials/worker.json", "--data-directory", name, "--name", name}, flags...)...)
	command := exec.Command(
		"unshare",
		append([]string{"--map-root-user", "--mount", "sh", "-c", shellSetup + ` && exec "$@"`, "sh"}, worker.Args...)...)
	command.Dir, command.SysProcAttr, command.Stderr = worker.Dir, worker.SysProcAttr, w.Output()
	w.requireSuccess(command.Start())
	w.Cleanup(func() { w.requireSuccess(errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait())) })
	testutil.WaitUntil(w.T, "worker "+name+" is listed",
		func() bool { return strings.Contains(w.runCommand(0, "nodes").stdout, "\n"+name+" ") })
}

func TestOnlyHermeticResultsAreReused(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.importWrappedChecker()
	w.startCommand("cluster", "up", "--coordinators", "1", "--workers", "1", "--data-directory", "cluster", "--sandbox-read",
		w.getPath("tools"))
	// Windows editors save the configuration as UTF-16.
	configuration, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(w.readFile("cluster/client.json"))
	w.requireSuccess(err)
	w.writeFile("client.json", configuration)
	w.runCommand(0, "record", "in/fixed.star")
	for _, command := range [][]string{{"submit", "--config", "client.json"}, {"check", "--cache-directory", "cache", "--sandbox-read", w.getPath("tools")}} {
		w.writeValidator("echo ok")
		w.runCommand(0, append(command, "wrapped.trace")...)
		w.writeValidator(`if ! grep -q saved "$2" || grep -q hi "$1/s0/a"; then echo ok; fi`)
		if output := w.runCommand(1, append(command, "wrapped.trace", "fixed.trace")...).stdout; strings.Contains(output, "Reused") {
			t.Errorf("crashcut %q reused a result:\n%s", command, output)
		}
		w.requireText(w.runCommand(0, append(command, "fixed.trace")...).stdout, "Reused")
	}
}

func TestConditionOfAWorkerIsNoVerdict(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.importWrappedChecker()
	w.startCluster() // Its workers cannot read the validator.
	w.startWorker("full", "mkdir scratch && mount -t tmpfs -o size=40k tmpfs scratch", "--scratch-directory", "scratch",
		"--sandbox-read", w.getPath("tools"))
	stopped := w.parseReports(w.runCommand(3, "submit", "wrapped.trace", "--json").stdout, 1)[0]
	if w.requireText(stopped.Error, "validate: "); stopped.Status != report.Incomplete || len(stopped.Findings) > 0 {
		t.Fatalf("without a suitable worker the report is %+v", stopped)
	}
	w.startWorker("healthy", "true", "--sandbox-read", w.getPath("tools"))
	w.runCommand(0, "resume", stopped.JobID)
	w.requireText(w.runCommand(0, "nodes").stdout, "suspended", "the scratch directory is full", "succeeded on healthy, but failed here")
	w.requireText(w.runCommand(0, "nodes", "wait").stdout, "may now be stopped")
}
