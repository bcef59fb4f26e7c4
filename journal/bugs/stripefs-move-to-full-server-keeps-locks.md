# A `rename` to a full metadata server kept its locks

- **Found by:** the independent test of stripefs at 888527fd.
- **Symptom:** both parents and the moved tree returned `ENOSPC`, also after a clean restart, so no job could remove the files that filled the disk. Also in 76ef93c.
- **Cause:** after `opWriteIntent` the move had to complete, but `opCommitMove` needs an inode. Each client that completed the move repeated the failing step.
- **Fix:** if `ENOSPC` or `EDQUOT` leaves the destination unchanged, the server refuses the move. The reply cache keeps that answer, so each client of the attempt removes the intent
  and releases the locks. A crash in between leaves an intent whose new name is not set, which recovery drops.
- **Rejected:** the inode of the reserve, which serves only one move, and which the server needs to stop.
- **Cost:** one sync for the refused move.
- **Test:** `TestClientFreesSpaceAfterMoveToFullServer`, `TestMoveToFullServerIsAbortedByAnyClient`.
