# A middle rank whose own code is a read never runs last

Found by the independent test of the executions at 0f8e7ff.

- **Showed:** an unsynced summary that only the last rank writes passed.
- **Cause:** reads by path had no source line, so they gave no rank a role.
- **Fix:** `TraceRead` gives each its path and call stack. The limit of three roles is deleted.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/role_from_reads` in `cmd/crashcut`.
