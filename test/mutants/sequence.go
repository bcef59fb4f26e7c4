package mutants

import "slices"

const sequenceWorkload, capacityWorkload = "lifecycle/sequences.star", "lifecycle/capacity.star"

// sequenceMutants need several dependent calls, or an extreme argument.
var sequenceMutants = []Mutant{
	{
		Name: "second-replacement-not-synced", Description: "only the first replacement of a name since its last sync syncs the new entry",
		Edits: newEdit("stripefs/metadata_rename.go", "renameLocally", `source.writtenNames[in.Name] && replaced.Kind != disk.Absent`,
			`source.writtenNames[in.Name] && replaced.Kind != disk.Absent && !destination.changedNames[in.NewName]`),
		Model: "unordered", Workload: sequenceWorkload, Expected: FilesystemFinding,
		Title: `durable name lost if rename in renameLocally persists before setxattr in writeEntry`,
	},
	{
		Name: "only-nearest-ancestor-synced", Description: "a move syncs only the last ancestor of its destination",
		Edits: newEdit("stripefs/client_rename.go", "syncAncestors", `range r.ancestors`, `range r.ancestors[max(0, len(r.ancestors)-1):]`),
		Model: "unordered", Workload: sequenceWorkload, Expected: FilesystemFinding, Title: `durable name lost if .* persists before .*`,
	},
	{
		Name: "rmdir-forgets-move-into-it", Description: "only the source of a rename is synced before its removal",
		Edits:    newEdit("stripefs/metadata_rename.go", "renameLocally", `source.hasMoves, destination.hasMoves = true, true`, `source.hasMoves = true`),
		Workload: capacityWorkload, Expected: FilesystemFinding, Title: `durable data lost if unlink in \w+ persists before rename in renameLocally`,
	},
	{
		Name: "chunk-state-evicted", Description: "a storage server forgets its dirty chunks when it has 16",
		Edits:    newEdit(storageFile, "writeChunk", `path, state :=`, `if len(s.chunks) >= 16 { clear(s.chunks) }; path, state :=`),
		Workload: capacityWorkload, Expected: FilesystemFinding, Title: `durable data lost if \w+ in writeChunk is lost after fsync returned`,
	},
	{
		Name: "large-hole-not-filled", Description: "a storage server leaves a hole above 1 MiB sparse",
		Edits: newEdit("stripefs/storage_length.go", "prepareTrackedWrite", `size < offset;`, `size < offset && offset-size <= zeroFillSize;`),
		Model: "ext4-writeback", Workload: capacityWorkload, Expected: FilesystemFinding, CrashedServer: "storage7",
		Title: `foreign data if only part of write in writeChunk persists`,
	},
	{
		Name: "client-caches-clean-files", Description: "a client syncs a file only once unless it has written to it itself",
		Edits: slices.Concat(
			newEdit("stripefs/client.go", "", `type Client struct {`, `type Client struct { cleanFiles set[ID];`),
			newEdit("stripefs/client_data.go", "writeSegment", `var finishedGeneration`, `delete(c.cleanFiles, file.ID); var finishedGeneration`),
			newEdit("stripefs/client_data.go", "Sync", `out, err :=`, `if c.cleanFiles[file.ID] { return nil }; c.cleanFiles.addValue(file.ID); out, err :=`),
		),
		Workload: "lifecycle/alternation.star", Expected: FilesystemFinding,
		Title: `durable data lost if write in writeChunk is lost after fsync returned`,
	},
	{
		Name: "stripe-size-overflows", Description: "recovery keeps 24 bits of a stripe size",
		Edits:    newEdit(recoveryFile, "walkEntry", `entry.Layout.StripeSize+`, `entry.Layout.StripeSize%(1<<24)+`),
		Workload: sequenceWorkload, Expected: FilesystemFinding, Title: `task panicked .*`,
	},
}
