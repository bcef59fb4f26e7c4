# An unsynced rename across directories passes

Found by the independent test of the executions at 0f8e7ff.

- **Showed:** one rank renamed a file between two servers, which is durable, and passed.
- **Cause:** the relaxed graph was built only if some other execution was planned.
- **Fix:** it is always built for a script, also with `--executions 1`, which can therefore give more than one execution.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/single_rank_rename` in `cmd/crashcut`.
