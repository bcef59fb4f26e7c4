# After a failed change, `fsync_dir` succeeded and persisted nothing

- **Found by:** the independent test of stripefs at 06353c12 (`refused-move-voids-fsync-dir`).
- **Symptom:** on XFS, a power loss removed a name that was created before a move with `ENOSPC`, and synced after it.
- **Cause:** with ordered names, `fsync_dir` syncs only the file of the last change. `writeEntry` recorded its change before the disk call, so an unchanged entry was synced.
  `retireIntent` had the same order: after its failed `unlink`, the sync of the directory missed the attribute of the last created entry.
- **Fix:** both record a change only after it has succeeded. `atomicDisk` reports an error only for a change without an effect. All other state that precedes a disk call
  (`isNew`, `isDirty`, `hasMoves`, `peakSize`, `hasUnsyncedLength`) can only add a sync.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `TestDirectorySyncCoversCreateBeforeFailedChange`.
