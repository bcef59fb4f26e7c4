# One unsynced write of `restart` had two findings

- **Found by:** the fix of `reports-files-omits-ranks-of-a-restart`.
- **Symptom:** two findings with one title and one fix, if the `create` before the write truncates a file after some first crashes only.
- **Cause:** the ID names the first unsynced change of the file. That was the `create` in one trace of the restart, and the write in the other.
- **Fix:** the ID of a restart's finding names the write after a truncating `create`.
- **Rejected:** naming the `create` in both cases. That changes the ID of the common case, and merges it with a missing `fsync_dir`.
- **Cost:** such a finding has a new ID if its `create` always truncates.
- **Test:** `TestUnsyncedWriteOfARestartIsOneFinding`.
