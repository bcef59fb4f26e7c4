package mutants

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

const sessionSourceFile, movedFilesFile = "stripefs/session.go", "stripefs/moved_files.go"

// foreignSyncScript lets rank 1 sync and rotate what rank 0 has written, and rank 0 then use the new directory.
const foreignSyncScript = `
ranks = 2
def setup(io):
    io.mkdir("/current")
    io.create("/current/log")
def run(io, rank):
    file = io.open("/current/log")
    if rank == 0:
        io.write(file, 0, "x" * 9000)
    io.barrier()
    if rank == 1:
        io.fsync(file)
        io.rename("/current", "/previous")
        io.mkdir("/current")
    io.barrier()
    if rank == 0:
        io.create("/current/next")
`

// The oracle once took the calls, their objects and the steps' files from the build's own reports, or never ran this code.
func TestCodeThatTheOracleReliesOnIsJudged(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	checkChangedBuilds(t, []changedBuild{
		{
			name: "process-loses-the-inode-of-a-moved-file", script: sharedStepScript, title: "durable data lost in stripefs.StartProcess",
			edits: []overlay.Edit{{File: movedFilesFile, Function: "updateMovedFiles", Old: `localPath := `, New: `_ = s.disk.Unlink(getInodePath(entry.ID)); localPath := `}},
		},
		{
			name: "last-step-of-recover-loses-an-inode", script: sharedStepScript, title: "durable data lost in stripefs.RecoverCluster",
			edits: []overlay.Edit{{File: movedFilesFile, Function: "collectMovedFiles", Old: `if graph.reachable[`,
				New: `_ = local.Unlink(getInodePath(entry.ID)); if graph.reachable[`}},
		},
		{
			name: "sync-of-another-rank-returns-untraced", script: foreignSyncScript, title: "durable data lost",
			edits: []overlay.Edit{{File: sessionSourceFile, Old: `func (f fileCalls) Sync() error {`, New: `func (f fileCalls) Sync() error { if f.session.GetRank() == 1 { return nil };`}},
		},
		{
			name: "save-traces-shorter-data", script: sharedStepScript, title: "checkpoint corrupt",
			edits: []overlay.Edit{{File: saveFile, Function: "Save", Old: `details := `, New: `data = data[:len(data)/2]; details := `}},
		},
		{
			name: "correct-write-in-traced-parts", script: foreignSyncScript,
			edits: []overlay.Edit{{File: sessionSourceFile, Function: "WriteAt", Old: `write := `,
				New: `if len(data) > 8192 { return errors.Join(f.WriteAt(data[:8192], offset), f.WriteAt(data[8192:], offset+8192)) }; write := `}},
		},
		{
			name: "client-caches-a-directory", script: foreignSyncScript, title: "wrong file identity",
			edits: []overlay.Edit{
				{File: "stripefs/client.go", Old: `simulation *simulation`, New: "simulation *simulation\ncached Entry"},
				{File: "stripefs/client.go", Function: "Lookup", Old: `return out.Entry, err`, New: `if name == "current" && c.network != nil {
					if c.cached.ID == 0 { c.cached = out.Entry }
					return c.cached, err
				}
				return out.Entry, err`},
			},
		},
		{
			name: "only-read-extent-drops-the-offset", script: sharedStepScript, title: "checkpoint corrupt in checkpoint.ReadExtent",
			edits: []overlay.Edit{
				{File: restoreFile, Function: "Restore", Old: `ReadExtent(`, New: `readRange(`},
				{File: restoreFile, Old: `func ReadExtent(`, New: `func readRange(`},
				{File: restoreFile, New: `func ReadExtent(client *stripefs.Client, extent Extent) ([]byte, error) {
					return readRange(client, Extent{Path: extent.Path, Length: extent.Length})
				}`},
			},
		},
		{
			name: "pruning-keeps-the-directories", script: sixStepScript, title: "not pruned",
			edits: []overlay.Edit{{File: pruneFile, Old: `if mayHoldCheckpoint {`, New: `if mayHoldCheckpoint || len(names) >= 0 {`}},
		},
	})
}

func TestBuildThatChangesTheCallersDataIsRefused(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	targetPath := buildChangedTarget(t,
		overlay.Edit{File: "stripefs/client_data.go", Function: "Write", Old: `defer c.beginWrite(`, New: `clear(data[len(data)-1:]); defer c.beginWrite(`})
	command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "crashcut"), "check", "--target", targetPath, writeWorkload(t, foreignSyncScript))
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "has changed the data argument of io.write") {
		t.Errorf("the result is %v, expected an error that names the argument:\n%s", err, output)
	}
}
