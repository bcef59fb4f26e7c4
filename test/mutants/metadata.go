package mutants

import "lakemoor.example/crashcut/test/mutants/overlay"

const (
	metadataFile  = "stripefs/metadata.go"
	directoryFile = "stripefs/metadata_directory.go"
	renameFile    = "stripefs/metadata_rename.go"
	formatFile    = "stripefs/format.go"
)

// unsyncedCounterEdits replace the durable epoch with a counter that is written, and never synced, for each ID.
var unsyncedCounterEdits = []overlay.Edit{{File: metadataFile, Function: "allocateID",
	Old: `if s.epoch == 0 || s.sequenceNumber == sequenceNumbersPerEpoch { if err := s.reserveEpoch(); err != nil { return 0, err } }`,
	New: `next, err := readNumber(s.disk, formatPath, "user.next_id")
		if err == nil { err = s.disk.SetAttribute(formatPath, "user.next_id", strconv.FormatInt(next+1, 10)) }
		if err != nil { return 0, err }
		s.epoch, s.sequenceNumber = 1, uint64(next)`}}

var metadataMutants = []Mutant{
	{
		Name:        "size-synced-with-fdatasync",
		Description: "the size is an attribute, which fdatasync skips",
		Edits:       []overlay.Edit{{File: "stripefs/metadata_inode.go", Old: `s.disk.Fsync(getInodePath(id))`, New: `s.disk.Fdatasync(getInodePath(id))`}},
		Expected:    FilesystemFinding, Ordering: `durability (write|truncate|create)/setxattr fsync`,
	},
	{
		Name:        "entry-stored-as-content",
		Description: "a directory entry is file content, which can be empty under a persisted name",
		Edits: []overlay.Edit{
			{File: directoryFile, Old: `s.disk.SetAttribute(getEntryPath(directory, name), entryAttribute, entry.String())`,
				New: `s.disk.WriteAt(getEntryPath(directory, name), append([]byte(entry.String()), make([]byte, 64)...)[:64], 0)`},
			{File: formatFile, Old: `"strconv"`, New: `"strconv"; "strings"`},
			{File: formatFile, Old: `text, err := readAttribute(local, getEntryPath(directory, name), entryAttribute)`,
				New: `content := make([]byte, 64); _, err := local.ReadAt(getEntryPath(directory, name), content, 0)
					text, err := strings.TrimRight(string(content), "\x00"), ignoreNotFound(err)`},
		},
		Expected: FilesystemFinding, Ordering: `(durability|order) (create|mkdir|rename)/write (fsync_dir|rename/\w+)`,
	},
	{
		Name:        "directory-sync-skips-attribute",
		Description: "fsync_dir syncs the local directory, which does not cover the last entry's attribute",
		Edits:       []overlay.Edit{{File: directoryFile, Old: `changes.lastWrittenName != ""`, New: `false`}},
		Expected:    FilesystemFinding, Ordering: `(durability|order) (create|mkdir|rename)/setxattr (fsync_dir|rename/\w+)`,
	},
	{
		Name:        "unlink-stays-clean",
		Description: "an unlink does not mark its directory as changed",
		Edits:       []overlay.Edit{{File: directoryFile, Function: "removeEntry", Old: `s.getDirectory(in.ID).noteChange(in.Name)`}},
		Expected:    FilesystemFinding, Ordering: `(durability|order) (unlink|rmdir)/unlink (fsync_dir|fsync_dir/unlink)`,
	},
	{
		Name:        "id-counter-not-synced",
		Description: "the ID counter is lost, so a new file gets the ID of one that survived",
		Edits:       unsyncedCounterEdits,
		Model:       "unordered",
		Expected:    FilesystemFinding, Ordering: `order (create|mkdir)/setxattr \w+/\w+`,
	},
	{
		Name:        "id-reused-with-orphan-chunks",
		Description: "the ID counter is lost and orphans are collected lazily, so a new file gets an orphan's chunks",
		Edits: append([]overlay.Edit{{File: recoveryFile, Function: "repairChunk", Old: `return context.GetDisk(server).Unlink(getChunkPath(id))`, New: `return nil`}},
			unsyncedCounterEdits...),
		Expected: FilesystemFinding, ExtraFindingCount: 1,
		Title:            `space not reclaimed .*|new file damaged if write in writeChunk persists before setxattr in allocateID`,
		RequiredOrdering: `order create/setxattr write/write`,
	},
	{
		Name:        "intent-not-synced",
		Description: "a move across servers commits before its intent is durable",
		Edits:       []overlay.Edit{{File: renameFile, Function: "writeIntent", Old: `err := s.disk.Fsync(path); err != nil ||`, New: `err := error(nil);`}},
		Expected:    FilesystemFinding, Ordering: `order rename/(create|setxattr) rename/setxattr`,
	},
	{
		Name:        "destination-not-synced",
		Description: "a move across servers removes the old name before the new one is durable",
		Edits: []overlay.Edit{{File: renameFile, Function: "commitMove",
			Old: `return s.syncDirectory(in.ID) }
				// If an earlier`,
			New: "return nil }\n// If an earlier"}},
		Expected: FilesystemFinding, Ordering: `order rename/(mkdir|create|setxattr) rename/unlink`,
	},
	{
		Name:        "intent-not-retired-durably",
		Description: "the removal of the old name and of the intent is not synced, so a second move revives the old name",
		Edits:       []overlay.Edit{{File: renameFile, Function: "retireIntent", Old: `return s.disk.Fsync(intentsPath)`, New: `return nil`}},
		Expected:    FilesystemFinding, Ordering: `order rename/unlink (rename|unlink)/\w+`,
	},
	{
		Name:        "intent-retired-before-source",
		Description: "the intent is removed before the old name",
		Edits: []overlay.Edit{
			{File: renameFile, Function: "retireIntent", Old: `if err := s.disk.Unlink(getIntentPath(entry.ID)); ignoreNotFound(err) != nil { return err }`},
			{File: renameFile, Function: "retireIntent", Old: `if err := s.disk.Unlink(getEntryPath(in.ID, in.Name));`,
				New: `if err := s.disk.Unlink(getIntentPath(entry.ID)); err != nil { return err }; if err := s.disk.Unlink(getEntryPath(in.ID, in.Name));`},
		},
		Expected: FilesystemFinding, Ordering: `atomicity rename/unlink rename/unlink|order rename/unlink rename/create`, ExtraFindingCount: 1,
	},
	{
		Name:        "rmdir-overtakes-move",
		Description: "a directory is removed before the move of its last file is durable",
		Edits:       []overlay.Edit{{File: directoryFile, Old: `if state.hasMoves {`, New: `if false {`}},
		Expected:    FilesystemFinding, Ordering: `order rename/\w+ rmdir/unlink`,
	},
	{
		Name:        "replacement-not-synced",
		Description: "an entry replaces a durable name before its attribute is durable, on a model that does not order them",
		Edits:       []overlay.Edit{{File: renameFile, Function: "renameLocally", Old: `&& !s.guarantees.OrdersNames`, New: `&& false`}},
		Model:       "unordered",
		Expected:    FilesystemFinding, Ordering: `order create/setxattr rename/rename`,
	},
	{
		Name:        "every-fsync-flushes-names",
		Description: "fsync syncs both metadata servers whole, which is correct but hides a program's missing fsync_dir",
		Edits: []overlay.Edit{{File: clientDataFile, Function: "Sync", Old: `out, err :=`,
			New: `for server := range MetadataServerCount { if _, err := c.callServer(server, request{Operation: opSyncServer}); err != nil { return err } }; out, err :=`}},
		Expected: Passed,
	},
}
