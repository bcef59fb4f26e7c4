# `--executions N` finds less than the default

Found by the independent test of the executions at 0f8e7ff.

- **Showed:** `--executions 12` passed a workload that the default fails.
- **Cause:** the flag replaced the orders of middle ranks with random delays.
- **Fix:** the default's executions are recorded first, and a higher limit only adds to them.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/middle_rank_last` in `cmd/crashcut`.
