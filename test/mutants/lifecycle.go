package mutants

import (
	"slices"

	"lakemoor.example/crashcut/test/mutants/overlay"
)

const (
	lifecycleFiles, lifecycleSteps = "lifecycle/files.star", "lifecycle/steps.star"
	// afterRestart and duringRecovery start the titles of second crashes.
	afterRestart, duringRecovery = "second crash after a restart: ", "second crash during recovery or start-up: "
	// afterIdleStop starts the title of one crash of restarted servers.
	afterIdleStop = "after a restart: "
)

// lifecycleMutants pass the first read after recovery, or are bugs in the code that runs after a crash.
var lifecycleMutants = append([]Mutant{
	{
		Name: "restart-reuses-epoch", Description: "a restarted metadata server loads its epoch instead of advancing it",
		Edits: newEdit(
			"stripefs/metadata.go",
			"startServer",
			`return s.reserveEpoch()`,
			`epoch, err := readNumber(s.disk, formatPath, epochAttribute)
			if s.epoch = uint64(epoch); err != nil || epoch != 0 { return err }; return s.reserveEpoch()`,
		),
		Workload: lifecycleFiles, Expected: FilesystemFinding, Title: `new file damaged in stripefs.StartServer`,
	},
	{
		Name: "epoch-not-synced", Description: "a restarted metadata server advances its epoch without a sync",
		Edits: newEdit("stripefs/metadata.go", "reserveEpoch", `s.disk.Fsync(formatPath)`, `error(nil)`), Model: "unordered",
		Workload: lifecycleFiles, Expected: FilesystemFinding, Title: afterIdleStop + `new file damaged if .* before setxattr in reserveEpoch`,
	},
	{
		Name: "chunk-existence-cached", Description: "a storage server knows only the chunks that it has created since it started",
		Edits: append(newEdit(storageFile, "writeChunk", `path, state :=`, `isKnown := s.chunks[in.ID] != nil; path, state :=`),
			newEdit(storageFile, "writeChunk", `kind == disk.Absent`, `(kind == disk.Absent || !isKnown)`)...),
		Workload: lifecycleFiles, Expected: FilesystemFinding, Title: `call failed after a restart in stripefs.storageServer.writeChunk`,
	},
	{
		Name: "peak-size-not-loaded", Description: "after a restart, fsync skips the chunks of a file whose size has not changed",
		Edits:    newEdit("stripefs/metadata_inode.go", "handleInodeRequest", `state.peakSize = max(state.peakSize, out.Size)`, ``),
		Workload: lifecycleFiles, Expected: FilesystemFinding,
		Title: afterIdleStop + `durable data lost if write in writeChunk is lost after fsync returned`,
	},
	{
		Name: "start-rejects-used-disk", Description: "a storage server refuses the directory that its first start has made",
		Edits: newEdit(
			storageFile,
			"startServer",
			`return s.configureLengthTracking(isNew)`,
			`if kind, _ := s.disk.GetKind(chunksPath); !isNew && kind != disk.Absent { return syscall.EEXIST }; return s.configureLengthTracking(isNew)`,
		),
		Workload: lifecycleFiles, Expected: FilesystemFinding, Title: `server start failed in stripefs.StartServer`,
	},
	{
		Name: "orphan-chunks-kept", Description: "recovery keeps the chunks of files without a name",
		Edits:    newEdit(recoveryFile, "repairChunk", `return context.GetDisk(server).Unlink(getChunkPath(id))`, `return nil`),
		Workload: lifecycleFiles, Expected: FilesystemFinding, Title: `space not reclaimed in stripefs.GetRecoveryPhases`,
	},
	{
		Name: "recovery-without-final-sync", Description: "the trims of recovery are never synced",
		Edits:    newEdit(restartFile, "finishRecovery", `syncDisks(context, key)`, `error(nil)`),
		Workload: lifecycleFiles, Expected: FilesystemFinding, Title: afterRestart + `.* in (repairChunk|zeroCutPage).*`,
	},
	{
		Name: "recovery-without-first-sync", Description: "recovery acts on operations that a killed server has not synced",
		Edits:    newEdit(restartFile, "GetRecoveryProgram", `Keys: []string{""}, Run: syncDisks`, `Run: syncDisks`),
		Workload: lifecycleFiles, Expected: FilesystemFinding, ExtraFindingCount: 1,
		Title: duringRecovery + `durable (data|name) lost if \w+ in (repairChunk|zeroCutPage|removeOldName) persists before .*`,
	},
	{
		Name: "recovery-keeps-cut-page", Description: "recovery trims a chunk without zeroing the rest of its page",
		Edits: newEdit(restartFile, "GetRecoveryProgram", `nil, true`, `nil, false`), Model: "btrfs", CrashedServer: "storage4",
		Workload: lifecycleFiles, Expected: FilesystemFinding, Title: afterRestart + `(foreign data|durable data lost) in stripefs.repairChunk`,
	},
	{
		Name: "intent-removed-first", Description: "recovery removes an intent before the old name",
		Edits: newEdit(recoveryFile, "resolveIntent", `err = removeOldName(context, id, text)`,
			`return errors.Join(local.Unlink(getIntentPath(id)), removeOldName(context, id, text))`),
		Workload: lifecycleFiles, Expected: FilesystemFinding,
		Title: duringRecovery + `duplicate name if a crash comes between unlink in resolveIntent and unlink in removeOldName`,
	},
	{
		Name: "old-name-removal-not-synced", Description: "recovery's removal of an intent can persist before that of the old name",
		Edits: newEdit(recoveryFile, "removeOldName", `source.Fsync(getDirectoryPath(move.directory))`, `nil`), Model: "unordered",
		Workload: lifecycleFiles, Expected: FilesystemFinding,
		Title: duringRecovery + `duplicate name if unlink in resolveIntent persists before unlink in removeOldName`,
	},
	{
		Name: "recovery-resets-synced-length", Description: "a second recovery trims every chunk to the length that the first has reset",
		Edits: newEdit(recoveryFile, "trimStaleData", `local.Trim(path, length)`,
			`errors.Join(local.Trim(path, length), local.SetAttribute(path, syncedLengthAttribute, "0"))`), Model: "ext4-writeback",
		Workload: lifecycleFiles, Expected: FilesystemFinding, Title: `during recovery or start-up: durable data lost after setxattr in trimStaleData.*`,
	},
	{
		Name: "recovery-fast-path", Description: "recovery skips its repairs if no intent exists",
		Edits: newEdit(restartFile, "checkDisks", `hasNewDisk :=`, `first, _ := disks[0].List(intentsPath)
			if second, _ := disks[1].List(intentsPath); len(first)+len(second) == 0 { return false, nil }; hasNewDisk :=`),
		Workload: lifecycleFiles, Expected: FilesystemFinding, ExtraFindingCount: 3,
		Title: `(space not reclaimed|unreadable name|data beyond the size) .*`,
	},
	{
		Name: "sync-all-skips-storage", Description: "SyncAll reaches only the metadata servers",
		Edits:    newEdit("stripefs/client_names.go", "SyncAll", `ServerCount`, `MetadataServerCount`),
		Workload: lifecycleFiles, Expected: FilesystemFinding,
		Title: `durable data lost if \w+ in \w+Chunk is lost after syncfs returned`,
	},
	{
		Name: "short-stripe-ends-read", Description: "a read of several stripes stops at the first short chunk",
		Edits: append(newEdit("stripefs/client_data.go", "readStripes", `clear(unit[length:])`, `if length < len(unit) { break }`),
			newEdit("stripefs/client_data.go", "readStripes", `for stripe, unit :=`, `clear(buffer); for stripe, unit :=`)...),
		Workload: lifecycleFiles, Expected: FilesystemFinding, Title: `wrong read result in stripefs.Client.Read\w+`,
	},
	{
		Name: "step-mkdir-unconditional", Description: "Save fails on the directory that an interrupted Save of the step has left",
		Edits: slices.Concat(
			newEdit(saveFile, "prepareStep", `removeInterruptedSave(s.session, directory, s.step)`, `error(nil)`),
			newEdit(saveFile, "makeDurablePath", `fs.ErrExist`, `fs.ErrClosed`),
			newEdit(saveFile, "makeDurablePath", `entry.Kind != disk.Directory`,
				`(entry.Kind != disk.Directory || directory == s.step.getDirectory(s.options.Directory))`),
		),
		Workload: lifecycleSteps, Expected: CheckpointFinding, Title: `save failed after a restart in checkpoint.saver.makeDurablePath`,
	},
	{
		Name: "oldest-step-pruned-early", Description: "the oldest of several steps is removed while the manifest lists it",
		Edits: newEdit(saveFile, "commitStep", `temporaryPath :=`,
			`if s.options.Keep > 1 { if err := pruneSteps(s.session, directory, steps); err != nil { return err } }; temporaryPath :=`),
		Workload: lifecycleSteps, Expected: CheckpointFinding, Ordering: `atomicity unlink/unlink rename/rename`,
	},
	{
		Name: "keep-is-one-less", Description: "the library retains one step too few",
		Edits:    newEdit(saveFile, "commitStep", `s.options.Keep`, `max(1, s.options.Keep-1)`),
		Workload: lifecycleSteps, Expected: CheckpointFinding, Title: `retained step lost after rename.*`,
	},
	{
		Name: "keep-is-one-more", Description: "the library retains one step too many",
		Edits:    newEdit(saveFile, "commitStep", `s.options.Keep`, `s.options.Keep-1`),
		Workload: lifecycleSteps, Expected: CheckpointFinding, Title: `step not pruned in checkpoint.Save`,
	},
	{
		Name: "interrupted-step-never-pruned", Description: "Save prunes only the steps that the previous manifest listed",
		Edits: newEdit(saveFile, "commitStep", `return pruneSteps(s.session, directory, steps)`,
			`for _, old := range s.committedSteps[:len(s.committedSteps)+1-len(steps)] {
				if err := removeStep(s.session, old.getDirectory(directory)); err != nil { return err } }; return nil`),
		Workload: lifecycleSteps, Expected: CheckpointFinding, Title: `step not pruned in checkpoint.Save`,
	},
	{
		Name: "existing-ancestors-not-synced", Description: "Save syncs only the directories that it has made itself",
		Edits: newEdit(
			saveFile,
			"makeDurablePath",
			`if err == nil &&`,
			`if entry.Kind == disk.Directory { return nil }; if err == nil &&`,
		),
		Workload: lifecycleSteps, Expected: CheckpointFinding,
		Title: `checkpoint lost if mkdir is lost after checkpoint returned \(checkpoint.saver.makeDurablePath\)`,
	},
	{
		Name: "restore-rejects-temporary", Description: "Restore takes a temporary manifest for a Save in progress",
		Edits: newEdit(
			"checkpoint/restore.go",
			"Restore",
			`if rank < 0`,
			`if _, err := client.Open(directory + "/" + temporaryManifestName); err == nil { return nil, nil, fmt.Errorf("busy") }; if rank < 0`,
		),
		Workload: lifecycleSteps, Expected: CheckpointFinding, Title: `restore failed in checkpoint.Restore`,
	},
	{
		Name: "encoded-rank-data", Description: "Save inverts each rank's bytes, and ReadExtent inverts them again",
		Edits: []overlay.Edit{
			{File: saveFile, Function: "writeData", Old: `s.data`, New: `invertBytes(s.data)`},
			{File: "checkpoint/restore.go", Function: "ReadExtent", Old: `return data, nil`, New: `return invertBytes(data), nil`},
			{File: saveFile, New: `func invertBytes(data []byte) (inverted []byte) {
				for _, value := range data { inverted = append(inverted, ^value) }; return inverted }`},
		},
		Workload: lifecycleSteps, Expected: Passed,
	},
}, append(startupMutants, sequenceMutants...)...)
