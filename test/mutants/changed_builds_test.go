package mutants

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

// changedBuild is a build that a model, a declaration or a stand-in of the unchanged build does not describe.
type changedBuild struct {
	name   string
	edits  []overlay.Edit
	script string
	// title is a regular expression that the title of one finding must contain. If it is empty, the job must pass.
	title string
}

const (
	pruneFile, restoreFile = "checkpoint/prune.go", "checkpoint/restore.go"

	sixStepScript = `
def run(io, rank):
    for step in range(1, 7):
        io.checkpoint("/checkpoints", step, "state %d" % step, keep=2)
`
	sharedStepScript = `
ranks = 2
def run(io, rank):
    io.checkpoint("/checkpoints", 1, "state of %d" % rank, layout="shared-file")
`
	stageScript = `
def run(io, rank):
    for index in range(30):
        io.write(io.create("/part%d" % index), 0, "x" * 9000)
        if index == 11:
            io.create("/stage")
            io.rename("/stage", "/done")
`
	attemptedUnlinkScript = `
def restart(io):
    io.attempt(io.unlink, "/stage")
def check(io):
    if io.exists("/stage"):
        fail("restart has not removed /stage")
`
)

var refusedUnlinkEdits = []overlay.Edit{{
	File: "stripefs/session.go", Function: "Unlink", Old: `string) error {`, New: `string) error { if name == "/stage" { return checkRange(-1, 0) };`,
}}

