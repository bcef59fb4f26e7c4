package mutants

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

// stepsSource takes keep.
const stepsSource = `ranks = 2
def run(io, rank):
    for step in range(5):
        io.checkpoint("/restart", step, io.pattern("%%d.%%d" %% (rank, step), 1000), keep = %d)
`

const savedSetupSource = `def setup(io):
    io.checkpoint("/restart", 1, "initial")
`

// archiveSource takes the directory and the number of the step after the rename.
const archiveSource = savedSetupSource + `ranks = 4
def run(io, rank):
    if rank == 0:
        io.mkdir("/archive")
        io.rename("/restart", "/archive/restart")
        io.fsync_dir("/archive")
        io.fsync_dir("/")
    io.checkpoint(%q, %d, str(rank))
`

// transitSource takes a statement between the renames and the next step.
const transitSource = savedSetupSource + `ranks = 2
def run(io, rank):
    if rank == 0:
        io.rename("/restart", "/current")
        io.rename("/current", "/previous")
        io.fsync_dir("/")
    %s
    if rank == 0:
        io.mkdir("/logs")
    io.checkpoint("/current", 1, str(rank))
`

// rewriteSource takes the number of writes, their length and a last statement.
const rewriteSource = `def run(io, rank):
    file = io.create("/field", stripe_count = 2, stripe_size = 4096)
    io.fsync_dir("/")
    for step in range(%d):
        io.fsync(file)
        io.write(file, 0, io.pattern(str(step), %d))
    %s
`

// truncateRaceSource takes the length of the first write and a second statement.
const truncateRaceSource = `ranks = 2
def setup(io):
    io.write(io.create("/shared", stripe_count = 1), 0, io.pattern("old", 100))
def run(io, rank):
    file = io.open("/shared")
    if rank == 0:
        io.write(file, 0, io.pattern("new", %d))
        %s
    else:
        io.truncate(file, 0)
    io.barrier()
    io.fsync(file)
`

func buildEditedTarget(t *testing.T, edits []overlay.Edit) string {
	t.Helper()
	if t.Parallel(); testing.Short() {
		t.Skip("it compiles a target")
	}
	targetPath := filepath.Join(t.TempDir(), "target")
	if err := (Mutant{Edits: edits}).BuildTarget(t.Context(), targetPath); err != nil {
		t.Fatal(err)
	}
	return targetPath
}

func newReadEdit(statement string) []overlay.Edit {
	return newEdit("stripefs/client_data.go", "ReadSparse", "for start := 0;", statement+"; for start := 0;")
}

