# The first revision took the inode of the reserve

- **Found by:** the independent test of stripefs at aadcd304. It is a regression of d41825bc.
- **Symptom:** a metadata directory of b8e0d463 without a free inode had no `/reserve` after the upgrade. After a power loss, each job failed with `create /redo: no space left on device`.
- **Cause:** the activation freed the inode of `/tables`, and created the first `/revision-N` before the reserve. On `posix`, a kill inside `advanceRevision` left two revisions, with the same effect.
- **Fix:** a server creates its first revision only while it has a reserve. An active server that could not create the reserve tries again after each request, so it gets both once two inodes are free.
  After `ENOSPC`, `advanceRevision` syncs the root and removes all revisions but the last.
- **Cost:** one failing `create` per request on a storage server without a free inode and a reserve.
- **Test:** `TestReserveGetsAnInodeBeforeTheFirstRevision`, `TestInterruptedRevisionLeavesAnInodeForTheReserve`.
