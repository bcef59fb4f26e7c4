# Calls that follow only one outcome of a race get no dictated placement

Found by the independent test of the engine at 298be44.

- **Showed:** an unsynced rename across directories passed if it was behind `if io.exists(...)`.
- **Cause:** only the first execution had a relaxed graph, and it lacked the branch.
- **Fix:** an execution in which a rank has a new set of call stacks is retained, and gets its own graph. Its schedules keep the race that led to it.
- **Cost:** one exploration per such set. A correct rank that copies a progress file takes 15 core-seconds instead of 5, together with the other fixes to races.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/conditional_rename` and `/conditional_shared_storage` in `cmd/crashcut`.
