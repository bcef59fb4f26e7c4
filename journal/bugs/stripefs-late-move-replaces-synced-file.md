# The late move of a killed job replaced a file that was synced since

- **Found by:** the independent test of stripefs at 888527fd.
- **Symptom:** the first send of `opWriteIntent` arrived after another job had extended and synced the destination through an open handle. The next reader completed the move.
  A kill after the intent had the same effect, without any delay.
- **Cause:** `isLate` checked `opWriteIntent` only against `directoryRenameKey`. Name locks do not stop writes through a handle.
- **Fix:** each step names the files whose names its attempt has locked, and the first change of the attempt is checked against their inodes. Either metadata server knows the
  changes of those, because they reach the backup before their call returns. So the first change of every call is now checked against all that its locks do not protect.
  The intent destroys nothing, so an `opCommitMove` that would replace a file is checked too, and is aborted if a helper sends it first. The attempt then removes its intent.
  The reply cache makes that answer final, so the name is set for no client of the attempt.
- **Failed attempts:** none.
- **Cost:** more round trips for a move whose source or destination another client is writing, and one more sync for an aborted one.
- **Test:** `stripefs/late_move_test.go`, `TestNoResendOfKilledClientDestroysLaterData`.
