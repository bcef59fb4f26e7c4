package observer

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/test/testutil"
)

func TestBytesOfALargeReadCountOnlyIfTheyAreUsed(t *testing.T) {
	testutil.RequirePrograms(t, "cc")
	const length, middle = 1 << 20, 1 << 19
	programPath := filepath.Join(t.TempDir(), "reader")
	if output, err := exec.Command("cc", "-w", "-pthread", "-o", programPath, "testdata/large_read.c").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for mode, expected := range map[string]struct {
		isUsed bool
		output string
	}{
		"free": {false, ""}, "magic": {false, "m"}, "copy": {false, "m"}, "idle-thread": {false, ""}, "exit": {false, ""},
		"load": {true, "x"}, "load-copy": {true, "x"}, "write": {true, "x"}, "heap-copy": {true, "x"}, "fork": {true, "x"},
		"thread-load": {true, "x"}, "thread-write": {true, "x"}, "own-fault": {true, "caught"},
	} {
		directory := t.TempDir()
		runChecker := startObserver(t, directory, "exec "+programPath+" "+mode)
		content := make([]byte, length)
		content[0], content[middle] = 'm', 'x'
		if err := os.WriteFile(directory+"/image/d/large", content, 0o600); err != nil {
			t.Fatal(err)
		}
		run, output := runChecker(Request{})
		isRecorded := func(offset int64) bool {
			return slices.ContainsFunc(run.Accesses, func(a image.Access) bool {
				return a.Kind == image.ContentAccess && a.Path == "/d/large" && a.Offset <= offset && offset < a.Offset+a.Length
			})
		}
		if run.Status != 0 || run.MachineFault != "" || output != expected.output || isRecorded(middle) != expected.isUsed || !isRecorded(0) || !isRecorded(length) {
			t.Errorf("%s gives %+v and the output %q, expected %+v", mode, run, output, expected)
		}
	}
}
