# A sync after a failed create loses a later durable name

Found by the first sampled faults of generated sequences, in 5 of the first 400 name workloads. 71c2008 has the bug.

- **Showed:** `durable name lost if a disk create fails`, on metadata disks that order no names.
- **Cause:** a metadata server makes the local directory for the first entry. If that entry then failed, the next `fsync_dir` had no changed name,
  synced nothing, and dropped the directory's state with the mark that it was new. No later sync covered its local name.
- **Fix:** the state stays until the directory has been synced.
- **Test:** `TestDirectoryWhoseFirstEntryHasFailedIsSyncedLater`.
