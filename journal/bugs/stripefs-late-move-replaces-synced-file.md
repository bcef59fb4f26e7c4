# The late move of a killed job replaces a file that was synced since

- **Status:** open; no fix was attempted.
- **Found by:** the independent test of stripefs at 888527fd.
- **Symptom:** the first send of `opWriteIntent` arrives after another job has extended and synced the destination through an open handle. The next reader completes the move.
  The history is linearizable, but breaks the documented rule for conflicts.
- **Cause:** `isLate` checks `opWriteIntent` only against `directoryRenameKey`. Name locks do not stop writes through a handle, and the inodes of `listAffectedPaths`
  are checked only for `opRename` and `opRemoveEntry`.
- **Test:** `TestLateMoveKeepsFileThatWasSyncedThroughHandle` is expected to fail.
