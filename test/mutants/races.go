package mutants

import "lakemoor.example/crashcut/test/mutants/overlay"

// raceMutants need an order of calls or requests that only a further execution has.
var raceMutants = []Mutant{
	{
		Name: "garbage-in-second-request", Description: "fsync_dir gets the removed files in a request after its sync",
		Edits: []overlay.Edit{{
			File: "stripefs/client_names.go", Function: "SyncDirectory", Old: "return c.deleteFiles(out.Garbage)",
			New: `garbage := out.Garbage
			if out, err = c.callMetadata(request{Operation: opSyncDirectory, ID: change.Entry.ID, HoldsLocks: true}); err != nil { return err }
			return c.deleteFiles(append(garbage, out.Garbage...))`,
		}, {
			File: "stripefs/metadata.go", Function: "handleRequest", Old: "return s.syncDirectoryAndRelease(in.ID, out)",
			New: `if state := s.directories[in.ID]; in.HoldsLocks && state != nil { out.Garbage, state.garbage = state.garbage, nil; return nil }
			return s.syncDirectoryAndRelease(in.ID, out)`,
		}},
		Workload: "races/late_unlink.star", Expected: FilesystemFinding, Ordering: "order unlink/unlink fsync_dir/unlink",
	},
	{
		Name: "stale-last-name", Description: "fsync_dir syncs only the last created entry, although a rename has followed it",
		Edits: []overlay.Edit{{
			File: directoryFile, Function: "noteChange", Old: `c.lastWrittenName = ""`,
			New: `if c.lastWrittenName == name { c.lastWrittenName = "" }`,
		}},
		Workload: "races/early_rename.star", Expected: FilesystemFinding, Ordering: "durability rename/rename fsync_dir",
	},
	{
		Name: "write-ignores-generation", Description: "a write raises the size although a truncate has removed its data",
		Edits: []overlay.Edit{
			{File: "stripefs/metadata_inode.go", Function: "extendSize", Old: "out.Generation = state.generation", New: "out.Generation = 0"},
			{File: "stripefs/metadata_inode.go", Function: "extendSize", Old: "in.Generation < state.generation", New: "false"},
		},
		Workload: "races/truncate.star", Expected: FilesystemFinding, Ordering: "atomicity write/write write/setxattr",
	},
	{
		Name: "move-unlocks-early", Description: "a move unlocks the old name before it removes it",
		Edits: newEdit(clientRenameFile, "moveEntry", "_, err := r.client.callMetadata(r.newSourceRequest(opRetireIntent",
			`_, _ = r.client.callMetadata(r.newSourceRequest(opUnlockEntry, true))
			_, err := r.client.callMetadata(r.newSourceRequest(opRetireIntent`),
		Workload: "races/deep_move.star", Expected: FilesystemFinding, Ordering: needsNoLoss,
	},
}
