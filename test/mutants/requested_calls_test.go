package mutants

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

// replacingScript replaces a durable file, and names two files that differ only in case.
const replacingScript = `
def setup(io):
    io.write(io.create("/table"), 0, "old")
def run(io, rank):
    file = io.create("/Table")
    io.write(file, 0, "new")
    io.fsync(file)
    io.close(file)
    io.rename("/Table", "/table")
    io.fsync_dir("/")
`

// rereadingScript repeats each kind of read after the other rank's changes. Nothing uses the results.
const rereadingScript = `
ranks = 2
def setup(io):
    io.mkdir("/d")
    io.write(io.create("/d/data"), 0, "0" * 200)
def run(io, rank):
    file = io.open("/d/data")
    for text in ("1", "2"):
        io.write(file, 100 * rank, text * 100)
        io.create("/d/%s-%d" % (text, rank))
        io.barrier()
        io.read(file, 0, 200)
        io.list_dir("/d")
        io.exists("/d/2-0")
        io.barrier()
`

// rotatingScript lets rank 1 open a path again after rank 0 has given it to another file.
const rotatingScript = `
ranks = 2
def setup(io):
    io.create("/log")
def run(io, rank):
    io.open("/log")
    io.barrier()
    if rank == 0:
        io.rename("/log", "/log.1")
        io.create("/log")
    io.barrier()
    if rank == 1:
        io.write(io.open("/log"), 0, "new")
`

const keepOneScript = `
def run(io, rank):
    for step in (1, 2, 3):
        io.checkpoint("/steps", step, "data%d" % step, keep = 1)
`

// prependStatements inserts statements after signatureEnd, which ends the first line of a function in session.go.
func prependStatements(function, signatureEnd, statements string) overlay.Edit {
	return overlay.Edit{File: sessionSourceFile, Function: function, Old: signatureEnd, New: signatureEnd + statements + ";"}
}

// Each broken build makes other calls than the script has requested, and traces those.
func TestRecordsAreThoseOfTheScript(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	checkChangedBuilds(t, []changedBuild{
		{
			name: "rename-unlinks-its-destination-first", script: replacingScript, title: "durable name lost",
			edits: []overlay.Edit{prependStatements("Rename", `newPath string) error {`, `if newPath == "/table" { _ = s.Unlink(newPath) }`)},
		},
		{
			name: "close-truncates", script: replacingScript, title: "durable data lost",
			edits: []overlay.Edit{prependStatements("Close", `Close() error {`, `if f.path == "/Table" { _ = f.Truncate(1) }`)},
		},
		{
			name: "create-changes-its-path", script: foreignSyncScript, title: "name",
			edits: []overlay.Edit{prependStatements("Create", `layout Layout) (*File, error) {`, `if name == "/current/next" { name = "/current/NEXT" }`)},
		},
		{
			name: "sync-hides-the-error-of-its-record", script: foreignSyncScript, title: "durable data lost",
			edits: []overlay.Edit{prependStatements("Sync", `Sync() error {`, `if f.path == "/current/log" {
				_ = f.session.TraceCall(instrument.Call{Name: "fsync"}, f.describeCall(func(*Client) error { return syscall.EIO }))
				return nil
			}`)},
		},
		{
			name: "open-returns-a-cached-file-untraced", script: rotatingScript, title: "wrong file identity",
			edits: []overlay.Edit{
				{File: sessionSourceFile, Old: `handleCount uint64`, New: "handleCount uint64\ncached *File"},
				{File: sessionSourceFile, Function: "Open", Old: `file := s.newFile(name)`,
					New: `if name == "/log" && s.cached != nil { return s.cached, nil }; file := s.newFile(name); s.cached = file`},
			},
		},
		{
			name: "save-prunes-before-its-record", script: keepOneScript, title: "^(checkpoint lost|restore failed)",
			edits: []overlay.Edit{{File: saveFile, Function: "Save", Old: `details := `,
				New: `if options.Directory == "/steps" && options.Step == 2 { _ = session.Unlink(path.Join("/steps", manifestName)) }; details := `}},
		},
		{
			name: "helper-of-save-prunes-before-its-record", script: keepOneScript, title: "^(checkpoint lost|restore failed)",
			edits: []overlay.Edit{
				{File: sessionSourceFile, New: `func (s *Session) RemoveFile(name string) { _ = s.Unlink(name) }`},
				{File: saveFile, Function: "Save", Old: `details := `,
					New: `if options.Directory == "/steps" && options.Step == 2 { session.RemoveFile(path.Join("/steps", manifestName)) }; details := `},
			},
		},
		{
			name: "save-skips-a-step", script: keepOneScript, title: "checkpoint lost",
			edits: []overlay.Edit{{File: saveFile, Function: "Save", Old: `details := `, New: `if options.Step == 3 { return nil }; details := `}},
		},
		{
			name: "save-hides-the-error-of-its-record", script: keepOneScript, title: "checkpoint lost",
			edits: []overlay.Edit{{File: saveFile, Function: "Save", Old: `options.Directory = `,
				New: `if options.Step == 3 { _ = session.TraceCall(details, func(*instrument.Call) error { return fs.ErrExist }); return nil }; options.Directory = `}},
		},
		{
			name: "open-traces-a-cached-entry", script: rotatingScript, title: "wrong file identity",
			edits: []overlay.Edit{
				{File: sessionSourceFile, Old: `handleCount uint64`, New: "handleCount uint64\ncached Change"},
				{File: sessionSourceFile, Function: "Open", Old: `return file.adoptChange(s.client.Open(name))`, New: `var err error
					if name != "/log" || s.cached.Entry.ID == 0 { s.cached, err = s.client.Open(name) }
					return file.adoptChange(s.cached, err)`},
			},
		},
		{
			name: "save-changes-its-step-number", script: keepOneScript, title: "checkpoint",
			edits: []overlay.Edit{{File: saveFile, Function: "Save", Old: `details := `, New: `options.Step += 1000; details := `}},
		},
		{
			name: "save-keeps-a-second-copy", script: sixStepScript, title: "not pruned",
			edits: []overlay.Edit{
				{File: saveFile, Function: "writeData", Old: `return file.Sync()`,
					New: `second, err := s.session.Create(fmt.Sprint(extent.Path, s.session.GetRank(), ".copy"), stripefs.GetDefaultLayout())
					if err != nil { return err }
					return errors.Join(second.WriteAt(s.data, 0), second.Sync(), second.Close(), file.Sync())`},
				{File: pruneFile, Function: "removeStep", Old: `if name == manifestName {`, New: `if name == manifestName || path.Ext(name) == ".copy" {`},
			},
		},
		{
			name: "correct-close-that-calls-sync", script: replacingScript,
			edits: []overlay.Edit{prependStatements("Close", `Close() error {`, `_ = f.Sync()`)},
		},
	})
}

