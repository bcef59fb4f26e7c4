# A race between a cleanup and a commit passes

Found by the independent test of the executions at 0f8e7ff.

- **Showed:** a rank deleted a snapshot that another was committing, unless unrelated writes were removed.
- **Cause:** as in executions-11-conflicts.md.
- **Fix:** a read also runs directly after each change that it conflicts with, and its rank continues until it waits.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/cleanup_race` in `cmd/crashcut`.
