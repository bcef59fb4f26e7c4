package mutants

import (
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// No default schedule empties /archive/index while /dirty exists.
func TestSecondCrashThatNeedsAnOverlapOfTwoRanksDerivesIt(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const source = `ranks = 2
def write_file(io, path):
    file = io.create(path)
    io.write(file, 0, "v1")
    io.fsync(file)
def setup(io):
    io.mkdir("/archive")
    write_file(io, "/index")
    write_file(io, "/archive/index")
def run(io, rank):
    for part in range([8, 3][rank]):
        write_file(io, "/part.%%d.%%d" %% (rank, part))
    if rank == 0:
        io.create("/dirty")
        write_file(io, "/output")
        io.unlink("/dirty")
    else:
        write_file(io, "/archive/index")
def restart(io):
    io.syncfs()
    if io.exists("/dirty") and %s:
        io.unlink("/dirty")
        write_file(io, "/index")
def check(io):
    if not io.holds("/index", 0, "v1") and not io.holds("/archive/index", 0, "v1"):
        fail("both copies are damaged")
`
	requireOneFinding(t, "--skip-fix-tests", writeWorkload(t, fmt.Sprintf(source, "True")))
	runCheck(t, exitPassed, writeWorkload(t, fmt.Sprintf(source, `io.holds("/archive/index", 0, "v1")`)))
	// Only the relaxed graph fails the assertion on the handshake, and every execution fails that on the part.
	for name, expectedCount := range map[string]int{"/handshake": 1, "/part.1.0": 2} {
		t.Run("another assertion on "+name[1:], func(t *testing.T) {
			changed := strings.NewReplacer("def run(io, rank):", `def run(io, rank):
    if rank == 0:
        write_file(io, "/handshake.tmp")
        io.rename("/handshake.tmp", "/handshake")
        io.fsync_dir("/")
        io.mkdir("/ready")
    while not io.exists("/ready"):
        pass
    io.mark("started %d" % rank)
    io.barrier()`, "[8, 3]", "[16, 3]", "def check(io):", fmt.Sprintf(`def check(io):
    if io.reached("started 1") and (%[1]q == "/handshake" or io.exists(%[1]q)):
        io.expect(%[1]q, 0, "v1")`, name)).Replace(fmt.Sprintf(source, "True"))
			if findings := runCheck(t, exitFailed, "--skip-fix-tests", writeWorkload(t, changed))[0].Findings; len(findings) != expectedCount {
				t.Errorf("findings %+v, expected %d", findings, expectedCount)
			}
		})
	}
}

func TestTwoDirectoriesOfRestartAreJoinedApartFromAThird(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const source = `ranks = %d
def make_directories(io):
    for index in range(6):
        io.attempt(io.mkdir, "/stage%%d" %% index)
    io.fsync_dir("/")
def setup(io):
    %s
def run(io, rank):
    io.barrier()
def restart(io):
    make_directories(io)
    if not io.exists("/stage3/done"):
        io.create("/stage1/result")
        io.fsync_dir("/stage1")
        io.rename("/stage1/result", "/stage2/result")
        io.create("/stage3/done")
def check(io):
    if not io.exists("/stage2/result"):
        fail("the result was not moved")
`
	for _, statement := range []string{"pass", "make_directories(io)"} {
		t.Run(statement, func(t *testing.T) {
			requireOneFinding(t, "--skip-fix-tests", writeWorkload(t, fmt.Sprintf(source, 1, statement)))
		})
	}
	t.Run("one per rank", func(t *testing.T) {
		requireOneFinding(t, "--skip-fix-tests", writeWorkload(t, fmt.Sprintf(source, 6, "make_directories(io)")))
	})
	t.Run("one per rank of 16", func(t *testing.T) {
		path := writeWorkload(t, strings.Replace(fmt.Sprintf(source, 16, "make_directories(io)"), "range(6)", "range(ranks)", 1))
		requireOneFinding(t, "--skip-fix-tests", path)
	})
}

// The sync of the log and the name of the marker each force the result, unless its directory is apart from both of theirs.
func TestDirectoryOfRestartIsPlacedApartFromTwoOthers(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const source = `def make_directories(io):
    for name in %s:
        io.attempt(io.mkdir, name)
    io.fsync_dir("/")
def setup(io):
    %s
def run(io, rank):
    io.barrier()
def restart(io):
    make_directories(io)
    if not io.exists("/done/marker"):
        io.create("/out/result")
        # The sync is missing.
        io.create("/log/entry")
        io.fsync_dir("/log")
        io.create("/done/marker")
def check(io):
    if not io.exists("/out/result"):
        fail("the result is lost")
`
	for name, script := range map[string]string{
		"setup":   fmt.Sprintf(source, `["/out", "/log", "/done"]`, "make_directories(io)"),
		"restart": fmt.Sprintf(source, `["/out", "/log", "/done"]`, "pass"),
	} {
		t.Run(name, func(t *testing.T) {
			requireOneFinding(t, "--skip-fix-tests", writeWorkload(t, script))
			runCheck(t, exitPassed, writeWorkload(t, strings.Replace(script, "# The sync is missing.", `io.fsync_dir("/out")`, 1)))
		})
	}
}