// readBackScript lets each rank read its own part of a shared file while the others extend it.
const readBackScript = `
ranks = 6
def setup(io):
    io.create("/data")
def run(io, rank):
    file = io.open("/data")
    for step in range(2):
        offset = (6 * step + rank) * 4096
        io.write(file, offset, "x" * 100)
        if io.read(file, offset, 100) != bytes("x" * 100):
            fail("the stored data differs")
        io.barrier()
`

// shrunkReadScript fails only if rank 1 truncates, but has not yet extended the file again, when rank 0 reads its own write.
const shrunkReadScript = `
ranks = 2
def setup(io):
    io.create("/data")
def run(io, rank):
    file = io.open("/data")
    if rank == 0:
        io.write(file, 0, "x" * 100)
        if len(io.read(file, 0, 100)) == 50:
            io.mark("short")
    else:
        io.truncate(file, 50)
        io.write(file, 8192, "y")
def check(io):
    if io.reached("short"):
        fail("the read was short")
`

func TestReadOfOwnWriteCommutesWithExtensions(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	checkChangedBuilds(t, []changedBuild{
		{name: "script-reads-back", script: readBackScript},
		{name: "file-shrinks", script: shrunkReadScript, title: "check"},
		{
			name: "save-reads-back",
			script: "ranks = 6\ndef run(io, rank):\n    for step in (1, 2):\n" +
				"        io.checkpoint(\"/steps\", step, io.pattern(str(rank), 9000), layout = \"shared-file\")\n",
			edits: []overlay.Edit{{File: saveFile, Function: "writeData", Old: `return file.Sync()`,
				New: `if stored, err := file.ReadAt(extent.Offset, extent.Length); err != nil || string(stored) != string(s.data) {
					return cmp.Or(err, errors.New("the stored data differs"))
				}
				return file.Sync()`}},
		},
	})
}

var cachedReadEdits = []overlay.Edit{
	{File: sessionSourceFile, Old: `isClosed bool`, New: "isClosed bool\ncached []byte"},
	prependStatements("ReadAt", `(data []byte, err error) {`, `if len(f.cached) == 200 { return f.cached, nil }; defer func() { f.cached = data }()`),
}

func TestResultsInRunAreJudged(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	checkChangedBuilds(t, []changedBuild{
		{name: "unchanged", script: rereadingScript},
		{name: "handle-caches-its-read", script: rereadingScript, title: "wrong read", edits: cachedReadEdits},
		{
			name: "client-caches-a-listing", script: rereadingScript, title: "wrong read",
			edits: []overlay.Edit{
				{File: "stripefs/client.go", Old: `simulation *simulation`, New: "simulation *simulation\ncached []string"},
				{File: "stripefs/client.go", Function: "ListPath", Old: `names, err = c.List(change.Entry.ID)`,
					New: `names, err = c.List(change.Entry.ID); if c.network != nil && len(names) == 3 { c.cached = names } else if c.cached != nil { names = c.cached }`},
			},
		},
		{
			name: "barrier-does-not-wait", script: rereadingScript, title: "wrong read",
			edits: []overlay.Edit{prependStatements("Barrier", `Barrier() error {`, `if s.GetRankCount() == 2 { return nil }`)},
		},
	})
}

