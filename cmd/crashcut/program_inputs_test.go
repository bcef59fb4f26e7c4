package main

import (
	"os"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestGoProgramKeepsItsArgumentsAndItsScript(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.runShell(`go build -C "$1" -buildvcs=false -o "$PWD/fields" ./cmd/crashcut/testdata/fields`)
	w.runCommand(0, "record", "--output", "arguments.trace", "--", "./fields", "-fields=2")
	w.requireText(w.runCommand(1, "check", "arguments.trace").stdout, "field 1 is damaged")
	refusal := w.runCommand(2, "record", "--output", "environment.trace", "--", "env", "EXTRA_FIELDS=x", "./fields")
	w.requireText(refusal.stderr, "the environment variable EXTRA_FIELDS,")
	w.runCommand(0, "record", "--env", "EXTRA_FIELDS=xx", "--output", "environment.trace", "--", "./fields")
	w.requireText(w.runCommand(1, "check", "environment.trace").stdout, "field 2 is damaged")
	refusal = w.runCommand(2, "record", "--env", "UNSET_VARIABLE", "--output", "unset.trace", "--", "./fields")
	w.requireText(refusal.stderr, "UNSET_VARIABLE")
	w.runCommand(0, "record", "--output", "exit.trace", "--", "./fields", "-exit")
	w.requireText(w.runCommand(3, "check", "exit.trace").stdout, "exit status 1")
	w.writeFile("settings", "x")
	refusal = w.runCommand(2, "record", "--output", "file.trace", "--", "./fields", w.getPath("settings"))
	w.requireText(refusal.stderr, "--sandbox-read")
	w.runCommand(0, "record", "--sandbox-read", "settings", "--output", "file.trace", "--", "./fields", w.getPath("settings"))
	checkArguments := []string{"check", "--sandbox-read", "settings", "--cache-directory", "cache", "file.trace"}
	w.requireText(w.runCommand(1, checkArguments...).stdout, "field 1 is damaged")
	w.requireText(w.runCommand(3, "check", "file.trace").stdout, "--sandbox-read")
	w.writeFile("settings", "")
	w.runCommand(3, checkArguments...)
	w.writeFile("settings", "x")
	w.runCommand(0, "record", "--sandbox-read", ".", "--output", "directory.trace", "--", "./fields", w.getPath("settings"))
	w.runCommand(1, "check", "--sandbox-read", ".", "directory.trace")
	w.runShell("rm settings")
	w.runCommand(3, "check", "--sandbox-read", ".", "directory.trace")

	w.writeFile("check.star", "def check(io):\n    if io.reached('saved'):\n        io.expect('/field.1', 0, b'hello')\n")
	w.runCommand(0, "record", "--output", "check.trace", "check.star", "--", "./fields", "-fields=3")
	w.requireText(w.runCommand(1, "check", "check.trace").stdout, "field 2 is damaged")
	w.writeFile("restart.star", "def restart(io):\n    io.close(io.open('/field.0'))\n")
	w.runCommand(0, "record", "--output", "restart.trace", "restart.star", "--", "./fields")
	w.requireText(w.runCommand(1, "check", "restart.trace").stdout, "restart.star:2")
}

func TestGoProgramWritesOnlyToItsOwnDirectory(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.runShell(`go build -C "$1" -buildvcs=false -o "$PWD/fields" ./cmd/crashcut/testdata/fields`)
	w.runCommand(0, "record", "--output", "log.trace", "--", "./fields", "-fields=2", "-log=run.log")
	w.requireText(w.runCommand(1, "check", "log.trace").stdout, "field 1 is damaged")
	refusal := w.runCommand(2, "record", "--output", "log.trace", "--", "./fields", "-log="+w.getPath("run.log"))
	w.requireText(refusal.stderr, "can write only to its empty working directory")
	w.runShell("test ! -e run.log")
}

func TestGoProgramNamesShortVariables(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	for _, buildFlags := range []string{"", "-ldflags=-s"} {
		w.runShell(`go build -C "$1" -buildvcs=false ` + buildFlags + ` -o "$PWD/fields" ./cmd/crashcut/testdata/fields`)
		for _, name := range []string{"SYNC", "DIR", "PORT", "MODE", "SIZE"} {
			refusal := w.runCommand(2, "record", "--output", "short.trace", "--", "env", name+"=x", "./fields")
			w.requireText(refusal.stderr, "the environment variable "+name+",")
		}
		w.runCommand(0, "record", "--output", "short.trace", "--", "env", "TERM=x", "USER=x", "CI=x", "TZ=x", "DEBUG=x", "_=x", "XDG_CONFIG_HOME=x", "GOROOT=x", "./fields")
	}
}

func TestGoProgramCreatesATemporaryDirectoryThatTheMachineHas(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.runShell(`go build -C "$1" -buildvcs=false -o "$PWD/fields" ./cmd/crashcut/testdata/fields`)
	directory := testutil.RequireValue(os.MkdirTemp("/tmp", "fields-"))(t) //nolint:usetesting // TMPDIR may be another directory.
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	w.runShell("mkdir " + directory + "/logs; echo earlier >" + directory + "/logs/note; touch " + directory + "/logs/other")
	w.runCommand(0, "record", "--output", "log.trace", "--", "./fields", "-log-directory="+directory+"/logs")
	w.requireText(w.runCommand(1, "check", "log.trace").stdout, "field 0 is damaged")
	w.runShell("grep -q earlier " + directory + "/logs/note")
	refusal := w.runCommand(2, "record", "--output", "log.trace", "--", "./fields", directory+"/logs")
	w.requireText(refusal.stderr, "which its sandbox hides")
}

func TestSnapshotsListSymbolicLinks(t *testing.T) {
	w := newWorkspace(t)
	w.runShell("mkdir data")
	w.writeFile("check.star", "def check(io):\n    if io.reached('saved') and len(io.list_dir('/disk')) < len(io.list_dir('/.final/disk')):\n"+
		"        fail('a name is lost')\n")
	w.runCommand(0, "trace", "--server", "disk=data", "--checker", "check.star", "--output", "link.trace",
		"--", "sh", "-c", "ln -s step data/latest; echo saved")
	w.requireText(w.runCommand(1, "check", "link.trace").stdout, "a name is lost")
}

func TestSanitizedCheckerPassesTraceWithoutEvents(t *testing.T) {
	testutil.RequirePrograms(t, "cc")
	w := newWorkspace(t)
	w.runShell("mkdir data; echo 'int main(void) { return 0; }' | cc -fsanitize=address -o check -x c -")
	w.runCommand(0, "trace", "--stripefs", "disk=data", "--checker", "check", "--output", "empty.trace", "--", "true")
	w.runCommand(0, "check", "empty.trace")
}

func TestImportRefusesEventsThatNoImageCanHold(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("check.sh", "#!/bin/sh\n")
	for event, expected := range map[string]string{
		`"op":"setxattr","path":"/","name":"size","data":"aGk="`: "expected user.NAME",
		`"op":"symlink","path":"/link","target":"../../x"`:       "leads out of",
	} {
		w.writeFile("events.jsonl", `{"format":"crashcut-trace","version":1,"servers":[{"name":"s0"}]}`+"\n"+`{"process":"s0",`+event+"}\n")
		w.requireText(w.runCommand(2, "import", "events.jsonl", "--checker", "check.sh", "--output", "events.trace").stderr, expected)
	}
}
