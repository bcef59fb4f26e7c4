# The chunks of a failed write survive the removal of the file

- **Status:** open; no fix was attempted.
- **Found by:** the independent test of stripefs at 888527fd.
- **Symptom:** after a write returns `ENOSPC`, `unlink` and `fsync_dir` free nothing. Later writes and checkpoints fail until `recover`. Also in 76ef93c.
- **Cause:** `deleteFiles` removes only the stripes below the peak size. A failed write never sends `opExtendSize`, and `opRemoveInode` drops its lease, which has the range, unread.
- **Test:** `TestRemovalDeletesChunksOfFailedWrite` is expected to fail.
