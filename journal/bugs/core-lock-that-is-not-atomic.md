# A lock that tests and then creates passed

Found by the independent test of the core at bccd09f. Two ranks ran `while io.exists(lock): pass`, created the lock, and incremented a counter.

- **Cause:** the lost update needs two races. That of the test showed no new call or conflict, and in that of the counter the lock excluded the other rank.
- **Fix:** where a rank calls `exists` and then makes the change that it races with, all conflicts are tried again after both ranks have passed the test.
- **Failed on the way:** one more race, after which both ranks go on side by side, found the bug only if they did equal work.
- **Also failed:** racing all phases again for the test of each. The independent test of that made 40 steps of "create if missing" `UNKNOWN`.
  The tests of all phases now share their recordings (`TestRacesBehindTestsOfAllStepsShareRecordings`).
- **Open:** a test by another read, and other pairs of races (`TestBugThatNeedsTwoRacesAtOnceDoesNotPass`).
- **Cost:** one more set of races per such test of one phase.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/lock_that_is_not_atomic`.
