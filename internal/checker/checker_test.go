package checker

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/test/testutil"
)

// startRunner returns a runner of the shell script, and an image with the file /a.
func startRunner(t testing.TB, script string) (*Runner, *image.Image) {
	t.Helper()
	setup := []trace.Event{{Op: trace.Create, Path: "/a"}, {Op: trace.Write, Path: "/a", Data: []byte("content")}}
	g, err := persistence.Build(tracetest.NewSingleServer(trace.DefaultModel, setup, nil))
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	runner, err := Start(t.Context(), sandbox.Launcher{ScratchDirectory: directory}, []byte("#!/bin/sh\n"+script), filepath.Join(directory, "image with spaces"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { runner.Close() })
	runner.Reference = Reference{g, image.NewBuilder(g).Build}
	return runner, runner.Reference.BuildFiles(g.NewSet())
}

func TestEachRunSeesAFreshImageAndOutput(t *testing.T) {
	runner, img := startRunner(t, `cat "$1"/*/* "$2"; echo " $1"; echo changed | tee "$1"/*/a >"$1/extra"; rm "$2"; exit 3`)
	for _, output := range []string{" long output", " short"} {
		failure, err := runner.Run(img, []byte(output))
		if err != nil || failure == nil {
			t.Fatalf("failure %v, error %v", failure, err)
		}
		if expected := "content" + output + " IMAGE"; failure.Message != expected || failure.Damage != "checker exits with status 3" {
			t.Fatalf("failure %+v, expected the message %q", *failure, expected)
		}
	}
}

func TestRemovalByAnotherProgramIsNoVerdict(t *testing.T) {
	signalDirectory := t.TempDir()
	runner, img := startRunner(t, `cd "`+signalDirectory+`"; touch started; until [ -e removed ]; do sleep 0.01; done; cat "$1"/*/a`)
	errs := make(chan error)
	go func() { _, err := runner.Run(img, nil); errs <- err }()
	testutil.WaitUntil(t, "the checker runs", func() bool { _, err := os.Stat(signalDirectory + "/started"); return err == nil })
	err := errors.Join(os.Remove(filepath.Join(runner.imageDirectory, img.GetServerName(0), "a")), os.WriteFile(signalDirectory+"/removed", nil, 0o600))
	if runErr := <-errs; err != nil || !errors.Is(runErr, image.ErrEntryRemoved) {
		t.Errorf("the removal gave the error %v, and the run %v", err, runErr)
	}
}

func TestExitStatuses(t *testing.T) {
	for script, expected := range map[string]string{
		"exit 0": "pass", "exit 1": "fail", "kill -SEGV $$": "fail",
		"kill -KILL $$": "retry", "kill -KILL $PPID": "retry", "echo x >/dev/full || cat /dev/zero >/dev/full": "retry",
		"./missing-program": "missing", `[ "$(missing-program)" = ok ]`: "missing", "! missing-program | grep corrupt": "missing",
		"bash -c missing-program || exit 1": "missing", "sh /missing/script.sh": "missing", "env missing-program || exit 1": "missing",
		`rm "$1"/*/a`: "pass", `mv "$1"/* "$1/moved" && rm "$1/moved/a"`: "pass", `rm -r "$1"`: "pass", `mv "$1" "$1.moved"`: "pass",
		`cat "$1/absent"`: "fail", `cat <"$1/absent"`: "fail", "echo 'key 7: not found'; exit 1": "fail",
	} {
		runner, img := startRunner(t, script)
		failure, err := runner.Run(img, nil)
		actual := "pass"
		switch {
		case errors.Is(err, job.ErrMissingProgram):
			actual = "missing"
		case err != nil:
			actual = "retry"
		case failure != nil:
			actual = "fail"
		}
		if actual != expected {
			t.Errorf("%q: %s (%v, %v), expected %s", script, actual, failure, err, expected)
		}
	}
}

func TestTimeoutIsNoVerdict(t *testing.T) {
	runner, img := startRunner(t, "sleep 600")
	runner.Timeout = 100 * time.Millisecond
	failure, err := runner.Run(img, nil)
	if _, isFinal := errors.AsType[*protocol.TargetError](err); failure != nil || err == nil || isFinal || !strings.Contains(err.Error(), "did not finish") {
		t.Fatalf("failure %v and error %v, expected a timeout", failure, err)
	}
}

func TestReadProgramNamesTheCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "checker")
	for content, expected := range map[string]string{"#!/bin/sh\r\n": "CRLF", "\ufeff#!/bin/sh\n": "byte order mark", "exit 0\n": "#!", "": "#!"} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadProgram(path); err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), path) {
			t.Errorf("%q: error %v, expected the path and %q", content, err, expected)
		}
	}
}
