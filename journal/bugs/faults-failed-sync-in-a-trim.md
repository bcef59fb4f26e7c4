# A failed sync inside a truncate loses an earlier write silently

Found by the first sampled faults of generated sequences, in 1 of 600 data workloads. 71c2008 has the bug.

- **Showed:** `durable data lost if a disk fsync fails in stripefs.storageServer.syncLength`, on storage disks that expose stale data.
- **Cause:** a trim syncs the chunk to lower its synced length. That sync failed and dropped an earlier write. The server took a new boot verifier
  only after the failure of a sync *request*, so the next `fsync` succeeded.
- **Fix:** a wrapper of the disk counts the failed syncs, whichever request makes them.
- **Test:** `TestFailedSyncInsideATruncateLosesNoWriteSilently`.
