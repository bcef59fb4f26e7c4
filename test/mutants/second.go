package mutants

import "lakemoor.example/crashcut/test/mutants/overlay"

func newEdit(file, function, oldText, newText string) []overlay.Edit {
	return []overlay.Edit{{File: file, Function: function, Old: oldText, New: newText}}
}

// needsNoLoss is the ordering of a bug that shows without any lost operation.
const needsNoLoss = "atomicity .*"

// secondMutants were written without reading the engines, the oracle or the other sets.
// journal/mutants-second-set.md has their first results.
var secondMutants = []Mutant{
	{
		Name: "read-repeats-first-row", Description: "a read of more than one row of stripes returns the first row again",
		Edits:    newEdit("stripefs/client_data.go", "readStripes", "out.Data = out.Data[length:]", ""),
		Workload: "second/layouts.star", Expected: FilesystemFinding, Ordering: needsNoLoss,
	},
	{
		Name: "read-fast-path-ignores-alignment", Description: "a short read that crosses a stripe unit goes to one server",
		Edits:    newEdit("stripefs/client_data.go", "ReadSparse", "offset%layout.StripeSize+int64(len(buffer))", "int64(len(buffer))"),
		Workload: "second/layouts.star", Expected: FilesystemFinding, Ordering: needsNoLoss,
	},
	{
		Name: "read-passes-the-end", Description: "the length of a read is limited to the size instead of the bytes after its offset",
		Edits:    newEdit("stripefs/client_data.go", "ReadAll", "length > size-offset", "length > size"),
		Workload: "second/layouts.star", Expected: FilesystemFinding, Ordering: needsNoLoss,
	},
	{
		Name: "listing-has-one-page", Description: "a listing ends after 16 names",
		Edits:    newEdit("stripefs/metadata_directory.go", "listDirectory", "return ignoreNotFound(err)", "out.Names = out.Names[:min(16, len(out.Names))]\nreturn ignoreNotFound(err)"),
		Workload: "second/archive.star", Expected: FilesystemFinding, Ordering: needsNoLoss,
	},
	{
		Name: "path-lookup-drops-leading-dot", Description: "path resolution trims dots as well as the slash from the start of a component",
		Edits:    newEdit("stripefs/client.go", "resolveEntry", "c.Lookup(last.directory, last.name)", `c.Lookup(last.directory, strings.TrimLeft(last.name, "./"))`),
		Workload: "second/archive.star", Expected: FilesystemFinding, Ordering: needsNoLoss,
	},
	{
		Name: "size-stored-in-31-bits", Description: "the size attribute wraps at 2 GiB",
		Edits:    newEdit("stripefs/metadata_inode.go", "writeSize", "strconv.FormatInt(size, 10)", "strconv.FormatInt(size&(1<<31-1), 10)"),
		Workload: "second/layouts.star", Expected: FilesystemFinding, Ordering: needsNoLoss,
	},
	{
		Name: "intent-separated-by-colons", Description: "an intent's fields are separated by a character that names can contain",
		Edits: append(newEdit("stripefs/metadata_rename.go", "String", `"/")`, `":")`),
			newEdit("stripefs/metadata_rename.go", "parseIntent", `"/")`, `":")`)...),
		Workload: "second/archive.star", Expected: FilesystemFinding, Ordering: "atomicity rename/setxattr rename/unlink",
	},
	{
		Name: "single-stripe-fsync-skips-chunk", Description: "a fast path for files of one stripe syncs only the inode",
		Edits:    newEdit("stripefs/client_data.go", "Sync", "if err != nil {", "if err != nil || file.Layout.StripeCount == 1 {"),
		Workload: "second/layouts.star", Expected: FilesystemFinding, Ordering: "durability write/write fsync",
	},
	{
		Name: "fsync-uses-current-size", Description: "fsync skips the stripes that a truncate has emptied",
		Edits:    newEdit("stripefs/metadata_inode.go", "handleInodeRequest", "out.Size = state.peakSize", ""),
		Workload: "second/layouts.star", Expected: FilesystemFinding, Ordering: "order truncate/truncate truncate/setxattr",
	},
	{
		Name: "growing-truncate-not-dirty", Description: "fsync skips an inode that only a truncate has extended",
		Edits: append(newEdit("stripefs/metadata_inode.go", "beginTruncate", "if in.Offset != out.Size {", "wasDirty := state.isDirty\nif in.Offset != out.Size {"),
			newEdit("stripefs/metadata_inode.go", "beginTruncate", "return nil", "state.isDirty = wasDirty || in.Offset < out.Size\nreturn nil")...),
		Workload: "second/layouts.star", Expected: FilesystemFinding, Ordering: "durability truncate/setxattr fsync",
	},
	{
		Name: "rename-forgets-unsynced-attribute", Description: "fsync_dir skips the attribute of a new entry that was renamed",
		Edits: newEdit("stripefs/metadata_rename.go", "renameLocally", "if isAttributeUnsynced {", "if isAttributeUnsynced && in.NewID != in.ID {"),
		Model: "unordered", Workload: "second/archive.star", Expected: FilesystemFinding, Ordering: "durability create/setxattr fsync_dir",
	},
	{
		Name: "write-ignores-racing-truncate", Description: "a write is not repeated when a truncate has cut its data before its size was set",
		Edits: append(newEdit("stripefs/metadata_inode.go", "extendSize", "in.Generation < state.generation ||", ""),
			newEdit("stripefs/metadata_inode.go", "extendSize", "out.Generation = state.generation", "")...),
		Workload: "second/racing.star", Expected: FilesystemFinding, Title: "racing calls in neither order .*",
	},
	{
		Name: "wrapped-stripes-deleted", Description: "recovery deletes the stripes of a file with 4 that wrap past the last server",
		Edits: []overlay.Edit{{
			File: "stripefs/recovery.go", Old: "if !isLive {", New: "if !isLive || layout.StripeCount == 4 && server < id.getStripeServer(0) {",
		}},
		Workload: "races/wrapped_stripes.star", Expected: FilesystemFinding, Ordering: needsNoLoss,
	},
	{
		Name: "racing-write-lowers-size", Description: "the client decides whether a write extends the file, from a size that it read before",
		Edits: []overlay.Edit{
			{File: "stripefs/metadata_inode.go", Function: "extendSize", Old: "in.Offset <= out.Size", New: "in.Offset <= in.Length"},
			{File: "stripefs/client_data.go", Function: "writeSegment", Old: "generation, err := c.writeStripes(file, data, offset)", New: "size, _ := c.GetSize(file)\ngeneration, err := c.writeStripes(file, data, offset)"},
			{File: "stripefs/client_data.go", Function: "writeSegment", Old: "ID: file.ID,", New: "ID: file.ID, Length: size,"},
		},
		// The executions that race a write with the truncate show the lowered size at three other sites.
		Workload: "second/racing.star", Expected: FilesystemFinding, RequiredOrdering: needsNoLoss,
		Ordering: needsNoLoss + "|durability write/setxattr fsync", ExtraFindingCount: 3,
	},
	{
		Name: "intents-resolved-on-one-server", Description: "recovery drops the intents of metadata1 without finishing their moves",
		Edits:    newEdit("stripefs/recovery.go", "resolveIntent", `text != ""`, `text != "" && server == 0`),
		Workload: "second/archive.star", Expected: FilesystemFinding, Ordering: "atomicity rename/setxattr rename/unlink",
	},
	{
		Name: "recovery-removes-temporary-files", Description: "recovery takes the users' files named *.tmp for its own",
		Edits:    newEdit("stripefs/recovery.go", "walkEntry", "case entry.Kind == disk.Absent:", `case entry.Kind == disk.Absent || strings.HasSuffix(name, ".tmp"):`),
		Workload: "second/archive.star", Expected: FilesystemFinding, Ordering: needsNoLoss,
	},
	{
		Name: "recovery-trims-to-pages", Description: "recovery keeps the bytes from the size to the end of its page",
		Edits:    newEdit("stripefs/recovery.go", "repairChunk", "getChunkOffset(stripe, size)", "getChunkOffset(stripe, (size+4095)&^4095)"),
		Workload: "second/layouts.star", Expected: FilesystemFinding, Ordering: "atomicity truncate/setxattr truncate/truncate",
	},
	{
		Name: "recovery-goroutine-trims-by-default-layout", Description: "recovery trims in a goroutine, and by the default stripe size",
		Edits: newEdit("stripefs/recovery.go", "repairChunk", "return context.GetDisk(server).Trim(getChunkPath(id), layout.getChunkOffset(stripe, size))", `
			layout.StripeSize = min(layout.StripeSize, GetDefaultLayout().StripeSize)
			result := make(chan error)
			go func() { result <- context.GetDisk(server).Trim(getChunkPath(id), layout.getChunkOffset(stripe, size)) }()
			return <-result`),
		Workload: "second/layouts.star", Expected: FilesystemFinding, Ordering: needsNoLoss,
	},
	{
		Name: "recovery-reads-chunks-for-zeros", Description: "recovery reads each chunk whole, and takes its first page of zeros for the start of a lost write",
		Edits: newEdit("stripefs/recovery.go", "repairChunk", "stripe := id.getServerStripe(server)", `
			content := make([]byte, 1<<18)
			length, _ := context.GetDisk(server).ReadAt(getChunkPath(id), content, 0)
			for offset := 0; offset+4096 <= length; offset += 4096 {
				if strings.Trim(string(content[offset:offset+4096]), "\x00") == "" {
					_ = context.GetDisk(server).Trim(getChunkPath(id), int64(offset))
					break
				}
			}
			stripe := id.getServerStripe(server)`),
		// It also cuts the data of a write whose zeros a racing truncate would explain.
		Workload: "second/racing.star", Expected: FilesystemFinding, ExtraFindingCount: 1,
		Ordering: needsNoLoss + "|durability write/write fsync", RequiredOrdering: needsNoLoss,
	},
	{
		Name: "manifest-overwritten-in-one-page", Description: "the manifest is padded to a page and overwritten in place, which needs 4,096-byte sectors",
		Edits: []overlay.Edit{
			{File: "checkpoint/save.go", Function: "commitStep", Old: "temporaryPath := path.Join(directory, temporaryManifestName)", New: `
				if len(s.committedSteps) > 0 {
					if err := s.writeManifest(path.Join(directory, manifestName), steps); err != nil {
						return err
					}
					return pruneSteps(s.session, directory, steps)
				}
				temporaryPath := path.Join(directory, temporaryManifestName)`},
			{File: "checkpoint/save.go", Function: "writeManifest", Old: "file, err := s.session.Create(manifestPath, stripefs.GetDefaultLayout())", New: `
				content = fmt.Appendf(content, "%*s", 4096-len(content), "")
				var file *stripefs.File
				if len(s.committedSteps) > 0 {
					file, err = s.session.Open(manifestPath)
				} else {
					file, err = s.session.Create(manifestPath, stripefs.GetDefaultLayout())
				}`},
		},
		Flags: []string{"--sector-size", "512"}, Workload: "second/restarts.star", Expected: CheckpointFinding, Ordering: "atomicity write/write write/write", CrashedServer: "storage5",
	},
	{
		Name: "restore-compares-steps-as-text", Description: "restore takes step 9 for newer than step 10",
		Edits: newEdit("checkpoint/restore.go", "FindLatest", "return &steps[len(steps)-1], nil", `
			latest := &steps[0]
			for index := range steps {
				if fmt.Sprint(steps[index].Number) > fmt.Sprint(latest.Number) {
					latest = &steps[index]
				}
			}
			return latest, nil`),
		Workload: "second/restarts.star", Expected: CheckpointFinding, Ordering: needsNoLoss,
	},
	{
		Name: "restore-ignores-extent-offset", Description: "every rank of a shared file restores the bytes of rank 0",
		Edits:    newEdit("checkpoint/restore.go", "ReadExtent", "opened.Entry, extent.Offset,", "opened.Entry, 0,"),
		Workload: "second/restarts.star", Expected: CheckpointFinding, Ordering: needsNoLoss,
	},
	{
		Name: "restore-rejects-empty-rank", Description: "restore takes a rank without data for a missing checkpoint",
		Edits:    newEdit("checkpoint/restore.go", "Restore", "if err != nil {", "if err != nil || len(data) == 0 {"),
		Workload: "second/restarts.star", Expected: CheckpointFinding, Ordering: needsNoLoss,
	},
	{
		Name: "restore-limits-rank-to-five-bits", Description: "ranks from 32 on restore another rank's extent",
		Edits:    newEdit("checkpoint/restore.go", "Restore", "step.GetExtent(directory, rank)", "step.GetExtent(directory, rank&31)"),
		Workload: "second/restarts.star", Expected: CheckpointFinding, Ordering: needsNoLoss,
	},
	{
		Name: "shared-file-synced-by-rank-0", Description: "only rank 0 syncs a shared file, without waiting for the writes of the others",
		Edits:    newEdit("checkpoint/save.go", "writeData", "return file.Sync()", "if s.step.Layout == SharedFile && s.session.GetRank() != 0 {\nreturn nil\n}\nreturn file.Sync()"),
		Workload: "second/restarts.star", Expected: CheckpointFinding, Ordering: "order write/(setxattr|write) rename/rename",
	},
}