func TestOracleCoversAllRanksOptionsAndSizes(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	getEdits := func(name string) []overlay.Edit { return testutil.RequireValue(FindMutant(name))(t).Edits }
	for _, test := range []struct {
		name, source, damage string
		edits                []overlay.Edit
	}{
		{"only rank 0 is pruned", fmt.Sprintf(stepsSource, 1), "step not pruned", newEdit("checkpoint/prune.go", "pruneSteps",
			"if err := removeStep(", `if _ = session.Unlink(path.Join(directory, name, "rank-0")); isStep { continue }; if err := removeStep(`)},
		{"nothing is pruned after an abandoned step", fmt.Sprintf(stepsSource, 1) + savedSetupSource + `    io.rename("/restart", "/old")`, "step not pruned",
			newEdit("checkpoint/prune.go", "pruneSteps", "!isStep", "!isStep || len(keptSteps) > 0")},
		{"ranks wait in Save during a rename", fmt.Sprintf(archiveSource, "/restart", 2), "checkpoint lost",
			newEdit(saveFile, "makeDurablePath", "return s.session.SyncDirectory(path.Dir(directory))", "return nil")},
		{"read after a large hole", fmt.Sprintf(rewriteSource, 1, 10, `io.write(file, 20 << 20, "x" * 20000); io.fsync(file)`), "wrong read result",
			newReadEdit("if offset > 1<<20 { buffer = buffer[:min(len(buffer), 10000)] }")},
		{"only keep=1 prunes", fmt.Sprintf(stepsSource, 2), "step not pruned",
			newEdit("checkpoint/prune.go", "pruneSteps", "!isStep", "!isStep || len(keptSteps) > 1")},
		{"keep is lowered before its declaration", fmt.Sprintf(stepsSource, 4), "retained step lost",
			newEdit(saveFile, "Save", "options.Directory = details.Path", "options.Directory, options.Keep = details.Path, min(options.Keep, 2)")},
		{"boundary read after many rewrites", fmt.Sprintf(rewriteSource, 20, 9000, "pass"), "wrong read result",
			getEdits("read-fast-path-ignores-alignment")},
		{"read of over 1 MiB", fmt.Sprintf(rewriteSource, 1, 1_100_000, "io.fsync(file)"), "wrong read result",
			newReadEdit("buffer = buffer[:min(len(buffer), 1<<20)]")},
		{"truncate races with two writes", fmt.Sprintf(truncateRaceSource, 3000, `io.write(file, 3000, "tail")`), "racing calls in neither order",
			getEdits("write-ignores-racing-truncate")},
		{"truncate races with a write of two transfers", fmt.Sprintf(truncateRaceSource, 64<<20+100, "pass"), "racing calls in neither order",
			newEdit("stripefs/client_data.go", "Write", "return c.writeSegment(", `for len(data) > (64<<20) {
				if err := c.writeSegment(file, data[:(64<<20)], offset); err != nil { return err }
				data, offset = data[(64<<20):], offset+(64<<20) }; return c.writeSegment(`)},
	} {
		t.Run(test.name, func(t *testing.T) {
			result := runCheck(t, exitFailed, "--skip-fix-tests", "--target", buildEditedTarget(t, test.edits), writeWorkload(t, test.source))[0]
			if !slices.ContainsFunc(result.Findings, func(found report.Finding) bool { return found.Damage == test.damage }) {
				t.Errorf("the findings are %+v, expected the damage %q", result.Findings, test.damage)
			}
		})
	}
}

func TestSaveAfterAnAbandonedStepPasses(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const prefix = savedSetupSource + "def run(io, rank):\n    "
	for name, source := range map[string]string{
		"old path":                              fmt.Sprintf(archiveSource, "/restart", 2),
		"same number":                           fmt.Sprintf(archiveSource, "/restart", 1),
		"new path":                              fmt.Sprintf(archiveSource, "/archive/restart", 2),
		"number of a step that was moved twice": fmt.Sprintf(transitSource, "io.barrier()"),
		"ranks wait during both moves":          fmt.Sprintf(transitSource, "pass"),
		"copy": savedSetupSource + `ranks = 2
def run(io, rank):
    if rank == 0:
        io.mkdir("/branch")
        io.mkdir("/branch/step-1.checkpoint")
        for name in ["/step-1.checkpoint/rank-0", "/manifest.checkpoint"]:
            io.write(io.create("/branch" + name), 0, io.read_file("/restart" + name))
    for step in [5, 6]:
        io.checkpoint("/branch", step, str(rank))`,
		"swap": prefix + `io.checkpoint("/new", 2, "a"); io.rename("/restart", "/old"); io.rename("/new", "/restart")
    io.checkpoint("/restart", 3, "b")`,
		"listed step without data": prefix + `io.unlink("/restart/" + io.list_dir("/restart")[1] + "/rank-0")
    io.checkpoint("/restart", 2, "b", keep = 4)`,
	} {
		t.Run(name, func(t *testing.T) { runCheck(t, exitPassed, "--skip-fix-tests", writeWorkload(t, source)) })
	}
}