var changedBuilds = []changedBuild{
	{
		name: "retention-without-a-declaration", script: sixStepScript, title: "retained step lost",
		edits: []overlay.Edit{
			{File: saveFile, Function: "prepareStep", Old: `declareOptions(s.session, s.options)`},
			{File: saveFile, Old: `len(steps)-s.options.Keep)`, New: `len(steps)-1)`},
		},
	},
	{
		name: "one-late-step-is-not-pruned", script: sixStepScript, title: "not pruned",
		edits: []overlay.Edit{{File: pruneFile, Function: "pruneSteps", Old: `if !isStep ||`, New: `if !isStep || number == 4 ||`}},
	},
	{
		name: "shared-file-is-resumed-by-its-size", script: sharedStepScript, title: "checkpoint corrupt",
		edits: []overlay.Edit{
			{File: saveFile, Function: "prepareStep", Old: `if err := removeInterruptedSave(`, New: `
				last := s.step.GetExtent(directory, len(s.step.Sizes)-1)
				if entry, _ := s.session.GetClient().LookupPath(last.Path); entry.Kind == disk.File {
					if size, _ := s.session.GetClient().GetSize(entry); size == last.Offset+last.Length { s.isResumed = true; return nil }
				}
				if err := removeInterruptedSave(`},
			{File: saveFile, Old: `committedSteps []Step`, New: "committedSteps []Step\nisResumed bool"},
			{File: saveFile, Function: "writeData", Old: `extent := `, New: `if s.isResumed { return nil }; extent := `},
		},
	},
	{
		name: "production-server-skips-a-directory-sync", title: "durable name lost",
		script: "def run(io, rank):\n    io.mkdir(\"/out\")\n    io.fsync_dir(\"/\")\n",
		edits: []overlay.Edit{{File: "stripefs/client_network.go", Function: "newEnvelope", Old: `if in.Operation == opTrimChunk &&`,
			New: `if in.Operation == opSyncDirectory { in.Operation = opList; envelope.message = encodeValue(in) }
				if in.Operation == opTrimChunk &&`}},
	},
	{
		name: "production-client-skips-a-sync-of-another-schedule", title: "durable name lost",
		edits: []overlay.Edit{{File: "stripefs/client_network.go", Function: "newEnvelope", Old: `if in.Operation == opTrimChunk &&`,
			New: `if in.Operation == opSyncDirectory && in.ID != RootID { in.Operation = opList; envelope.message = encodeValue(in) }
				if in.Operation == opTrimChunk &&`}},
		script: `
ranks = 2
def setup(io):
    io.mkdir("/out")
def run(io, rank):
    if rank == 1:
        for index in range(5):
            io.mkdir("/out/part%d" % index)
    elif io.exists("/out/part4"):
        io.fsync_dir("/out")
`,
	},
	{
		name: "listing-without-its-footprint", title: "check failed",
		edits: []overlay.Edit{
			{File: "stripefs/footprint.go", Old: `b.addAccess(instrument.UpdateAccess, directory.getVariable(listingVariable))`},
		},
		script: `
ranks = 2
def setup(io):
    io.mkdir("/in")
    io.mkdir("/out")
    io.mkdir("/other")
def run(io, rank):
    if rank == 1:
        for index in range(3):
            io.exists("/in/none")
        io.mkdir("/in/item")
    else:
        io.mark("seen" if len(io.list_dir("/in")) == 1 else "empty")
def check(io):
    if io.reached("seen") and not io.exists("/in/item"):
        fail("the item is lost")
`,
	},
	{
		name: "truncate-to-a-sector-boundary-after-a-start", title: "size too large",
		edits: []overlay.Edit{{File: "stripefs/client_data.go", Function: "Truncate", Old: `size int64) error {`,
			New: `size int64) error { if size == 512 { return nil };`}},
		script: `
def run(io, rank):
    file = io.create("/log")
    for index in range(12):
        io.write(file, 50 * index, "x" * 50)
def restart(io):
    if io.exists("/log") and io.size("/log") > 512:
        io.truncate(io.open("/log"), 512)
`,
	},
	{
		name: "save-in-restart-does-not-sync-its-data", title: "checkpoint corrupt",
		edits: []overlay.Edit{{File: saveFile, Function: "writeData", Old: `return file.Sync()`, New: `return nil`}},
		script: `
def run(io, rank):
    io.mkdir("/started")
def restart(io):
    io.attempt(io.checkpoint, "/checkpoints", 1, "state")
`,
	},
	{
		name: "call-of-restart-is-refused", title: "^restart failed in restart$",
		edits: []overlay.Edit{{File: "stripefs/client_data.go", Function: "Truncate", Old: `size int64) error {`,
			New: `size int64) error { if size == 333 { return checkRange(-1, 0) };`}},
		script: `
def run(io, rank):
    for index in range(30):
        io.write(io.create("/part%d" % index), 0, "x" * 9000)
        if index == 11:
            io.create("/stage")
            io.unlink("/stage")
def restart(io):
    if io.exists("/stage"):
        io.truncate(io.open("/stage"), 333)
`,
	},
	{
		name: "call-of-restart-is-refused-beside-a-finding", title: "^restart failed in restart$", edits: refusedUnlinkEdits,
		script: stageScript + `
def restart(io):
    if io.exists("/stage"):
        io.unlink("/stage")
def check(io):
    if io.exists("/part29"):
        io.expect("/part28", 0, "x" * 9000)
`,
	},
	{
		name: "attempted-call-of-restart-is-refused", title: "^check failed in restart$", edits: refusedUnlinkEdits,
		script: stageScript + attemptedUnlinkScript,
	},
	{name: "attempted-call-of-restart-on-a-correct-build", script: stageScript + attemptedUnlinkScript},
	{
		name: "save-in-restart-removes-the-old-steps-first", title: "checkpoint corrupt|restore failed|checkpoint lost",
		edits: []overlay.Edit{{File: saveFile, Function: "prepareStep", Old: `if err := removeInterruptedSave(`, New: `
			if s.step.Layout == FilePerRank && len(s.committedSteps) > 0 && s.committedSteps[0].Layout == SharedFile {
				_ = pruneSteps(s.session, directory, nil)
			}
			if err := removeInterruptedSave(`}},
		script: sharedStepScript + "def restart(io):\n    io.attempt(io.checkpoint, \"/checkpoints\", 2, \"state\")\n",
	},
	{
		name: "only-save-in-restart-does-not-prune", title: "not pruned",
		edits: []overlay.Edit{{File: saveFile, Old: `return pruneSteps(s.session, directory, steps)`,
			New: `if s.step.Layout == FilePerRank { return nil }; return pruneSteps(s.session, directory, steps)`}},
		script: sharedStepScript + "def restart(io):\n    io.attempt(io.checkpoint, \"/other\", 1, \"state\")\n",
	},
	{
		name: "correct-save-that-syncs-two-ranges",
		script: sharedStepScript + `
def restart(io):
    io.attempt(io.checkpoint, "/checkpoints", 2, "state", layout="shared-file", keep=1)
`,
		edits: []overlay.Edit{{File: saveFile, Function: "writeData", Old: `return file.Sync()`,
			New: `half := extent.Length / 2
				return errors.Join(file.SyncRange(extent.Offset, half+1), file.SyncRange(extent.Offset+half, extent.Length-half))`}},
	},
	{
		name: "save-waits-for-a-stale-directory", script: sharedStepScript, title: "save failed after a restart",
		edits: []overlay.Edit{{File: saveFile, Function: "prepareStep", Old: `if err := removeInterruptedSave(`, New: `
			for {
				if entry, err := s.session.GetClient().LookupPath(s.step.getDirectory(directory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				} else if entry.Kind == disk.Absent {
					break
				}
			}
			if err := removeInterruptedSave(`}},
	},
	{
		name:   "correct-save-with-range-syncs-and-reads",
		script: sharedStepScript + "def restart(io):\n    io.attempt(io.checkpoint, \"/other\", 1, \"state\")\n",
		edits: []overlay.Edit{{File: saveFile, Function: "writeData", Old: `return file.Sync()`, New: `
			if data, err := file.ReadAt(extent.Offset, 1); err != nil || len(data) != 1 { return errors.New("the write is lost") }
			if s.session.GetRankCount() == 1 { return file.Sync() }
			return file.SyncRange(extent.Offset, extent.Length)`}},
	},
}

