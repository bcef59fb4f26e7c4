package main

import (
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

const replacedLogScript = `
def setup(io):
    io.write(io.create("/log"), 0, "old")
def run(io, rank):
    file = io.create("/log.tmp", stripe_count = 1)
    io.write(file, 0, "new")
    SYNC
    io.rename("/log.tmp", "/log")
def check(io):
    if io.read_file("/log") not in (b"old", b"new"):
        fail("damaged log")
`

func TestStatesOfFaultsReplayWithTheirVerdicts(t *testing.T) {
	testutil.SkipLongTest(t)
	for name, sync := range map[string]string{"ignored error": "io.attempt(io.fsync, file)", "failure without a fault": "pass"} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.writeFile("job.star", strings.Replace(replacedLogScript, "SYNC", sync, 1))
			for verdict, status := range map[string]int{"passed": 0, "failed": 1} {
				directory := w.TempDir()
				w.runCommand(0, "states", "job.star", "--faults", "io-error", "--verdict", verdict, "--classes", "--limit", "1000", "--witness-directory", directory)
				paths, err := filepath.Glob(filepath.Join(directory, "*.witness"))
				if w.requireSuccess(err); len(paths) < 2 {
					t.Fatalf("the list has %d %s classes, expected at least 2", len(paths), verdict)
				}
				for index := 0; index < len(paths); index += 1 + len(paths)/6 {
					w.runCommand(status, "replay", paths[index])
				}
			}
		})
	}
}
