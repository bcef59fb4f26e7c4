package mutants

import "lakemoor.example/crashcut/test/mutants/overlay"

const (
	clientDataFile   = "stripefs/client_data.go"
	clientRenameFile = "stripefs/client_rename.go"
)

var clientMutants = []Mutant{
	{
		Name:        "fsync-covers-own-writes",
		Description: "fsync syncs only the stripes that its own rank wrote",
		Edits: []overlay.Edit{
			{File: "stripefs/client.go", Old: `single [1]exchange`, New: `single [1]exchange; writtenStripes set[[2]int]`},
			{File: clientDataFile, Function: "writeStripes", Old: `in.Units = append(in.Units, unit)`,
				New: `in.Units = append(in.Units, unit); c.writtenStripes.addValue([2]int{int(file.ID), file.ID.getStripeServer(stripe)})`},
			{File: clientDataFile, Function: "callStripes", Old: `return c.callAll(exchanges)`,
				New: `return c.callAll(slices.DeleteFunc(exchanges, func(e exchange) bool { return op == opSyncChunk && !c.writtenStripes[[2]int{int(file.ID), e.server}] }))`},
		},
		Expected: FilesystemFinding, Ordering: `durability (write/write|write/create|(truncate|create)/truncate) fsync`,
	},
	{
		Name:        "fsync-skips-size",
		Description: "fsync syncs the chunks and not the size",
		Edits:       []overlay.Edit{{File: clientDataFile, Function: "Sync", Old: `opSyncInode`, New: `opGetSize`}},
		Expected:    FilesystemFinding, Ordering: `durability (write|truncate|create)/(create|setxattr) fsync`,
	},
	{
		Name:        "fsync-skips-partial-stripe",
		Description: "fsync rounds the size down to whole stripe units",
		Edits:       []overlay.Edit{{File: clientDataFile, Function: "Sync", Old: `out.Size,`, New: `max(1, out.Size-out.Size%file.Layout.StripeSize),`}},
		Expected:    FilesystemFinding, Ordering: `durability write/(create|write) fsync`,
	},
	{
		Name:        "chunks-deleted-at-unlink",
		Description: "unlink deletes the chunks before the removal of the name is durable",
		Edits: []overlay.Edit{{File: "stripefs/client_names.go", Function: "Unlink",
			Old: `return c.invalidateFile(change.Entry, last.directory)`, New: `return c.deleteFiles([]Entry{change.Entry})`}},
		Expected: FilesystemFinding, Ordering: `order unlink/unlink unlink/unlink`,
	},
	{
		Name:        "chunks-deleted-at-replace",
		Description: "rename deletes the chunks of the file that it replaces before it is durable",
		Edits: []overlay.Edit{{File: clientRenameFile, Old: `if err == nil { err = c.invalidateFile(r.replaced, r.destination.directory) }`,
			New: `if err == nil && r.replaced.Kind == disk.File { err = c.deleteFiles([]Entry{r.replaced}) }`}},
		Expected: FilesystemFinding, Ordering: `order rename/rename rename/unlink`,
	},
	{
		Name:        "ancestors-not-synced",
		Description: "a durable file moves into a directory whose own name is not durable",
		Edits:       []overlay.Edit{{File: clientRenameFile, Function: "syncAncestors", Old: `range r.ancestors`, New: `range r.ancestors[:0]`}},
		Expected:    FilesystemFinding, Ordering: `order mkdir/(mkdir|create|setxattr) rename/\w+`,
	},
	{
		Name:        "directory-moves-not-serialized",
		Description: "two ranks can move two directories into each other, which cuts both off from the root",
		Edits:       []overlay.Edit{{File: clientRenameFile, Old: `entry.Kind != disk.Directory ||`, New: `true ||`}},
		Workload:    "special/crossing_moves.star",
		Expected:    FilesystemFinding, Ordering: `atomicity rename/\w+ end`,
	},
	{
		Name:        "source-removed-before-commit",
		Description: "a move across servers removes the old name before it sets the new one",
		Edits: []overlay.Edit{
			{File: clientRenameFile, Old: `callMetadata(commit)`, New: `callMetadata(r.newSourceRequest(opRetireIntent, true))`},
			{File: clientRenameFile, Old: `_, err := r.client.callMetadata(r.newSourceRequest(opRetireIntent, true)) return err }`,
				New: "_, err := r.client.callMetadata(commit)\nreturn err }"},
		},
		Expected: FilesystemFinding, Ordering: `atomicity rename/unlink rename/setxattr`,
	},
}