func buildChangedTarget(t *testing.T, edits ...overlay.Edit) string {
	t.Helper()
	targetPath := filepath.Join(t.TempDir(), "stripefs")
	if err := overlay.Build(t.Context(), targetPackage, edits, targetPath); err != nil {
		t.Fatal(err)
	}
	return targetPath
}

func TestVerdictOfAChangedBuild(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, build := range changedBuilds {
		t.Run(build.name, func(t *testing.T) {
			t.Parallel()
			arguments := []string{"--require-complete", "--skip-fix-tests", "--target", buildChangedTarget(t, build.edits...), writeWorkload(t, build.script)}
			if build.title == "" {
				runCheck(t, exitPassed, arguments...)
				return
			}
			findings := runCheck(t, exitFailed, arguments...)[0].Findings
			if !slices.ContainsFunc(findings, func(found report.Finding) bool { return regexp.MustCompile(build.title).MatchString(found.Title) }) {
				t.Errorf("the findings are %+v, expected a title with %q", findings, build.title)
			}
		})
	}
}

func TestSearchOfAnotherBuildIsABound(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	directory := t.TempDir()
	runCrashcut(t, exitPassed, "record", "--output-directory", directory, writeWorkload(t, sharedStepScript))
	otherPath := buildChangedTarget(t, overlay.Edit{File: restoreFile, New: "func init() { _ = fmt.Sprint(1) }"})
	for targetPath, isBounded := range map[string]bool{filepath.Join(binaryDirectory, "stripefs"): false, otherPath: true} {
		result := runCheck(t, exitPassed, "--target", targetPath, filepath.Join(directory, "workload.trace"))[0]
		if result.Coverage.HasKind(report.ScheduleBound) != isBounded {
			t.Errorf("the coverage with %s is %+v, expected a bound: %t", targetPath, result.Coverage, isBounded)
		}
	}
}

func TestPackageLevelStateIsRefused(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	targetPath := buildChangedTarget(t,
		overlay.Edit{File: saveFile, New: "var hasSynced bool"},
		overlay.Edit{File: saveFile, Function: "prepareStep", Old: `directory := s.options.Directory`,
			New: `directory := s.options.Directory; if !hasSynced { hasSynced = true; _ = s.session.SyncDirectory("/") }`},
	)
	command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "crashcut"), "check", "--target", targetPath, writeWorkload(t, sixStepScript))
	if output, err := command.CombinedOutput(); err == nil || !bytes.Contains(output, []byte("keeps state between executions")) {
		t.Errorf("the result is %v, expected an error that names the state:\n%s", err, output)
	}
}
