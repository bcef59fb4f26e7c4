package mutants

import (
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
)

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
		name: "restore-needs-an-unsynced-directory", title: "restore failed",
		script: "def run(io, rank):\n    io.checkpoint(\"/checkpoints\", 1, \"state\")\n",
		edits: []overlay.Edit{
			{File: saveFile, Function: "commitStep", Old: `steps := append(`, New: `
				if err := s.makeDurablePath(directory + "/locks"); err != nil { return err }
				_ = s.session.Mkdir(fmt.Sprint(directory, "/locks/", s.step.Number))
				steps := append(`},
			{File: restoreFile, Function: "Restore", Old: `data, err := ReadExtent(`, New: `
				if _, err := client.ListPath(fmt.Sprint(directory, "/locks/", step.Number)); err != nil { return nil, nil, err }
				data, err := ReadExtent(`},
		},
	},
	{
		name: "unlink-without-a-footprint", title: "check failed",
		edits: []overlay.Edit{{File: "stripefs/footprint.go", Old: `case opRemoveEntry: b.removeEntry(in.ID, in.Name, out.Entry.ID)`}},
		script: `
ranks = 2
def setup(io):
    io.mkdir("/a")
    io.mkdir("/b")
    io.create("/a/lock")
def run(io, rank):
    if rank == 1:
        io.unlink("/a/lock")
    elif not io.exists("/a/lock"):
        io.mark("released")
def check(io):
    if io.reached("released") and io.exists("/a/lock"):
        fail("the lock is back")
`,
	},
	{
		name: "write-in-blocks-of-1000-bytes", title: "check failed",
		edits: []overlay.Edit{{File: "stripefs/storage.go", Function: "writeChunk", Old: `range in.Units {`,
			New: `range slices.Collect(slices.Chunk(slices.Concat(in.Units...), 1000)) {`}},
		script: `
ranks = 2
def setup(io):
    io.write(io.create("/shared"), 0, "a" * 2000)
    io.write(io.create("/scratch"), 0, "a" * 2000)
def run(io, rank):
    if rank == 0:
        io.create("/request")
        path = "/shared" if io.exists("/reply") else "/scratch"
        io.write(io.open(path), 0, "b" * 2000)
    else:
        io.create("/reply" if io.exists("/request") else "/idle")
def check(io):
    if str(io.read_file("/shared")) not in ("a" * 2000, "b" * 2000):
        fail("torn")
`,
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
