package mutants

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

// equalFilesSource takes a last statement.
const equalFilesSource = `def run(io, rank):
    for stripe_count in [2, 3]:
        file = io.create("/file%%d" %% stripe_count, stripe_count = stripe_count, stripe_size = 4096)
        io.write(file, 0, io.pattern("data", 20000))
        io.fsync(file)
    io.fsync_dir("/")
    %s
`

// The targets have three bugs, and each workload reaches one.
func TestBoundsOfTheOracle(t *testing.T) {
	testutil.SkipLongTest(t)
	targetPath := buildEditedTarget(t, slices.Concat(
		newReadEdit("if file.Layout.StripeCount == 3 && len(buffer) > 16000 { buffer = buffer[:16000] }"),
		// A directory stays on the server of its parent, and metadata1 never advances its epoch.
		newEdit(metadataFile, "allocateID", "s.mkdirCount++", ""),
		newEdit(metadataFile, "allocateID", "owner := s.index", "owner := s.index; if owner == 1 { s.epoch = 1 }"),
	))
	listArguments := func(source string) []string {
		return []string{"--skip-fix-tests", "--target", targetPath, writeWorkload(t, source)}
	}
	for damage, source := range map[string]string{
		"wrong read result": fmt.Sprintf(equalFilesSource, "pass"),
		"new file damaged":  "def run(io, rank):\n    io.mkdir('/a')\n    io.create('/a/file')\n",
	} {
		if found := runCheck(t, exitFailed, listArguments(source)...)[0].Findings[0]; found.Damage != damage {
			t.Errorf("the finding is %q, expected the damage %q", found.Title, damage)
		}
	}
	t.Run("earlier content", func(t *testing.T) {
		for _, statement := range []string{"io.truncate(file, 0)", "io.unlink('/file3')", "io.write(file, 0, 'unsynced')"} {
			if found := requireOneFinding(t, listArguments(fmt.Sprintf(equalFilesSource, statement))...); found.Damage != "wrong read result" {
				t.Errorf("with %s, the finding is %q, expected a wrong read result", statement, found.Title)
			}
		}
	})
	t.Run("unsynced content", func(t *testing.T) {
		source := strings.Replace(fmt.Sprintf(equalFilesSource, "pass"), "io.fsync(file)", "pass", 1)
		if found := requireOneFinding(t, listArguments(source)...); found.Damage != "wrong read result" {
			t.Errorf("the finding is %q, expected a wrong read result", found.Title)
		}
	})
	t.Run("intermediate content", func(t *testing.T) {
		source := strings.Replace(fmt.Sprintf(equalFilesSource, "io.truncate(file, 0)"), "io.fsync(file)", "pass", 1)
		if found := requireOneFinding(t, listArguments(source)...); found.Damage != "wrong read result" {
			t.Errorf("the finding is %q, expected a wrong read result", found.Title)
		}
		source = strings.Replace(source, "io.write(file, 0,", "io.write(file, 4096,", 1)
		requireOneFinding(t, listArguments(source)...)
	})
	t.Run("content that differs little from an earlier one", func(t *testing.T) {
		statements := "io.write(file, 15990, io.pattern('tail', 20)); io.truncate(file, 0)"
		requireOneFinding(t, listArguments(strings.Replace(fmt.Sprintf(equalFilesSource, statements), "20000", "15990", 1))...)
	})
	t.Run("encoded step", func(t *testing.T) {
		// The library adds a header, and overwrites the previous step after each commit.
		libraryTargetPath := buildEditedTarget(t, slices.Concat(
			newEdit(saveFile, "Save", "data: data}", "data: append([]byte{1}, data...)}"),
			newEdit("checkpoint/restore.go", "Restore", "ReadExtent(client, step.GetExtent(directory, rank))",
				"func(e Extent) ([]byte, error) { e.Offset++; e.Length--; return ReadExtent(client, e) }(step.GetExtent(directory, rank))"),
			newEdit(saveFile, "commitStep", "return pruneSteps(", `if file, err := s.session.Open(steps[0].getDataPath(directory, 0)); err == nil &&
			len(steps) > 1 { _ = file.WriteAt([]byte("damage"), 1) }; return pruneSteps(`),
		))
		arguments := append(listArguments(savedSetupSource+"def run(io, rank):\n    io.checkpoint('/restart', 2, 'next')\n"),
			"--executions", "1", "--target", libraryTargetPath)
		if limits := runCheck(t, exitUnknown, arguments...)[0].Unexplorable; !strings.Contains(fmt.Sprint(limits), "Step.ReadData") {
			t.Errorf("the limits are %v, expected one that names Step.ReadData", limits)
		}
	})
}

func TestExplicitEngineSearchesSecondCrashes(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	path := writeWorkload(t, readRestartCase(t, "second_crash_one_sector"))
	expected := runCheck(t, exitFailed, "--skip-fix-tests", path)[0]
	actual := runCheck(t, exitFailed, "--skip-fix-tests", "--engine", "explicit", path)[0]
	if fmt.Sprint(actual.States) != fmt.Sprint(expected.States) || len(actual.Findings) != 1 || actual.Findings[0].ID != expected.Findings[0].ID {
		t.Errorf("got %v and %+v, expected %v and %+v", actual.States, actual.Findings, expected.States, expected.Findings)
	}
}

