package mutants

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

func newTimeImport(file string) []overlay.Edit {
	return []overlay.Edit{{File: file, Old: `"syscall"`, New: `"syscall"; "time"`}}
}

// No recording reaches the statements, and the handler reaches their function only through an interface.
func TestRealClockInAServerIsRefused(t *testing.T) {
	testutil.SkipLongTest(t)
	for name, statement := range map[string]string{
		"AfterFunc": "time.AfterFunc(time.Hour, func() {})",
		"Since":     "println(time.Since(time.Time{}))",
		"Now":       "panic(time.Now)",
	} {
		t.Run(name, func(t *testing.T) {
			edit := newEdit(storageFile, "readChunk", "buffer :=", "if in.Length == 1<<40 { "+statement+" }; buffer :=")
			targetPath, tracePath := buildEditedTarget(t, slices.Concat(newTimeImport(storageFile), edit)), filepath.Join(t.TempDir(), "trace")
			scriptPath := writeWorkload(t, "def run(io, rank):\n    io.create('/file')\n")
			output, err := exec.CommandContext(t.Context(), targetPath, "record", "--output", tracePath, scriptPath).CombinedOutput()
			if expected := `storage.go:\d+: .* uses time\.` + name; err == nil || !regexp.MustCompile(expected).Match(output) {
				t.Errorf("got %v and %q, expected an error that matches %q", err, output, expected)
			}
		})
	}
}

// The first storage server deletes its chunks after two days.
func TestIdleSecondsReachesLateWork(t *testing.T) {
	testutil.SkipLongTest(t)
	targetPath := buildEditedTarget(t, slices.Concat(newTimeImport("stripefs/remote.go"), newEdit(
		"stripefs/remote.go", "StartServer",
		"var handler requestHandler", `startTime := host.Now()
		var runTick func() error
		runTick = func() error {
			if host.StartTimer(time.Second, runTick); host.Now().Sub(startTime) > 48*time.Hour {
				names, _ := local.List(chunksPath)
				for _, name := range names { _ = local.Unlink(chunksPath + "/" + name) }
			}
			return nil
		}
		if server == MetadataServerCount { host.StartTimer(time.Second, runTick) }
		var handler requestHandler`)))
	const source = `def run(io, rank):
    file = io.create("/file", stripe_size = 4096)
    io.write(file, 0, "x" * 40960)
    io.fsync(file)
`
	runCheck(t, exitPassed, "--target", targetPath, writeWorkload(t, "idle_seconds = 3600\n"+source))
	runCheck(t, exitFailed, "--skip-fix-tests", "--target", targetPath, writeWorkload(t, "idle_seconds = 180000\n"+source))
}
