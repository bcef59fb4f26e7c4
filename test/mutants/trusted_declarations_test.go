package mutants

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// alternationScript fails only if the two ranks take turns in being the last to run the statement for an index.
const alternationScript = `
ranks = 2
def setup(io):
    for index in range(4):
        io.write(io.create("/data%%d" %% index), 0, "-")
        for rank in range(2):
            io.write(io.create("/new%%d-%%d" %% (index, rank)), 0, str(rank))
    io.write(io.create("/data"), 0, "%s")
def run(io, rank):
    file, files = io.open("/data"), [%s for index in range(4)]
    for index in range(4):
        %s
    io.barrier()
    [io.fsync(opened) for opened in [file] + files if opened]
    io.fsync_dir("/")
    io.barrier()
    io.mark("synced")
def check(io):
    if io.reached("synced") and %s:
        fail("the ranks have alternated")
`

func TestFootprintWithoutAConflictOfWritesHidesNoRace(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const write, hasAlternated, openFile = `io.write(file, index, str(rank))`, `io.read_file("/data") == b"0101"`, `io.open("/data%d" % index)`
	const chunkWrite = `b.addRange(instrument.WriteAccess, chunk, in.Offset, in.Offset+in.Length)`
	commutingWrites := newEdit(footprintSourceFile, "", chunkWrite, strings.Replace(chunkWrite, "WriteAccess", "UpdateAccess", 1))
	checkChangedBuilds(t, []changedBuild{
		{name: "overwrites", script: fmt.Sprintf(alternationScript, "----", "None", write, hasAlternated), title: "check", edits: commutingWrites},
		{name: "extending-writes", script: fmt.Sprintf(alternationScript, "", "None", write, hasAlternated), title: "check", edits: commutingWrites},
		{
			name: "renames", title: "check",
			script: fmt.Sprintf(alternationScript, "", "None", `io.rename("/new%d-%d" % (index, rank), "/result%d" % index)`,
				`[io.read_file("/result%d" % index) for index in range(4)] == [b"0", b"1", b"0", b"1"]`),
			edits: newEdit(footprintSourceFile, "", `instrument.WriteAccess, directory.getEntryVariable`, `instrument.UpdateAccess, directory.getEntryVariable`),
		},
		{
			name: "truncates", title: "check",
			script: fmt.Sprintf(alternationScript, "", openFile, `io.truncate(files[index], 2 + rank)`,
				`[io.size("/data%d" % index) for index in range(4)] == [2, 3, 2, 3]`),
			edits: slices.Concat(
				newEdit(footprintSourceFile, "", `instrument.WriteAccess, size)`, `instrument.UpdateAccess, size)`),
				newEdit(footprintSourceFile, "", `instrument.WriteAccess, chunk) b.IsVolatile`, `instrument.UpdateAccess, chunk); b.IsVolatile`)),
		},
	})
}

// movingScript has a layout, names and an offset that the scenario "processes" lacks.
const movingScript = `
def setup(io):
    for name in ("/a", "/b", "/c"):
        io.mkdir(name)
    io.write(io.create("/a/data", stripe_size = 1 << 20), 0, "data")
def run(io, rank):
    io.write(io.create("/a/sparse"), 1 << 30, "end")
    io.rename("/a/data", "/%s/data")
`

func TestCodeOfServeIsJudgedOnTheCallsOfTheScript(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	removeInode := newEdit(movedFilesFile, "updateMovedFiles", `localPath := `,
		`if entry.Layout.StripeSize == 1<<20 { _ = s.disk.Unlink(getInodePath(entry.ID)) }; localPath := `)
	checkChangedBuilds(t, []changedBuild{
		{name: "unchanged", script: fmt.Sprintf(movingScript, "c")},
		{name: "move-between-servers", script: fmt.Sprintf(movingScript, "b"), title: "StartProcess", edits: removeInode},
		{name: "move-within-a-server", script: fmt.Sprintf(movingScript, "c"), title: "StartProcess", edits: removeInode},
		{
			name: "recovery-of-a-layout", script: fmt.Sprintf(movingScript, "b"), title: "StartProcess|RecoverCluster",
			edits: newEdit(movedFilesFile, "collectMovedFiles", `if graph.reachable[entry.ID] {`,
				`if graph.reachable[entry.ID] { if entry.Layout.StripeSize == 1<<20 { return disks[entry.ID.getStripeServer(0)].Unlink(getChunkPath(entry.ID)) }`+"\n"),
		},
		{
			name: "write-at-a-large-offset", script: fmt.Sprintf(movingScript, "b"), title: "StartProcess",
			edits: newEdit(movedFilesFile, "updateMovedFiles", `if s.countsSyncs && in.Operation == opRemoveInode {`,
				`if s.countsSyncs && in.Operation == opExtendSize && in.Offset > 1<<24 { return fmt.Errorf("offset %d", in.Offset) }; if s.countsSyncs && in.Operation == opRemoveInode {`),
		},
	})
}

func TestDeadlockInAScenarioNamesTheCallOfTheBuild(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	checkChangedBuilds(t, []changedBuild{{
		name: "sync-range", script: "def run(io, rank):\n    io.mkdir('/a')\n", title: `in stripefs\.Client\.SyncRange$`,
		edits: newEdit(remoteSourceFile, "StartServer", `out.setError(handler.`,
			`if in.Operation == opSyncRange { host.WaitUntil(func() bool { return false }) }; out.setError(handler.`),
	}})
}
