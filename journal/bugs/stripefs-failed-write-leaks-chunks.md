# The chunks of a failed write survived the removal of the file

- **Found by:** the independent test of stripefs at 888527fd.
- **Symptom:** after a write returned `ENOSPC`, `unlink` and `fsync_dir` freed nothing. Later writes and checkpoints failed until `recover`. Also in 76ef93c.
- **Cause:** `deleteFiles` removes only the stripes below the peak size. A failed write never sends `opExtendSize`, and `opRemoveInode` dropped its lease, which has the range, unread.
  `deleteFiles` also dropped the rest of its list at the first error.
- **Fix:** each write either raises the peak size or leaves its lease, so `opRemoveInode` returns the maximum of both. `deleteFiles` continues after an error, and the client
  repeats a failed deletion in its next `fsync_dir`.
- **Rejected:** the removal of all stripes, because that of a small file would then need all storage servers.
- **A write to a removed file** stored its chunks before `opExtendSize` returned `ESTALE`. Its announcement now returns that error, before any data is sent.
- **What remains:** a write that is announced before the removal and then returns `ESTALE`, and a failed deletion whose client ends, leave chunks until `recover`.
  That writer cannot delete them, because it does not know whether the removal is durable. `TestWriteThatOverlapsRemovalLeavesNoChunks` is expected to fail.
- **Cost:** none without a failed write.
- **Test:** `TestRemovalDeletesChunksOfFailedWrite`, `TestDeletionContinuesAfterDiskError`, `TestWriteToRemovedFileLeavesNoChunks`.
