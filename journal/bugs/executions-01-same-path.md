# Directories created under one path are never placed apart

Found by the independent test of the executions at 0f8e7ff.

- **Showed:** a missing `fsync_dir` passed.
- **Cause:** a placement was a map from paths to servers.
- **Fix:** it names the nth object created at a path.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/same_path` in `cmd/crashcut`.
