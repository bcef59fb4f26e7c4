package mutants

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

// invalidArgumentScript has refusals of the client that do not depend on the state of the file system.
const invalidArgumentScript = `
def setup(io):
    io.mkdir("/a")
    io.write(io.create("/a/old"), 0, "old")
def run(io, rank):
    io.write(io.create("/a/new"), 0, "new")
def restart(io):
    io.create("/other")
    for path in ["/a\x00b", "/a/\x00", "/a\x00/b", "/none/\x00", "/a/" + "n" * 256, "/a/old" + "/" * 4090, "/a/x" + "/." * 3000, "/a" + "/" * 4094]:
        for call in (io.exists, io.size, io.list_dir, io.read_file, io.open, io.fsync_dir, io.mkdir, io.create, io.unlink, io.rmdir):
            io.attempt(call, path)
        io.attempt(io.rename, "/other", path)
        io.attempt(io.rename, path, "/moved")
    file = io.open("/a/old" + "/" * 4089)
    for offset in (-1, 0, 100):
        io.attempt(io.read, file, offset, -1)
    io.attempt(io.write, file, -1, "x")
    io.attempt(io.write, file, -1, "")
    io.attempt(io.truncate, file, -1)
    io.attempt(io.read, file, 1, 2)
    io.close(file)
    io.attempt(io.read, file, 0, -1)
    io.attempt(io.close, file)
def check(io):
    io.expect("/a/old", 0, "old")
`

func TestInvalidArgumentsInRestartHaveAVerdict(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	scriptPath := writeWorkload(t, invalidArgumentScript)
	runCheck(t, exitPassed, "--require-complete", "--skip-fix-tests", scriptPath)
	targetPath := buildChangedTarget(t, overlay.Edit{
		File: "stripefs/client_data.go", Function: "ReadAll", Old: `if offset < 0 {`, New: `if offset < 0 || offset == 1 && length == 2 {`,
	})
	if compareCheckStatus(t, exitPassed, "--target", targetPath, scriptPath) == nil {
		t.Error("a build that refuses a valid read after the invalid ones passes")
	}
}

func TestInvalidLayoutInRestartHasAVerdict(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const scriptFormat = `
def run(io, rank):
    io.mkdir("/a")
def restart(io):
    if %s:
        fail("the result of the create is wrong")
def check(io):
    %s
`
	const hasNoFile = `not io.exists("/b") or fail("/b exists")`
	const dependentCreate = `(io.attempt(io.create, "/b", stripe_count = len(io.list_dir("/")) and 1) != None) == io.exists("/b")`
	checkChangedBuilds(t, []changedBuild{
		{name: "count", script: fmt.Sprintf(scriptFormat, `io.attempt(io.create, "/b", stripe_count = 0) != "invalid argument"`, hasNoFile)},
		{name: "size-in-a-missing-directory", script: fmt.Sprintf(scriptFormat, `io.attempt(io.create, "/a/b", 1, 5) != "invalid argument"`, hasNoFile)},
		{name: "count-depends-on-the-crash", script: fmt.Sprintf(scriptFormat, dependentCreate, "pass")},
		{name: "valid-after-some-crashes", script: fmt.Sprintf(scriptFormat, dependentCreate, hasNoFile), title: "check"},
		{name: "unhandled", script: fmt.Sprintf(scriptFormat, `not io.exists("/a") and not io.create("/b", stripe_count = 0)`, "pass"), title: "restart"},
	})
}
