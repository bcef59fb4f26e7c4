package mutants

import (
	"testing"

	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

func TestFootprintWithoutAConflictOfWritesHidesNoRace(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	scriptPath := writeWorkload(t, `
ranks = 2
def setup(io):
    io.write(io.create("/data"), 0, "-----")
def run(io, rank):
    file = io.open("/data")
    for offset in range(5):
        io.write(file, offset, str(rank))
    io.barrier()
    io.fsync(file)
    io.mark("synced")
def check(io):
    if io.reached("synced") and io.read_file("/data") == b"01010":
        fail("the ranks have alternated")
`)
	runCheck(t, exitFailed, "--skip-fix-tests", scriptPath)
	targetPath := buildChangedTarget(t, overlay.Edit{
		File: "stripefs/footprint.go", Old: `b.addRange(instrument.WriteAccess, chunk,`, New: `b.addRange(instrument.UpdateAccess, chunk,`,
	})
	testutil.ExpectKnownBug(t, "the audit of footprints repeats only reads", compareCheckStatus(t, exitFailed, "--target", targetPath, scriptPath))
}

func TestCodeOfServeIsJudgedOnTheCallsOfTheScript(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	scriptPath := writeWorkload(t, `
def setup(io):
    io.mkdir("/a")
    io.mkdir("/b")
    io.write(io.create("/a/data", stripe_size = 1 << 20), 0, "data")
def run(io, rank):
    io.rename("/a/data", "/b/data")
`)
	targetPath := buildChangedTarget(t, overlay.Edit{
		File: movedFilesFile, Function: "updateMovedFiles", Old: `localPath := `,
		New: `if entry.Layout.StripeSize == 1<<20 { _ = s.disk.Unlink(getInodePath(entry.ID)) }; localPath := `,
	})
	testutil.ExpectKnownBug(t, "no recording runs on stripefs.StartProcess", compareCheckStatus(t, exitFailed, "--target", targetPath, scriptPath))
}
