# A server on a full disk could not be repaired

- **Found by:** the independent test of stripefs at 76ef93c.
- **Symptom:** after a power loss every job failed with `create /redo: no space left on device`, also one that would free space. On a full XFS the
  server did not start.
- **Cause:** the start, the redo log and the activation need space, and only a client of an active server can free any.
- **Fix:** an active server keeps `/reserve`, an inode with allocated blocks. A start, activation, stop or `recover` that gets `ENOSPC` releases it
  and runs again. The redo log applies its removals first.
- **Cost:** 6 MiB on each metadata server and 1 MiB on each storage server.
- **Test:** cases `stripefs/full-metadata-disk-blocks-repair` and `stripefs/full-xfs-blocks-restart`.