func TestDirectoryThatRestartCreatesIsPlacedApart(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const source = `def run(io, rank):
    io.create("/job")
    io.fsync_dir("/")
    io.mark("queued")
def restart(io):
    for name in ["/scratch", "/done"]:
        io.attempt(io.mkdir, name)
    if io.exists("/job"):
        io.create("/done/job")
        %s
        io.unlink("/job")
def check(io):
    if io.reached("queued") and not io.exists("/done/job"):
        fail("the job is in neither directory")
`
	requireOneFinding(t, "--skip-fix-tests", writeWorkload(t, fmt.Sprintf(source, "pass")))
	runCheck(t, exitPassed, writeWorkload(t, fmt.Sprintf(source, `io.fsync_dir("/done")`)))
}

// By default, /0 and /10 start on one storage server.
func TestFileThatRestartCreatesIsPlacedApart(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const source = `def run(io, rank):
    io.mark("started")
def restart(io):
    if not io.holds("/10", 0, "done"):
        files = [io.create("/%%d" %% index) for index in range(11)]
        io.fsync_dir("/")
        io.write(files[0], 0, "data")
        %s
        io.write(files[10], 0, "done")
def check(io):
    io.expect("/0", 0, "data")
`
	requireOneFinding(t, "--skip-fix-tests", "--model", "ext4-journal", writeWorkload(t, fmt.Sprintf(source, "pass")))
	runCheck(t, exitPassed, "--model", "ext4-journal", writeWorkload(t, fmt.Sprintf(source, "io.fsync(files[0])")))
}

func TestFirstSaveIntoACopiedCheckpointIsRepeated(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const source = savedSetupSource + `    io.mkdir("/branch")
    io.mkdir("/branch/step-1.checkpoint")
    for name in ["/step-1.checkpoint/rank-0", "/manifest.checkpoint"]:
        io.write(io.create("/branch" + name), 0, io.read_file("/restart" + name))
def run(io, rank):
    io.checkpoint("/branch", 2, "next")
`
	found := requireOneFinding(t, "--skip-fix-tests", "--target", buildMutant(t, "step-mkdir-unconditional"), writeWorkload(t, source))
	if expected := "save failed after a restart"; found.Damage != expected {
		t.Errorf("the finding is %q, expected the damage %q", found.Title, expected)
	}
	runCheck(t, exitPassed, writeWorkload(t, source))
}

func TestDirectoriesOfARenameInRestartArePlacedTogether(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const source = `def setup(io):
    io.mkdir("/staging")
    io.create("/staging/result")
    io.write(io.create("/state"), 0, "move")
def run(io, rank):
    io.mark("started")
def restart(io):
    if io.holds("/state", 0, "move"):
        io.attempt(io.rename, "/staging/result", "/result")
        %s
        io.write(io.open("/state"), 0, "idle")
def check(io):
    if not io.exists("/result"):
        fail("the result was not moved")
`
	requireOneFinding(t, "--skip-fix-tests", writeWorkload(t, fmt.Sprintf(source, "pass")))
	runCheck(t, exitPassed, writeWorkload(t, fmt.Sprintf(source, `io.fsync_dir("/"); io.fsync_dir("/staging")`)))
}

// The library replaces keep=3 by 4, and keep=9 by 1.
func TestLibraryThatMisdeclaresOneKeepFails(t *testing.T) {
	testutil.SkipLongTest(t)
	edits := newEdit(saveFile, "Save", "options.Directory = details.Path",
		"options.Directory, options.Keep = details.Path, cmp.Or(map[int]int{3: 4, 9: 1}[options.Keep], options.Keep)")
	targetPath := buildEditedTarget(t, edits)
	recordProgram := func(keep int) (tracePath string) {
		programPath := fmt.Sprint(targetPath, ".program", keep)
		programEdits := slices.Concat(edits, newEdit("examples/goprogram/main.go", "runModel", "Keep: 2", fmt.Sprint("Keep: ", keep)))
		if err := overlay.Build(t.Context(), "./examples/goprogram", programEdits, programPath); err != nil {
			t.Fatal(err)
		}
		runCrashcut(t, exitPassed, "record", "--target", targetPath, "--ranks", "1", "--output", programPath+".trace",
			writeWorkload(t, "def setup(io):\n    io.mkdir('/input')\n"), "--", programPath)
		return programPath + ".trace"
	}
	requireOneFinding(t, "--target", targetPath, recordProgram(3))
	requireOneFinding(t, "--target", targetPath, recordProgram(9))
}

// The first workloads of a suite have no fsync, so --fail-fast stops at such a finding.
func TestBugOfOneCrashIsNotShownAsASecondCrash(t *testing.T) {
	testutil.SkipLongTest(t)
	path := writeWorkload(t, "def run(io, rank):\n    io.write(io.create('/file'), 0, 'data')\n")
	targetPath := buildEditedTarget(t, newEdit(storageFile, "syncChunk", "!state.isDirty", "true"))
	found := runCheck(t, exitFailed, "--target", targetPath, path)[0].Findings[0]
	if !strings.HasPrefix(found.Title, "durable data lost") || !found.Crash.Restart.IsOnlyCrash {
		t.Errorf("the finding is %q with %+v, expected a loss after one crash", found.Title, found.Crash.Restart)
	}
}
