package designs

import (
	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
)

// faultBugs edit stripefs itself.
var faultBugs = []mutants.Mutant{
	{
		Name: "chunk-clean-after-failed-sync", Description: "a failed sync is reported once, and the next one succeeds without a disk call",
		Edits: []overlay.Edit{
			{File: storageFile, Function: "syncChunk", Old: "if err := s.disk.Fdatasync(", New: "state.isDirty = false; if err := s.disk.Fdatasync("},
			{File: restartableFile, Function: "executeOnStorage", Old: "s.discardBoot()", New: ""},
		},
		Expected: mutants.FilesystemFinding, Title: "durable data lost if a disk .* fails in .*(syncChunk|Length|Lengths)",
	},
	{
		Name: "boot-record-unsynced", Description: "the boot verifier is not synced, so it repeats after a power loss",
		Edits: []overlay.Edit{{ // The servers of StartProcess keep their sync, or the scenario "processes" would fail before any fault.
			File: "stripefs/boot.go", Function: "storeRecord", Old: "if err := s.disk.Fsync(formatPath);",
			New: "if !s.countsSyncs { } else if err := s.disk.Fsync(formatPath);",
		}},
		Workload: "faults-append-and-sync",
		Expected: mutants.FilesystemFinding, Title: ".* if a (storage|metadata) server restarts",
	},
	{
		Name: "reply-cache-not-backed-up", Description: "a restart keeps the effect of a request and loses its response, so it runs twice",
		Edits: []overlay.Edit{{
			File: "stripefs/backup.go", Function: "createTables",
			Old: "s.log.tables[index].setLog(&s.log, byte(index))", New: "s.log.tables[index].setLog(&s.log, byte(index)); s.responses.log = nil",
		}},
		Expected: mutants.FilesystemFinding, Title: ".* if a metadata server restarts",
	},
	{
		Name: "client-id-repeats", Description: "a client that connects after a restart gets the ID and the cached responses of an earlier one",
		Edits: []overlay.Edit{{ // The servers of StartProcess keep their IDs, or the scenario "processes" would fail before any fault.
			File: restartableFile, Old: `s.record.Boot, ".", s.clientCount)`,
			New: `s.record.Boot, ".", s.clientCount); if !s.countsSyncs { reply.ClientID = fmt.Sprint(s.index, ".", s.clientCount) }`,
		}},
		Expected: mutants.FilesystemFinding, Title: ".* if a metadata server restarts",
	},
	{
		Name: "disk-error-cached", Description: "the reply cache keeps a disk error, so no client can finish the call that it has interrupted",
		Edits: []overlay.Edit{{
			File: "stripefs/reply_cache.go", Function: "executeStep", Old: "if envelope.MustComplete &&", New: "if false &&",
		}},
		Expected: mutants.FilesystemFinding, Title: ".* if a disk .* fails in .*",
	},
	{
		Name: "commit-retry-skips-sync", Description: "the retry of a move finds the new name set, and omits the sync that has failed",
		Edits: []overlay.Edit{{
			File: "stripefs/metadata_rename.go", Function: "commitMove",
			Old: "an earlier try. return s.syncDirectory(in.ID)", New: "an earlier try.\nreturn nil",
		}},
		Expected: mutants.FilesystemFinding, Title: ".* if a disk fsync fails in .*syncDirectory",
	},
	{
		Name: "write-verifier-unchecked", Description: "a write is not resent if another client has met the restart between its data and its size",
		Edits:    []overlay.Edit{{File: restartableFile, Old: "&& s.hasRestartedSince(envelope.Accesses)", New: "&& false"}},
		Workload: "faults-racing-writes",
		Expected: mutants.FilesystemFinding, Title: ".* if a (storage server restarts|disk f(data)?sync fails in .*storageServer.*)",
	},
	{
		Name: "resend-only-last-write", Description: "after a lost write, fsync resends the client's last write and accepts the new verifier",
		Edits: []overlay.Edit{
			{File: clientFile, Old: "single [1]exchange", New: "single [1]exchange\nresends map[ID]func(*Client) error"},
			{File: "stripefs/client_network.go", Old: "isPeer bool", New: "isPeer, hasResent bool"},
			{File: "stripefs/client_network.go", Function: "confirmSyncs", Old: "return err", New: "if n.hasResent { return nil }; return err"},
			{
				File: "stripefs/client_data.go", Function: "Write", Old: "defer c.beginWrite(",
				New: `if c.resends == nil { c.resends = map[ID]func(*Client) error{} }
				retained := slices.Clone(data)
				c.resends[file.ID] = func(c *Client) error { return c.Write(file, retained, offset) }
				defer c.beginWrite(`,
			},
			{File: "stripefs/client_data.go", Function: "Truncate", Old: "defer c.begin", New: "delete(c.resends, file.ID); defer c.begin"},
			{
				File: "stripefs/client_data.go", Function: "Sync", Old: "return c.callStripes(file, out.Size, opSyncChunk)",
				New: `size := out.Size
				defer delete(c.resends, file.ID)
				err = c.callStripes(file, size, opSyncChunk)
				network, isRemote := c.network.(*clientNetwork)
				if !isRemote || !errors.Is(err, syscall.EIO) || c.resends[file.ID] == nil { return err }
				if err := c.resends[file.ID](c); err != nil { return err }
				network.hasResent = true
				defer func() { network.hasResent = false }()
				return c.callStripes(file, size, opSyncChunk)`,
			},
		},
		Expected: mutants.FilesystemFinding, Title: "durable data lost if a storage server restarts",
	},
	{
		Name: "late-activation-trims", Description: "the second of two clients that repair a server repeats the trims after it has served writes",
		Edits:    []overlay.Edit{{File: "stripefs/activation.go", Old: "if s.isActive || s.isActivating {", New: "if s.isActivating {"}},
		Workload: "faults-racing-writes-after-truncate",
		Expected: mutants.FilesystemFinding, Title: ".* if a (storage server restarts|disk f(data)?sync fails in .*storageServer.*)",
	},
	{
		Name: "redo-log-committed-early", Description: "a restarted metadata server commits its redo log before the content is durable",
		Edits: []overlay.Edit{{
			File: "stripefs/backup_images.go", Function: "restoreImages", Old: "func() error { return s.disk.Syncfs() },",
		}},
		Expected: mutants.FilesystemFinding, Title: "task returned an error if a metadata server restarts",
	},
	{
		Name: "size-acknowledged-before-backup", Description: "a write returns before the backup has its size, which a restart then undoes",
		Edits: []overlay.Edit{{
			File: "stripefs/connection.go", Function: "settleReply", Old: "isBackedUp, err :=",
			New: `if envelope.Write != nil && envelope.Attempt != nil && reply.Status == executedStatus { reply.Unacknowledged = nil }
			isBackedUp, err :=`,
		}},
		Expected: mutants.FilesystemFinding, Title: ".* if a metadata server restarts",
	},
	{
		Name: "old-attribute-accepted", Description: "a failed setxattr counts as done if the attribute has any value",
		Edits:    []overlay.Edit{{File: "stripefs/atomic_disk.go", Old: "stored == value", New: `stored != ""`}},
		Expected: mutants.FilesystemFinding, Title: ".* if a disk .* fails in .*(SetAttribute|writeSize|writeEntry)",
	},
	{
		Name: "lookup-error-is-no-manifest", Description: "a failed lookup of the manifest means no steps, so Save prunes those that it must keep",
		Edits: []overlay.Edit{{
			File: "checkpoint/manifest.go", Function: "ListSteps",
			Old: "entry.Kind == disk.Absent { return nil, err", New: "entry.Kind == disk.Absent { return nil, nil",
		}},
		Expected: mutants.CheckpointFinding, Title: ".* if .* fails in .*",
	},
	{
		Name: "rename-retry-unlinks-manifest", Description: "after a failed rename, Save removes the old manifest and renames again",
		Edits: []overlay.Edit{{
			File: saveFile, Function: "commitStep", Old: "path.Join(directory, manifestName)); err != nil { return err",
			New: `path.Join(directory, manifestName)); err != nil {
			_ = s.session.Unlink(path.Join(directory, manifestName))
			if err := s.session.Rename(temporaryPath, path.Join(directory, manifestName)); err != nil { return err }`,
		}},
		Expected: mutants.CheckpointFinding, Title: "checkpoint lost if rename fails in .*commitStep",
	},
	{
		Name: "cleanup-after-commit-point", Description: "Save removes its step after a failed fsync_dir, although the manifest already lists it",
		Edits: []overlay.Edit{{
			File: saveFile, Function: "commitStep", Old: "s.session.SyncDirectory(directory); err != nil { return err",
			New: "s.session.SyncDirectory(directory); err != nil { return errors.Join(err, removeStep(s.session, s.step.getDirectory(directory)))",
		}},
		Expected: mutants.CheckpointFinding, Title: "(checkpoint corrupt|restore failed) if fsync_dir fails in .*commitStep",
	},
}

