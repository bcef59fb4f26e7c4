# A dictated placement keeps a move that hides the failure

Found by the independent test of the executions at 0f8e7ff.

- **Showed:** an unsynced `create` before a rename passed.
- **Cause:** placements only separated directories, and a move syncs both servers.
- **Fix:** the directories that must lose changes are also tried together with those that renames connect them to.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/joined_directories` in `cmd/crashcut`.
