# A race in a later iteration passes if each has its own file

Found by the independent test of the engine at 298be44.

- **Showed:** two ranks that rewrite `/header.1` failed, and passed once the loop also had `/header.0`.
- **Cause:** a class of conflicts was raced only on its first object.
- **Fix:** each race also runs on all later objects of the same two ranks, in one execution, or in one each if it changes the calls.
- **On the way:** that alone did not find it. The control had failed by luck: the crash also needs another order of the calls that follow the race.
  So each new outcome of a race, in its calls or in the order of conflicting changes, gets a relaxed graph. Two further leads of that test needed a conflict
  that only a branch has; those are now raced too. File IDs in the hash of an outcome made every race new, and three correct polling programs `UNKNOWN`.
- **Remainder,** found by the independent test of these fixes: a branch that a rank order had led to was still not raced, because the race gave up before the
  waiting rank was started. That rank now starts first (`/race_in_late_branch`).
- **Open:** other pairs of ranks with the same code, and two races at once.
- **Cost:** a correct consumer that waits for each of 60 files takes 21 core-seconds instead of 8, and of 150 files 84 instead of 15, with all fixes to races.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/file_per_iteration` and `/race_in_branch` in `cmd/crashcut`.
