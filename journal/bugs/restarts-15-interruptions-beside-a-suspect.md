# Another assertion hid a second-crash bug

Found by the independent test of the core at bccd09f, with the program of bug-restarts-11. One more correct assertion made it pass. One that fails
hid the bug too, so that accepting its finding gave status 0.

- **Cause:** the relaxed graph skipped all interruptions of `restart` if any first crash failed there, even one that no execution can have.
- **Fix:** it always runs them, and keeps the failures after first crashes that pass. An execution confirms one only after such a crash too.
- **Open:** beside another failure, one that the solver cannot decide within its budget dictates no schedule.
- **Cost:** 14 broken jobs with a `restart` of night 7301 have no unexplorable state. Three take 3 to 6 times as long to record, at most 7 core-seconds.
- **Test:** the subtests of `TestSecondCrashThatNeedsAnOverlapOfTwoRanksDictatesIt`.