// The file is never durable, so only the audit reads it with one call.
func TestLimitOfAnAuditedReplayIsUnexplorable(t *testing.T) {
	testutil.SkipLongTest(t)
	edits := newReadEdit(`if len(buffer) > 1<<20 { panic(&task.LimitError{Reason: "endless read"}) }`)
	edits = append(edits, overlay.Edit{File: "stripefs/client_data.go", Old: "import (", New: `import ("lakemoor.example/crashcut/sdk/task";`})
	source := fmt.Sprintf(rewriteSource, 1, 1_100_000, "pass") + "def check(io):\n    io.exists('/field') and io.read_file('/field')\n"
	result := runCheck(t, exitUnknown, "--target", buildEditedTarget(t, edits), writeWorkload(t, source))[0]
	if result.Status != report.Complete || len(result.Unexplorable) != 1 || result.Unexplorable[0].Reason != "endless read" {
		t.Errorf("the job is %s with the unexplorable states %+v, expected those of the read", result.Status, result.Unexplorable)
	}
}

func TestLabelThatOnlyASecondCrashAsksForIsValidated(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	result := runCheck(t, exitError, writeWorkload(t, `def setup(io):
    io.create("/request")
def run(io, rank):
    io.mark("requested")
def restart(io):
    if io.exists("/request"):
        io.unlink("/request")
        io.create("/done")
def check(io):
    if not io.exists("/done") and io.reached("reqested"):
        fail("the request is lost")
`))[0]
	if !strings.Contains(result.Error, `io.reached("reqested") is never true`) {
		t.Errorf("the error is %q, expected the misspelled label", result.Error)
	}
}

// Only the scenario "overwrite" writes into the hole.
func TestHoleSurvivesARestart(t *testing.T) {
	testutil.SkipLongTest(t)
	targetPath := buildEditedTarget(t, testutil.RequireValue(FindMutant("large-hole-not-filled"))(t).Edits)
	const body = `
    file = io.create("/sparse", stripe_count = 1)
    io.write(file, 1100000, "end")
    io.fsync(file)
    io.fsync_dir("/")
`
	for _, source := range []string{"def run(io, rank):" + body, "def run(io, rank):\n    pass\ndef setup(io):" + body} {
		runCheck(t, exitPassed, "--model", "ext4-writeback", writeWorkload(t, source))
		found := requireOneFinding(t, "--model", "ext4-writeback", "--target", targetPath, writeWorkload(t, source))
		if found.Damage != "foreign data" || found.Crash.Restart == nil {
			t.Errorf("the finding is %q, expected foreign data after a second crash", found.Title)
		}
	}
}

func TestScenariosUseAFileWithALargeHole(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	targetPath := buildMutant(t, "peak-size-not-loaded")
	const prefix = "def run(io, rank):\n    io.mkdir('/other')\ndef setup(io):\n    file = io.create('/sparse')\n    io.write(file, 0, 'header')\n    "
	for _, statement := range []string{"io.truncate(file, 257 << 20)", "io.truncate(file, 1 << 40)"} {
		path := writeWorkload(t, prefix+statement)
		runCheck(t, exitPassed, path)
		runCheck(t, exitPassed, "--model", "ext4-writeback", path)
		if found := runCheck(t, exitFailed, "--target", targetPath, path)[0].Findings[0]; !slices.Contains(found.Files, "/sparse") {
			t.Errorf("%s: the finding %q has the files %q, expected /sparse", statement, found.Title, found.Files)
		}
	}
}

func TestLibraryThatChangesTheKeepOfAGoProgramFails(t *testing.T) {
	testutil.SkipLongTest(t)
	edits := newEdit(saveFile, "Save", "options.Directory = details.Path", "options.Directory, options.Keep = details.Path, 1")
	targetPath := buildEditedTarget(t, edits)
	programPath, tracePath := targetPath+".program", targetPath+".trace"
	if err := overlay.Build(t.Context(), "./examples/goprogram", edits, programPath); err != nil {
		t.Fatal(err)
	}
	runCrashcut(t, exitPassed, "record", "--target", targetPath, "--ranks", "2", "--output", tracePath,
		writeWorkload(t, "def setup(io):\n    io.mkdir('/input')\n"), "--", programPath)
	if found := requireOneFinding(t, "--target", targetPath, tracePath); found.Damage != "retained step lost" {
		t.Errorf("the finding is %q, expected a lost step", found.Title)
	}
}
