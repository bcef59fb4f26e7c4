# A rename over an empty directory on a full server kept its locks

- **Status:** fixed for a source without space for the intent; open for a destination that cannot change an entry.
- **Found by:** the independent test of stripefs at 06353c12 (`directory-replacement-on-full-server-keeps-locks`).
- **Symptom:** the call returned `ENOSPC`, and so did every later call below its source, also the `unlink` that would have freed space.
- **Cause:** the replaced directory was removed first. That cannot be undone, so the move had to complete, but its intent needed an inode.
- **Fix:** a move between two parents writes its intent first, and discards it if the removal is refused. Recovery ignores an intent whose new name is not set.
- **What remains:** the change of the destination's entry follows the removal, and can return `ENOSPC`, as on a full XFS. So can the intent of a rename within one parent,
  on a model without atomic renames. A fix needs a removal that can be undone, with its state in the backup tables. It was not attempted.
- **Not a bug:** a move that `EIO` interrupts keeps its locks only until the next client needs one (`TestDiskErrorInDirectoryMoveLeavesNoLock`).
- **Cost:** a move over a directory that is not empty makes two or three syncs before it returns `ENOTEMPTY`.
- **Test:** `TestRefusedMoveOverDirectoryChangesNothing`; `TestMoveOverDirectoryOnFullDestinationKeepsNoLock` is expected to fail.
