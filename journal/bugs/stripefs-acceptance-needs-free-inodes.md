# `recover --accept-earlier-copy` failed if metadata0 had no free inode

- **Found by:** the independent test of stripefs at 888527fd.
- **Symptom:** each run failed with `ENOSPC`, and jobs were refused because of the copy, so none could free space.
- **Cause:** `linkLostObject` needed two inodes on metadata0 for `/lost+found` and one for each object, before `Recover` frees any. The reserve has one.
- **Fix:** if the server of that directory is full, the directory is copied to the other one and synced, and the root's entry is then set to the copy. So metadata0 needs only
  the inode of that entry, which the reserve provides.
- **What remains:** if both servers are full, the command fails and loses nothing. The earlier copy then has to be put on a larger disk.
- **Cost:** none unless a disk is full.
- **Test:** `TestAcceptanceNeedsNoFreeInode`.
