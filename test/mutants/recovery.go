package mutants

import "lakemoor.example/crashcut/test/mutants/overlay"

const recoveryFile = "stripefs/recovery.go"

// removeIncompleteEntry is how recovery repairs an entry that has lost its attribute.
const removeIncompleteEntry = `return local.Unlink(getEntryPath(directory, name))`

// incompleteEntryOrdering is the window in which an entry has no attribute.
const incompleteEntryOrdering = `atomicity (create|mkdir|rename)/create (create|mkdir|rename)/setxattr`

var skipTrimEdit = overlay.Edit{File: recoveryFile, Function: "repairChunk", Old: `layout.getChunkOffset(stripe, size)`, New: `max(size, MaximumFileSize)`}

var recoveryMutants = []Mutant{
	{
		Name:        "chunks-not-trimmed",
		Description: "recovery leaves data beyond the size, which shows when the file is extended",
		Edits:       []overlay.Edit{skipTrimEdit},
		Expected:    FilesystemFinding, Ordering: `atomicity (write/write write/setxattr|(truncate|create)/setxattr (truncate|create)/(truncate|write))`,
		ExtraFindingCount: 1,
	},
	{
		Name:        "collector-deletes-live-chunk",
		Description: "the orphan collector also deletes the chunk of the file with the previous ID",
		Edits: []overlay.Edit{{File: recoveryFile, Function: "repairChunk", Old: `if !isLive {`,
			New: `if !isLive { _ = context.GetDisk(server).Unlink(getChunkPath(id - idsPerSequenceNumber))`}},
		Expected: FilesystemFinding, Ordering: `(order|atomicity) (create|unlink|rename)/\w+ \w+/(create|unlink)`, ExtraFindingCount: 2,
	},
	{
		Name:        "intents-dropped",
		Description: "recovery drops the intent of a committed move and leaves the old name",
		Edits:       []overlay.Edit{{File: recoveryFile, Function: "resolveIntent", Old: `text != ""`, New: `false`}},
		Expected:    FilesystemFinding, Ordering: `atomicity rename/setxattr rename/unlink`,
	},
	{
		Name:        "uncommitted-move-completed",
		Description: "recovery removes the old name of a move without checking that the new one exists",
		Edits:       []overlay.Edit{{File: recoveryFile, Old: `|| newEntry.ID != id`, New: `|| newEntry.ID == RootID`}},
		Expected:    FilesystemFinding, Ordering: `atomicity rename/setxattr rename/setxattr`,
	},
	{
		Name:        "incomplete-entry-kept",
		Description: "recovery leaves a name that is listed and cannot be opened",
		Edits:       []overlay.Edit{{File: recoveryFile, Old: removeIncompleteEntry, New: `return nil`}},
		Expected:    FilesystemFinding, Ordering: incompleteEntryOrdering,
	},
	{
		Name:        "recovery-panics",
		Description: "recovery indexes the first byte of an entry that has lost its attribute",
		Edits:       []overlay.Edit{{File: recoveryFile, Old: `case entry.Kind == disk.Absent:`, New: `case entry.String()[0] == 0:`}},
		Expected:    FilesystemFinding, Ordering: incompleteEntryOrdering,
	},
	{
		Name:        "recovery-loops-on-disk",
		Description: "recovery reads an incomplete entry again until it is complete",
		Edits: []overlay.Edit{{File: recoveryFile, Old: removeIncompleteEntry,
			New: `for err == nil && entry.Kind == disk.Absent { entry, err = readEntry(local, directory, name) }; return err`}},
		Expected: Unexplorable,
	},
	{
		Name:        "recovery-spins",
		Description: "recovery waits for an incomplete entry without any disk call",
		Edits:       []overlay.Edit{{File: recoveryFile, Old: removeIncompleteEntry, New: `for entry.Kind == disk.Absent {}; return nil`}},
		Expected:    Incomplete,
	},
}
