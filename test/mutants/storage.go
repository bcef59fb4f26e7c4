package mutants

import "lakemoor.example/crashcut/test/mutants/overlay"

const storageFile = "stripefs/storage.go"

var storageMutants = []Mutant{
	{
		Name:        "one-server-skips-fsync",
		Description: "storage3 acknowledges a sync without making it",
		Edits: []overlay.Edit{
			{File: storageFile, Old: `tracksLength bool`, New: `tracksLength, skipsSync bool`},
			{File: storageFile, Function: "syncChunk", Old: `!state.isDirty`, New: `!state.isDirty || s.skipsSync`},
			{File: "stripefs/remote.go", Old: `&storageServer{`, New: `&storageServer{skipsSync: GetServerName(server) == "storage3", `},
		},
		Expected: FilesystemFinding, Ordering: `durability write/write fsync`, CrashedServer: "storage3",
	},
	{
		Name:        "reply-before-sync",
		Description: "a storage server replies to a sync at once, and makes it before its next request",
		Edits: []overlay.Edit{
			{File: storageFile, Old: `tracksLength bool`, New: `tracksLength bool; pendingSync ID`},
			{File: storageFile, Old: `return s.syncChunk(in.ID)`, New: `s.pendingSync = in.ID; return nil`},
			{File: storageFile, Old: `switch in.Operation {`, New: `if err := s.syncChunk(s.pendingSync); err != nil { return err }; s.pendingSync = 0; switch in.Operation {`},
		},
		Expected: FilesystemFinding, Ordering: `durability (write/write|write/create|(truncate|create)/truncate) fsync`,
	},
	{
		Name:        "overwrite-stays-clean",
		Description: "only a write that extends a chunk marks it as dirty",
		Edits: []overlay.Edit{{File: storageFile, Function: "writeChunk",
			Old: `state.isDirty, out.Generation = true, state.generation`,
			New: `size, _ := s.disk.GetSize(path); state.isDirty, out.Generation = state.isDirty || in.Offset+in.Length > size, state.generation`}},
		Expected: FilesystemFinding, Ordering: `durability write/write fsync`,
	},
	{
		Name:        "truncate-stays-clean",
		Description: "a truncate does not mark the chunk as dirty",
		Edits:       []overlay.Edit{{File: storageFile, Function: "trimChunk", Old: `state.isDirty = true`}},
		Expected:    FilesystemFinding, Ordering: `durability (truncate|create)/truncate fsync|order truncate/truncate truncate/setxattr`,
		RequiredOrdering: `durability (truncate|create)/truncate fsync`,
	},
	{
		Name:        "chunk-name-not-synced",
		Description: "the sync of a new chunk omits its directory on a model that needs it",
		Edits:       []overlay.Edit{{File: storageFile, Function: "syncChunk", Old: `state.isNew && !s.guarantees.SyncsCreation`, New: `false`}},
		Model:       "unordered",
		Expected:    FilesystemFinding, Ordering: `durability write/create fsync`,
	},
	{
		Name:        "synced-length-before-data",
		Description: "a chunk's synced length is raised before its data is synced, on a model that exposes stale data",
		Edits: []overlay.Edit{{File: storageFile, Function: "syncChunk",
			Old: `if err := s.disk.Fdatasync(`,
			New: `if s.tracksLength { if err := s.raiseSyncedLength(getChunkPath(id)); err != nil { return err } }; if err := s.disk.Fdatasync(`}},
		Model:    "ext4-writeback",
		Expected: FilesystemFinding, Ordering: `order write/write fsync/setxattr`, ExtraFindingCount: 1,
	},
}
