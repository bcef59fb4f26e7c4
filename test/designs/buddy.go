package designs

import (
	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
)

const buddyFile = "stripefs/buddy.go"

var buddyMirroring = Design{
	Name: "buddy", Description: "clients repeat each change on a second storage server, and read it after an error of the first",
	Edits: []overlay.Edit{
		addSource(buddyFile),
		{File: "stripefs/redundancy.go", Old: "false", New: "true"},
		{File: clientFile, Old: ") callAll(", New: ") callServers("},
		{
			File: recoveryFile, Old: "{Name: inodePhase,",
			New: "{Name: resyncPhase, Layer: task.Filesystem, Run: withObjectKey(resyncChunk)},\n{Name: inodePhase,",
		},
		{
			File: recoveryFile, Function: "scanServer", Old: "errors.Join(err,",
			New: `errors.Join(err, context.SpawnForEachName(resyncPhase, key+"/", server, chunksPath),`,
		},
		{File: recoveryFile, Function: "repairChunk", Old: "layout, isLive :=", New: "if id&mirrorBit != 0 { return nil }\nlayout, isLive :="},
	},
	Bugs: []mutants.Mutant{{
		Name: "equal-size", Description: "recovery skips a mirror that has the size of its primary",
		Edits: []overlay.Edit{{
			File: buddyFile, Old: "return disk.CopyFile(",
			New: `size, _ := local.GetSize(path)
			if mirrorSize, _ := buddy.GetSize(buddyPath); mirrorSize == size { return nil }
			return disk.CopyFile(`,
		}},
		Workload: "overwrite.star", Expected: mutants.FilesystemFinding, Title: "copies differ .*",
	}, {
		Name: "no-failover", Description: "a read repeats its request on the primary instead of the mirror",
		Edits:    []overlay.Edit{{File: buddyFile, Old: "mirrored := newMirrorExchanges(exchanges)", New: "mirrored := exchanges"}},
		Workload: "overwrite.star", Expected: mutants.FilesystemFinding, Title: "data unreadable without a server.*",
	}, {
		Name: "mirror-unsynced", Description: "fsync omits the mirror, which recovery repairs as long as the primary exists",
		Edits:    []overlay.Edit{{File: buddyFile, Old: "opSyncChunk,", New: ""}},
		Workload: "overwrite.star", Expected: mutants.FilesystemFinding,
		Flags: []string{"--faults", "server-restart"}, Title: "durable data lost if a server is lost in the crash",
	}},
}
