# `recover --accept-earlier-copy` fails if metadata0 has no free inode

- **Status:** open; no fix was attempted.
- **Found by:** the independent test of stripefs at 888527fd.
- **Symptom:** each run fails with `ENOSPC`, and jobs are refused because of the copy, so none can free space.
- **Cause:** `linkLostObject` needs two inodes for `/lost+found` and one for each object, before `Recover` frees any. The reserve has one.
- **Test:** `TestAcceptanceNeedsNoFreeInode` is expected to fail.
