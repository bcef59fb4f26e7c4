package mutants

import (
	"regexp"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

const productionServerFile = "stripefs/restartable_server.go"

// transientJournalScript has /journal only in the middle of run, where the audit's samples are unlikely to be.
const transientJournalScript = `
DATA = "a" * 9000
def run(io, rank):
    for index in range(12):
        io.write(io.create("/part%d" % index), 0, "x" * 9000)
        if index == 5:
            file = io.create("/journal.tmp")
            io.write(file, 0, DATA)
            io.fsync(file)
            io.rename("/journal.tmp", "/journal")
            io.fsync_dir("/")
            io.mark("saved")
            io.rename("/journal", "/table")
            io.fsync_dir("/")
def check(io):
    if io.reached("saved"):
        io.expect("/table", 0, DATA)
def restart(io):
    if io.exists("/journal"):
        file = io.create("/table", stripe_count = 4)
        io.write(file, 0, io.read(io.open("/journal"), 0, 9001))
        io.attempt(io.fsync, file)
        io.fsync_dir("/")
        io.unlink("/journal")
        io.fsync_dir("/")
        io.list_dir("/")
`

// longNameScript renames a long name in restart only after a few of its crashes, at the line that renames the short ones.
const longNameScript = `
def setup(io):
    io.mkdir("/out")
def run(io, rank):
    for name in ["a", "b", "c", "d" * 50, "e", "f", "g"]:
        file = io.create("/out/%s.tmp" % name)
        io.write(file, 0, "data")
        io.fsync(file)
        io.rename("/out/%s.tmp" % name, "/out/" + name)
        io.fsync_dir("/out")
def restart(io):
    for name in io.list_dir("/out"):
        if name.endswith(".tmp"):
            io.rename("/out/" + name, "/out/" + name + ".saved")
def check(io):
    for name in io.list_dir("/out"):
        if "." not in name:
            io.expect("/out/" + name, 0, "data")
`

// ordinaryRefusalScript makes each kind of call that the model must predict, valid and invalid.
const ordinaryRefusalScript = `
def setup(io):
    io.mkdir("/a")
    io.write(io.create("/a/old"), 0, "old" * 3000)
def run(io, rank):
    io.write(io.create("/a/new"), 5000, "new")
def restart(io):
    paths = ["/a", "/a/", "/a/old/", "/a/./old", "/a/../a/new", "//a", "/a/old/x", "/none/x", "a", "", "/" + "n" * 256]
    for path in paths:
        for call in (io.exists, io.size, io.list_dir, io.read_file, io.open, io.fsync_dir, io.rmdir):
            io.attempt(call, path)
    file = io.open("/a/old")
    io.attempt(io.read, file, -1, 1)
    io.attempt(io.read_file, "/a/old", -1, 1)
    io.read(file, 20000, 1)
    io.write(file, 20000, "")
    io.truncate(file, 10)
    io.truncate(file, 9000)
    io.holds("/a/old", 9, "o")
    io.attempt(io.mkdir, "/b")
    io.attempt(io.rename, "/a", "/a/below")
    io.attempt(io.rename, "/b", "/a")
    io.attempt(io.rename, "/a/old", "/b")
    io.rename("/a/old", "/a/old")
    io.write(io.create("/b/other"), 0, "other")
    io.read(file, 0, 9000)
    io.attempt(io.rename, "/b/other", "/a/other")
    io.open("/a/old")
    io.close(file)
    io.attempt(io.fsync, file)
    io.list_dir("/a")
def check(io):
    io.expect("/a/old", 0, "old")
`

// refuseInProduction returns the edit by which the production metadata servers answer a request with errno if condition holds.
func refuseInProduction(condition, errno string) []overlay.Edit {
	return []overlay.Edit{{File: productionServerFile, Function: "executeOnMetadata", Old: `if s.isSuperseded(`, New: `if ` + condition + ` {
		reply.message = encodeValue(&response{Errno: uint32(syscall.` + errno + `)})
		return nil
	}
	if s.isSuperseded(`}}
}

func TestRestartIsJudgedOnTheBuild(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	checkChangedBuilds(t, []changedBuild{
		{name: "correct-build", script: transientJournalScript},
		{name: "ordinary-refusals", script: ordinaryRefusalScript},
		{
			name: "production-server-refuses-an-unlink", script: transientJournalScript, title: "^restart failed in restart$",
			edits: refuseInProduction(`in.Name == "journal" && in.Operation == opRemoveEntry`, "EPERM"),
		},
		{
			name: "production-server-refuses-a-long-name", script: longNameScript, title: "^restart failed",
			edits: refuseInProduction(`len(in.NewName) == 60`, "ENAMETOOLONG"),
		},
		{
			name: "attempted-fsync-has-an-ordinary-error", script: transientJournalScript, title: "^second crash.*",
			edits: []overlay.Edit{{File: "stripefs/client_data.go", Function: "Sync", Old: `file Entry) error {`,
				New: `file Entry) error { if file.Layout.StripeCount == 4 { return syscall.ENOENT };`}},
		},
		{
			name: "client-lists-a-removed-name", script: transientJournalScript, title: "^wrong read",
			edits: []overlay.Edit{
				{File: "stripefs/client.go", Old: `simulation *simulation`, New: "simulation *simulation\nhasSeenJournal bool"},
				{File: "stripefs/client.go", Function: "LookupPath", Old: `var change Change`,
					New: `var change Change; c.hasSeenJournal = c.hasSeenJournal || name == "/journal" && c.local.disks == nil`},
				{File: "stripefs/client.go", Function: "ListPath", Old: `names, err = c.List(change.Entry.ID)`,
					New: `names, err = c.List(change.Entry.ID); if c.hasSeenJournal { names = append(names, "journal") }`},
			},
		},
		{
			name: "storage-server-skips-syncs-after-a-reboot", title: "durable data lost",
			script: "def run(io, rank):\n    io.write(io.create(\"/data\"), 0, \"data\")\n",
			edits: []overlay.Edit{{File: productionServerFile, Function: "executeOnStorage", Old: `if envelope.Boot != 0 &&`,
				New: `if in.Operation == opSyncChunk && start.Boot > 1 || envelope.Boot != 0 &&`}},
		},
	})
}

func checkChangedBuilds(t *testing.T, builds []changedBuild) {
	for _, build := range builds {
		t.Run(build.name, func(t *testing.T) {
			t.Parallel()
			arguments := []string{"--require-complete", "--skip-fix-tests", writeWorkload(t, build.script)}
			if build.edits != nil {
				arguments = append(arguments, "--target", buildChangedTarget(t, build.edits...))
			}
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