func TestSaveThatChangesTheCallersDataIsRefused(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	targetPath := buildChangedTarget(t, overlay.Edit{File: saveFile, Function: "writeData", Old: `extent := `, New: `copy(s.data, "CKPT"); extent := `})
	command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "crashcut"), "check", "--target", targetPath, writeWorkload(t, keepOneScript))
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "has changed the data argument of io.checkpoint") {
		t.Errorf("the result is %v, expected an error that names the argument:\n%s", err, output)
	}
}

func TestWrongReadAfterACheckpointIsAFinding(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	scriptPaths := map[string]string{}
	for name, statement := range map[string]string{
		"checkpoint":              `io.checkpoint("/steps", 1, "data")`,
		"checkpoint-in-directory": `io.checkpoint("/d", 1, "data"); io.checkpoint("/d", 2, "data", layout = "shared-file", keep = 1)`,
		"common-directory":        `io.attempt(io.mkdir, "/out"); io.create("/out/%d" % rank)`,
		"common-destination":      `io.create("/part%d" % rank); io.rename("/part%d" % rank, "/d/latest")`,
		"common-create":           `io.create("/d/data"); io.barrier()`,
		"different-sizes":         `io.truncate(io.open("/d/data"), rank); io.barrier(); io.create("/d/data") if rank else None; io.barrier()`,
	} {
		scriptPaths[name] = writeWorkload(t, strings.Replace(rereadingScript, "    file = ", "    "+statement+"\n    file = ", 1))
	}
	targetPath := buildChangedTarget(t, cachedReadEdits...)
	for name, scriptPath := range scriptPaths {
		findings := runCheck(t, exitFailed, "--skip-fix-tests", "--fail-fast", "--target", targetPath, scriptPath)[0].Findings
		if !strings.Contains(findings[0].Title, "wrong read") {
			t.Errorf("%s: the title is %q, expected a wrong read", name, findings[0].Title)
		}
	}
}

// callingProgramEdits let examples/goprogram publish a file before its first Save.
var callingProgramEdits = slices.Concat(
	newEdit("examples/goprogram/main.go", "", `"log"`, `"errors"; "log"; "os"`),
	newEdit("examples/goprogram/main.go", "runModel", `restored, field, err :=`, `name := "/input/" + os.Args[1] + fmt.Sprint(session.GetRank())
		file, err := session.Create(name+".tmp", stripefs.GetDefaultLayout())
		if err == nil {
			err = errors.Join(file.WriteAt([]byte("content"), 0), file.Sync(), file.Close(), session.Rename(name+".tmp", name), session.SyncDirectory("/input"))
		}
		if err != nil {
			return err
		}
		restored, field, err :=`),
)

// The edits of session.go and save.go break one call, before its record, for each argument of the program but "correct".
func TestCallThatABuildChangesBeforeItsRecordFailsAGoProgram(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	edits := slices.Concat(callingProgramEdits, []overlay.Edit{
		{File: sessionSourceFile, Old: `"errors"`, New: `"errors"; "os"`},
		{File: saveFile, Old: `"errors"`, New: `"errors"; "os"`},
		{File: saveFile, Function: "Save", Old: `details := `, New: `
			if os.Args[1] == "short-save" && len(data) > 0 && session.GetRank() == 1 { data = data[:len(data)-1] }
			if os.Args[1] == "skipped-save" && options.Step == 3 { return nil }
			if os.Args[1] == "smaller-keep" { options.Keep = 1 }
			details := `},
		prependStatements("Sync", `Sync() error {`, `if os.Args[1] == "skipped-sync" && f.session.GetRank() == 1 { return nil }`),
		prependStatements("SyncDirectory", `name string) error {`, `if os.Args[1] == "skipped-directory-sync" && name == "/input" { return nil }`),
		prependStatements("WriteAt", `(err error) {`, `if os.Args[1] == "short-write" && string(data) == "content" { data = data[:3] }`),
		prependStatements("Close", `Close() error {`, `if os.Args[1] == "truncating-close" && path.Dir(f.path) == "/input" { _ = f.Truncate(1) }
			if os.Args[1] == "correct" { _ = f.Sync() }`),
	})
	targetPath := buildChangedTarget(t)
	programPath, tracePath := targetPath+".program", targetPath+".trace"
	if err := overlay.Build(t.Context(), "./examples/goprogram", edits, programPath); err != nil {
		t.Fatal(err)
	}
	scriptPath := writeWorkload(t, "def setup(io):\n    io.mkdir('/input')\n")
	for _, argument := range []string{
		"correct", "short-save", "skipped-save", "smaller-keep", "skipped-sync", "skipped-directory-sync", "short-write", "truncating-close",
	} {
		runCrashcut(t, exitPassed, "record", "--target", targetPath, "--ranks", "2", "--output", tracePath, scriptPath, "--", programPath, argument)
		expectedStatus := exitFailed
		if argument == "correct" {
			expectedStatus = exitPassed
		}
		if err := compareCheckStatus(t, expectedStatus, "--fail-fast", "--target", targetPath, tracePath); err != nil {
			t.Errorf("%s: %v", argument, err)
		}
	}
}
