# A copy of all running servers that overlaps a rename or a deletion is accepted

- **Status:** fixed by the rule of [stripefs-running-copies.md](../stripefs-running-copies.md). The rest describes the state before it.
- **Found by:** the independent test of stripefs at aadcd304. b8e0d463 has it too.
- **Symptom:** one `tar --xattrs` or `rsync -aX` copies all 12 directories, and `recover` accepts them.
  - A job renames a synced file while the program is inside its directory. The copy has neither name, and `recover` deletes the file.
  - A job calls `unlink` and `fsync_dir` after the program has passed the metadata servers. The file has its size, and 8 of its 10 stripes read as zeros.
- **Cause:** the revision detects a record that is later than the data. Data that is later than the record shows only in the later record of another server.
  A storage server kept the counts that it had learned in memory until its next sync, and only the other metadata server records a `rename`.
- **Fix:** a storage server stores the learned counts before it deletes a chunk. So a copy of that server that reads `/format` after the deletion makes each earlier copy of the metadata server obsolete.
- **What remains:** the program has read `/format` of each server that records the change before it, and the changed directory after it. Or the disk has no space for the count, and the deletion proceeds to free some.
- **Rejected:**
  - No rule on the copy's content is complete. The copy that lacks both names equals the directory of a server that was killed after an unsynced `unlink`. A missing chunk equals a hole.
  - For that reason, `/lost+found` for each unreachable inode would keep removed files after an ordinary `recover`.
  - Storage servers could record the count of each `rename`. It would then wait for their syncs and outages, and a program that copies them first would still miss it.
  - The inode number of `/format` tells a copy from a killed server, but also refuses each complete copy of a killed cluster.
- **Cost:** one sync of `/format` per storage server for the deletions of one `fsync_dir`, with the syncs of its revision. Recordings and formats are unchanged.
- **Test:** `TestCopyWithNameOfDeletedChunksIsRefused`. `TestCopyOfAllServersThatOverlapsRemovalIsRefused` is expected to fail.
