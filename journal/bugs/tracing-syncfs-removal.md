# sync ordered every later removal by another process

- **Found by:** the independent test of the clients at bccd09f.
- **Symptom:** `(write new; sync) & sleep 2; rm old` passed with `--stripefs`.
- **Cause:** `sync` and `syncfs` become an `open` and an `fsync` of each file, and a use of a file precedes its removal in every schedule.
- **Fix:** those calls have no conflicts. A schedule omits them, and their `close`, after the file's removal.
- **Test:** `TestSyncfsDoesNotPrecedeAConcurrentRemoval`.
