package observer

import (
	"encoding/gob"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/test/testutil"
)

// startObserver returns a function that runs the shell script in an image with the files d/a, d/b and d/zeros below directory.
func startObserver(t *testing.T, directory, script string) func(Request) (run Run, output string) {
	getPath := func(name string) string { return filepath.Join(directory, name) }
	command := sandbox.NewUnconfinedCommand(t.Context(), directory, ProgramPath,
		ListArguments(getPath("checker"), getPath("image"), getPath("stdout"), getPath("log"), getPath("work"))...)
	command.Stderr = t.Output()
	requests := gob.NewEncoder(testutil.RequireValue(command.StdinPipe())(t))
	replies := gob.NewDecoder(testutil.RequireValue(command.StdoutPipe())(t))
	if err := errors.Join(
		os.MkdirAll(getPath("image/d"), 0o700), os.Mkdir(getPath("work"), 0o700), os.WriteFile(getPath("stdout"), nil, 0o600),
		os.WriteFile(getPath("image/d/a"), []byte("0123456789"), 0o600), os.WriteFile(getPath("image/d/b"), []byte("b"), 0o600),
		os.WriteFile(getPath("image/d/zeros"), append(make([]byte, 8192), 1), 0o600),
		os.WriteFile(getPath("checker"), []byte("#!/bin/sh\ncd \"$1/d\"\n"+script), 0o700), command.Start(),
	); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	return func(request Request) (run Run, output string) {
		if err := errors.Join(requests.Encode(request), replies.Decode(&run)); err != nil {
			t.Fatal(err)
		}
		return run, strings.Join(strings.Fields(string(testutil.RequireValue(os.ReadFile(getPath("log")))(t))), " ")
	}
}

func TestAccessesAreExact(t *testing.T) {
	const script = "test -r absent; dd if=a bs=2 skip=3 count=1 status=none; exit 5"
	run, output := startObserver(t, t.TempDir(), script)(Request{})
	actual := slices.DeleteFunc(run.Accesses, func(access image.Access) bool { return access.Kind == image.StatusAccess })
	expected := []image.Access{
		{Kind: image.LookupAccess, Path: "/d"}, {Kind: image.LookupAccess, Path: "/d/absent"}, {Kind: image.LookupAccess, Path: "/d/a"},
		{Kind: image.ContentAccess, Path: "/d/a", Offset: 6, Length: 2},
	}
	if run.Status != 5 || run.HasModifiedImage || output != "67" || !slices.Equal(actual, expected) {
		t.Errorf("the run is %+v with the output %q, expected the accesses %v", run, output, expected)
	}
}

func TestRequestSetsTheMetadata(t *testing.T) {
	runChecker := startObserver(t, t.TempDir(), "ls -t; ls -tc; stat -c %b zeros; stat -c %s .")
	for request, expected := range map[Request]string{
		{HasExactBlocks: true}: "zeros b a zeros b a 8 4096",
		{ReversesTimes: true}:  "a b zeros a b zeros 24 4096",
		{NewestPath: "/d/b"}:   "b a zeros b a zeros 24 4096",
	} {
		run, output := runChecker(request)
		if output != expected || !slices.Equal(run.TimedPaths, []string{"/d/a", "/d/b", "/d/zeros"}) {
			t.Errorf("%+v gives %q and the timed paths %q, expected %q", request, output, run.TimedPaths, expected)
		}
	}
}

func TestLoadOfABlockCountIsSeenInAnyProgram(t *testing.T) {
	for script, expected := range map[string]bool{
		"test -s a; cksum zeros; ls -s": false, "du a": true, "ls -s | cat": true, "find . -printf %b": true,
	} {
		if run, _ := startObserver(t, t.TempDir(), script)(Request{}); run.UsesBlocks != expected {
			t.Errorf("%s: UsesBlocks is %v", script, run.UsesBlocks)
		}
	}
}

func TestForkThatNamesItsTemplateIsRepeatedAsANewProcess(t *testing.T) {
	directory := t.TempDir()
	runChecker := startObserver(t, directory, "")
	script := "#!/bin/sh\ntest -e " + ForkPointPath + "; cd \"$1/d\"; cat /proc/$$/cwd/b"
	if err := os.WriteFile(filepath.Join(directory, "checker"), []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	first, _ := runChecker(Request{AllowsFork: true})
	if second, output := runChecker(Request{AllowsFork: true}); !first.MustRepeat || second.MustRepeat || output != "b" {
		t.Errorf("the runs are %+v and %+v, with the output %q", first, second, output)
	}
}

func TestFailedAllocationIsReported(t *testing.T) {
	// A tmpfs refuses a size above its limit at once, without allocating any of it.
	var status unix.Statfs_t
	_, err := exec.LookPath("fallocate")
	err = errors.Join(err, unix.Statfs("/dev/shm", &status))
	if err != nil || status.Type != unix.TMPFS_MAGIC || status.Blocks == 0 || status.Flags&unix.ST_NOEXEC != 0 {
		t.Skip("the test needs the program fallocate, and a limited, executable tmpfs at /dev/shm")
	}
	directory := testutil.RequireValue(os.MkdirTemp("/dev/shm", "observer"))(t)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	run, _ := startObserver(t, directory, `fallocate -l 1P "$TMPDIR/large" 2>/dev/null; true`)(Request{})
	if unix.Errno(run.ResourceError) != unix.ENOSPC {
		t.Errorf("the run is %+v, expected ENOSPC", run)
	}
}
