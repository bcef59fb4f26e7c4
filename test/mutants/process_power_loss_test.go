package mutants

import (
	"testing"

	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

// wrapProcessDisk returns the edits that replace one method of the disk of stripefs.StartProcess.
func wrapProcessDisk(method string) []overlay.Edit {
	const file = "stripefs/membership.go"
	return []overlay.Edit{
		{File: file, Function: "StartProcess", Old: `var m *member`, New: `var m *member; local = changedDisk{local}`},
		{File: file, New: "type changedDisk struct{ disk.Disk }\nfunc (d changedDisk) " + method},
	}
}

func TestProcessesAreJudgedAfterAPowerLoss(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const script = "def run(io, rank):\n    io.write(io.create(\"/data\"), 0, \"data\")\n"
	checkChangedBuilds(t, []changedBuild{
		{
			name: "no-sync-of-chunks", script: script, title: "durable data lost in stripefs.StartProcess",
			edits: wrapProcessDisk(`Fdatasync(string) error { return nil }`),
		},
		{
			name: "no-sync-of-the-boot-record", script: script, title: "call failed after a restart in stripefs.RecoverCluster",
			edits: []overlay.Edit{{File: "stripefs/boot.go", Function: "storeRecord", Old: "s.disk.Fsync(formatPath)", New: "error(nil)"}},
		},
		{
			name: "fsync-replaces-fdatasync", script: script,
			edits: wrapProcessDisk(`Fdatasync(path string) error { return d.Fsync(path) }`),
		},
	})
}
