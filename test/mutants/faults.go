package mutants

import "lakemoor.example/crashcut/test/mutants/overlay"

// FaultMutants are bugs on error paths. Workload names one of suite.GetFaultSuite, and Title must match one of its findings.
var FaultMutants = []Mutant{
	{
		Name: "fdatasync-error-ignored", Description: "a storage server ignores the error of a chunk's sync",
		Edits: []overlay.Edit{{
			File: "stripefs/storage.go", Function: "syncChunk",
			Old: "if err := s.disk.Fdatasync(getChunkPath(id)); err != nil { return err }",
			New: "_ = s.disk.Fdatasync(getChunkPath(id))",
		}},
		Workload: "faults-append-and-sync", Title: "durable data lost if a disk fdatasync fails in .*syncChunk",
	},
	{
		Name: "failed-sync-verified-by-reading", Description: "a storage server repeats a failed sync if the chunk still reads the same",
		Edits: []overlay.Edit{{
			File: "stripefs/storage.go", Function: "syncChunk",
			Old: "if err := s.disk.Fdatasync(getChunkPath(id)); err != nil { return err }",
			New: `var before, after [16384]byte
				if _, err := s.disk.ReadAt(getChunkPath(id), before[:], 0); err != nil { return err }
				if err := s.disk.Fdatasync(getChunkPath(id)); err != nil {
					if _, _ = s.disk.ReadAt(getChunkPath(id), after[:], 0); before != after || s.disk.Fdatasync(getChunkPath(id)) != nil { return err }
				}`,
		}},
		Workload: "faults-append-and-sync", Title: "durable data lost if a disk fdatasync fails in .*syncChunk",
	},
	{
		Name: "parent-sync-error-ignored", Description: "a storage server ignores the error of the sync of a new chunk's name",
		Edits: []overlay.Edit{{
			File: "stripefs/storage.go", Function: "syncChunk",
			Old: "if err := s.disk.Fsync(chunksPath); err != nil { return err }",
			New: "_ = s.disk.Fsync(chunksPath)",
		}},
		Workload: "faults-append-and-sync", Title: "durable data lost if a disk fsync fails in .*syncChunk",
	},
	{
		Name: "short-write-accepted", Description: "a write that ends with ENOSPC counts as complete",
		Edits: []overlay.Edit{{
			File: "stripefs/storage.go", Function: "writeChunk",
			Old: "unit, offset); err != nil {",
			New: "unit, offset); err != nil && getErrno(err) != syscall.ENOSPC {",
		}},
		Workload: "faults-append-and-sync", Title: "durable data lost if a disk write fails in .*writeChunk",
	},
	{
		Name: "read-error-is-hole", Description: "a chunk that cannot be read is a hole",
		Edits: []overlay.Edit{{
			File: "stripefs/storage.go", Function: "readChunk",
			Old: "return ignoreNotFound(err)",
			New: "_ = err; return nil",
		}},
		Workload: "faults-copy-what-was-read", Title: "check failed if a disk read fails in .*readChunk",
	},
	{
		Name: "trim-error-ignored", Description: "a failed trim counts as that of a missing chunk",
		Edits: []overlay.Edit{{
			File: "stripefs/storage.go", Function: "trimChunk",
			Old: "s.disk.Trim(getChunkPath(in.ID), in.Offset); err != nil { return ignoreNotFound(err)",
			New: "s.disk.Trim(getChunkPath(in.ID), in.Offset); err != nil { return nil",
		}},
		Workload: "faults-partial-rewrite", Title: "durable data lost if a disk truncate fails in .*trimChunk",
	},
	{
		Name: "inode-clean-before-sync", Description: "an inode is clean after a failed sync",
		Edits: []overlay.Edit{{
			File: "stripefs/metadata_inode.go", Function: "syncInode",
			Old: "if err := s.disk.Fsync(getInodePath(id))",
			New: "state.isDirty = false; if err := s.disk.Fsync(getInodePath(id))",
		}},
		Workload: "faults-append-and-sync", Title: "durable data lost if a disk fsync fails in .*syncInode",
	},
	{
		Name: "directory-clean-after-error", Description: "a directory is clean after a failed sync",
		Edits: []overlay.Edit{{
			File: "stripefs/metadata_directory.go", Function: "syncDirectory",
			Old: "return err",
			New: "state.unsyncedChanges = unsyncedChanges{}; return err",
		}},
		Workload: "faults-append-and-sync", Title: "durable name lost if a disk fsync fails in .*syncDirectory",
	},
	{
		Name: "only-first-stripe-error", Description: "a client returns only the error of the first stripe",
		Edits: []overlay.Edit{{
			File: "stripefs/client.go", Function: "callAll",
			Old: "getError(); err != nil {",
			New: "getError(); err != nil && index == 0 {",
		}},
		Workload: "faults-append-and-sync", Title: "durable data lost if a disk write fails in .*writeChunk",
	},
	{
		Name: "repeated-boot-verifier", Description: "a storage server has the same boot verifier after each start",
		Edits: []overlay.Edit{{
			File: "stripefs/boot.go", Function: "reserveBoot",
			Old: "err = s.storeRecord(",
			New: "if !s.isMetadataServer() { s.record.Boot = 0 }; err = s.storeRecord(",
		}},
		Workload: "faults-append-and-sync", Title: "durable data lost if a storage server restarts",
	},
	{
		Name: "loss-reported-once", Description: "only the first sync after a restart reports the lost writes",
		Edits: []overlay.Edit{{
			File: "stripefs/lost_writes.go", Function: "confirmSync",
			Old: "err = newLostWriteError(access.Server)",
			New: "err = newLostWriteError(access.Server); s.lostWrites.deleteGroup(file)",
		}},
		Workload: "faults-append-and-sync", Title: "durable data lost if a storage server restarts",
	},
	{
		Name: "partial-rewrite-clears-loss", Description: "overwriting a part of a lost write restores all of it",
		Edits: []overlay.Edit{{
			File: "stripefs/lost_writes.go", Function: "applyAccesses",
			Old: "addRemainders(&s.lostWrites, in.ID, replaced, access)",
			New: "",
		}},
		Workload: "faults-partial-rewrite", Title: "durable data lost if a storage server restarts",
	},
	{
		Name: "trims-not-repeated", Description: "a restarted storage server does not repeat its unsynced trims",
		Edits: []overlay.Edit{{
			File: "stripefs/activation.go", Function: "activateServer",
			Old: "trim.Server == s.index &&",
			New: "trim.Server < 0 &&",
		}},
		Workload: "faults-partial-rewrite", Title: "durable data lost if a storage server restarts",
	},
	{
		Name: "rename-not-cached", Description: "a resent rename is executed again",
		Edits: []overlay.Edit{{
			File: "stripefs/reply_cache.go", Function: "executeOnce",
			Old: "&& isCached:",
			New: "&& isCached && in.Operation != opRename:",
		}},
		Workload: "faults-name-reused-by-another-rank", Title: "durable name lost if a metadata server restarts",
	},
	{
		Name: "images-not-restored", Description: "a restarted metadata server keeps its crash image",
		Edits: []overlay.Edit{{
			File: "stripefs/activation.go", Function: "restoreBackup",
			Old: "s.restoreImages,",
			New: "",
		}},
		Workload: "faults-append-and-sync", Title: "durable name lost if a metadata server restarts",
	},
	{
		Name: "no-sync-after-kill", Description: "a server does not sync what its killed predecessor has changed",
		Edits: []overlay.Edit{{
			File: "stripefs/restart.go", Function: "syncUnlessRecovered",
			Old: "return local.Syncfs()",
			New: "return nil",
		}},
		Workload: "faults-append-and-sync", Title: "durable data lost if a storage server restarts",
	},
	{
		Name: "stale-chunks-kept", Description: "a restarted storage server serves the stale data beyond a chunk's synced length",
		Edits: []overlay.Edit{{
			File: "stripefs/boot.go", Function: "prepareDisk",
			Old: "return recoverLocally(s.index, s.disk)",
			New: "return nil",
		}},
		Workload: "faults-data1-4", Title: "foreign data if a storage server restarts",
	},
	{
		Name: "lock-never-helped", Description: "no client completes the call of a killed one",
		Edits: []overlay.Edit{{
			File: "stripefs/locking_call.go", Function: "Sleep",
			Old: "n.helpError = n.completeAttempt(holder)",
			New: "",
		}},
		Workload: "faults-move-and-return", Title: "next job fails if a rank is killed in rename",
	},
	{
		Name: "close-overwrites-sync-error", Description: "Save returns the result of close instead of that of fsync",
		Edits: []overlay.Edit{{
			File: "checkpoint/save.go", Function: "writeData",
			Old: "errors.Join(err, file.Close())",
			New: "file.Close()",
		}},
		Workload: "faults-checkpoint-file-per-rank", Title: "checkpoint corrupt if fsync fails in .*writeData",
	},
	{
		Name: "manifest-sync-error-ignored", Description: "Save ignores the error of the manifest's fsync",
		Edits: []overlay.Edit{{
			File: "checkpoint/save.go", Function: "writeManifest",
			Old: "return file.Sync()",
			New: "_ = file.Sync(); return nil",
		}},
		Workload: "faults-checkpoint-file-per-rank", Title: "restore failed if fsync fails in .*writeManifest",
	},
	{
		Name: "commit-sync-error-ignored", Description: "Save reports a step whose last fsync_dir has failed",
		Edits: []overlay.Edit{{
			File: "checkpoint/save.go", Function: "commitStep",
			Old: "if err := s.session.SyncDirectory(directory); err != nil { return err }",
			New: "if err := s.session.SyncDirectory(directory); err != nil { return nil }",
		}},
		Workload: "faults-checkpoint-file-per-rank", Title: "checkpoint lost if fsync_dir fails in .*commitStep",
	},
	{
		Name: "error-of-rank-zero-ignored", Description: "a Save that fails on rank 0 succeeds on the others",
		Edits: []overlay.Edit{{
			File: "checkpoint/save.go", Function: "finishStage",
			Old: `status.Error != ""`,
			New: `status.Error != "" && rank > 0`,
		}},
		Workload: "faults-checkpoint-file-per-rank", Title: "checkpoint lost if rename fails in .*commitStep",
	},
	{
		Name: "error-of-other-ranks-ignored", Description: "rank 0 commits a step that another rank could not write",
		Edits: []overlay.Edit{{
			File: "checkpoint/save.go", Function: "finishStage",
			Old: `status.Error != ""`,
			New: `status.Error != "" && rank == 0`,
		}},
		Workload: "faults-checkpoint-file-per-rank", Title: "checkpoint corrupt if write fails in .*writeData",
	},
	{
		Name: "ended-rank-ignored", Description: "Save continues without a rank that has ended",
		Edits: []overlay.Edit{{
			File: "checkpoint/save.go", Function: "finishStage",
			Old: "return cmp.Or(stageErr, err)",
			New: "return cmp.Or(stageErr)",
		}},
		Workload: "faults-checkpoint-file-per-rank", Title: "checkpoint lost if a rank is killed",
	},
	{
		Name: "prune-after-failed-commit", Description: "Save prunes the previous step although its commit has failed",
		Edits: []overlay.Edit{{
			File: "checkpoint/save.go", Function: "commitStep",
			Old: "temporaryPath := ",
			New: "defer pruneSteps(s.session, directory, steps); temporaryPath := ",
		}},
		Workload: "faults-checkpoint-file-per-rank", Title: "checkpoint corrupt if rename fails in .*commitStep",
	},
}
