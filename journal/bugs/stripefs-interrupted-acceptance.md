# After an interrupted `recover --accept-earlier-copy`, the replaced directory was accepted

- **Found by:** the independent test of stripefs at 5f93bed4.
- **Symptom:** with the server's own directory back in its place, `recover` succeeded, and a synced file read as zeros.
- **Cause:** `Recover` deleted the chunks that the copy does not know before `AcceptDisks` advanced the generations.
- **Fix:** before any other change, `PrepareAcceptance` durably makes all directories require a new generation of each server, and gives it only to the current ones.
  So the replaced directory counts as a copy before anything is deleted, and the copy until `AcceptDisks`. The current servers get theirs first, so an interruption refuses none of them.
- **Cost:** 24 syncs in an acceptance. After an early interruption the replaced directory needs `--accept-earlier-copy` too, which then loses nothing.
- **Test:** `TestInterruptedAcceptanceRefusesReplacedDiskOrLosesNothing`.
