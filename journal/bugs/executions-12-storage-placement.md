# A missing `fsync` passes if two stripes share a server

Found by the independent test of the executions at 0f8e7ff.

- **Showed:** under `ext4-journal`, one journal ordered two unsynced writes.
- **Cause:** no plan could move a file.
- **Fix:** the first schedule of an assertion that needs lost data is also tried with those files on each other storage server.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/shared_storage` in `cmd/crashcut`.
