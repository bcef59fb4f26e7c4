# A power loss soon after a restore corrupted every ledger

- **Found by:** the independent test of the cluster at d993e7a, under random faults.
- **Symptom:** the coordinators lost power 41 s after a restore with `cp -a`. Each then had an empty snapshot, so the jobs since the restore were lost.
- **Cause:** a start took the existing snapshot and blobs for durable, although they were only in the page cache.
- **Fix:** `OpenDisk` and `openStore` call `syncfs` if they find a snapshot or copies. One `fsync` per blob would grow with their number.
- **Cost:** a restart waits for all unsynced data of its file system, also that of other programs.
- **Test:** case `operations/power-loss-after-restore`.
