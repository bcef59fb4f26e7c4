# The late move of a killed job replaced a file that was synced since

- **Found by:** the independent test of stripefs at 888527fd.
- **Symptom:** the first send of `opWriteIntent` arrived after another job had extended and synced the destination through an open handle. The next reader completed the move.
- **Cause:** `isLate` checked `opWriteIntent` only against `directoryRenameKey`. Name locks do not stop writes through a handle.
- **Fix:** each step names the files whose names its attempt has locked, and the first change of the attempt is checked against their inodes. Either metadata server knows the
  changes of those, because they reach the backup before their call returns. So the first change of every call is now checked against all that its locks do not protect.
- **Failed attempts:** none.
- **Cost:** one more round trip for a move whose source or destination another client is writing.
- **Test:** `TestLateMoveKeepsFileThatWasSyncedThroughHandle`, `TestNoResendOfKilledClientDestroysLaterData`.