// laterFaultBugs were written with knowledge of the fault search, to test whether its extensions find more than faultBugs.
var laterFaultBugs = []mutants.Mutant{
	{
		Name: "sync-retried-after-error", Description: "a second sync succeeds, although the first one has failed and dropped the dirty pages",
		Edits:    []overlay.Edit{{File: restartableFile, Function: "executeOnStorage", Old: "s.discardBoot()"}},
		Workload: "faults-append-and-sync",
		Expected: mutants.FilesystemFinding, Title: "durable data lost if a disk .* fails in .*syncChunk",
	},
	{
		Name: "activation-never-repeated", Description: "a server whose activation has failed on its disk ignores all later ones",
		Edits: []overlay.Edit{{
			File: "stripefs/activation.go", Function: "activateServer",
			Old: "err = s.setNeedsRepair(true)", New: "if err = s.setNeedsRepair(true); err != nil { return err }",
		}},
		Workload: "faults-append-and-sync",
		Expected: mutants.FilesystemFinding, Title: "call never returns if a disk .* fails in .*storeRecord",
	},
	{
		Name: "last-retry-counts-as-success", Description: "a storage server acknowledges a write after three failed attempts",
		Edits: []overlay.Edit{{
			File: storageFile, Function: "writeChunk", Old: "if err := s.disk.WriteAt(path, unit, offset); err != nil { return err }",
			New: "for attempt := 0; attempt < 3 && s.disk.WriteAt(path, unit, offset) != nil; { attempt++ }",
		}},
		Workload: "faults-append-and-sync",
		Expected: mutants.FilesystemFinding, Title: "durable data lost if a disk write fails in .*writeChunk",
	},
	{
		Name: "unreadable-step-is-no-step", Description: "Restore reports that there is no checkpoint if it cannot read its data",
		Edits: []overlay.Edit{{
			File: "checkpoint/restore.go", Function: "Restore", Old: "pruned step. } return nil, nil, err", New: "pruned step.\n}\nreturn nil, nil, nil",
		}},
		Workload: "faults-checkpoint-restored",
		Expected: mutants.CheckpointFinding, Title: "restore failed if a disk read fails in .*",
	},
	{
		Name: "flush-error-ignored", Description: "fsync succeeds after a periodic flush has failed and dropped the dirty pages",
		Edits:    []overlay.Edit{{File: "stripefs/boot.go", Function: "flushChunks", Old: "s.discardBoot()"}},
		Workload: "faults-sync-after-flush",
		Expected: mutants.FilesystemFinding, Title: "durable data lost if a disk .* fails in .*",
	},
	{
		Name: "expired-write-not-discarded", Description: "the hole of a write shows the bytes that a killed rank has left beyond the size",
		Edits:    []overlay.Edit{{File: "stripefs/write_lease.go", Function: "checkLeases", Old: "status = leaseExpiredStatus"}},
		Workload: "faults-killed-ranks-hole-after-a-write",
		Expected: mutants.FilesystemFinding, Title: "foreign data if a rank is killed in write",
	},
	{
		Name: "move-lock-without-holder", Description: "after a rank is killed in a move of a directory, the move of any other one times out",
		Edits: []overlay.Edit{
			{File: "stripefs/reply_cache.go", Function: "updateLocks", Old: "opLockMoves,"},
			{File: "stripefs/reply_cache.go", Function: "updateLocks", Old: "opUnlockMoves,"},
		},
		Workload: "faults-move-and-return",
		Expected: mutants.FilesystemFinding, Title: "next job fails if .*",
	},
	{
		Name: "retire-not-idempotent", Description: "the retry of a move's last step fails, because the old name is already removed",
		Edits: []overlay.Edit{{
			File: "stripefs/metadata_rename.go", Function: "retireIntent", Old: "else if ignoreNotFound(err) != nil", New: "else",
		}},
		Expected: mutants.FilesystemFinding, Title: ".* if a disk .* fails in .*(retireIntent|syncDirectory)",
	},
	{
		Name: "name-locks-not-restored", Description: "a metadata server that restarts during a move lets other clients use both names",
		Edits:    []overlay.Edit{{File: objectsFile, Old: "range object.LockedNames {", New: "range object.LockedNames[:0] {"}},
		Workload: "faults-racing-moves",
		Expected: mutants.FilesystemFinding, Title: ".* if a metadata server restarts.*",
	},
	{
		Name: "size-lock-not-restored", Description: "a metadata server that restarts during a truncate accepts a write that its trim then cuts",
		Edits:    []overlay.Edit{{File: objectsFile, Old: "= object.IsTruncating, object.PeakSize", New: "= false, object.PeakSize"}},
		Workload: "faults-racing-write-and-truncate",
		Expected: mutants.FilesystemFinding, Title: ".* if a metadata server restarts.*",
	},
	{
		Name: "superseded-backup-accepted", Description: "a client uses a response whose change another client's repair has undone",
		Edits:    []overlay.Edit{{File: "stripefs/activation.go", Old: "reply.Status = supersededStatus"}},
		Expected: mutants.FilesystemFinding, Title: ".* if a metadata server restarts.*",
	},
	{
		Name: "lost-write-tail-dropped", Description: "an overwrite of the start of a lost write clears the error for its remaining bytes too",
		Edits:    []overlay.Edit{{File: "stripefs/lost_writes.go", Function: "addRemainders", Old: "addChange(changes, file, after)"}},
		Expected: mutants.FilesystemFinding, Title: "durable data lost if a (storage server restarts|disk f(data)?sync fails in .*)",
		Workload: "faults-overlapping-writes",
	},
	{
		Name: "rmdir-retry-skips-sync", Description: "the retry of an rmdir omits the failed sync of the renames out of the directory",
		Edits: []overlay.Edit{{
			File: "stripefs/metadata_directory.go", Function: "removeDirectory",
			Old: "if state.hasMoves {", New: "if state.hasMoves { state.hasMoves = false;",
		}},
		Expected: mutants.FilesystemFinding, Title: "durable name lost if a disk fsync fails in .*syncDirectory",
		Workload: "faults-move-out-and-remove",
	},
}
