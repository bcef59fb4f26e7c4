# Ranks that fsync 500 files and no directory are UNKNOWN

Found by the independent test of the fixes to schedules, at 1434c0d. review-unreached-suspect.md had caused it.

- **Showed:** the job took 116 core-seconds instead of 7, and exceeded the budget.
- **Cause:** stripefs on ext4 makes a creation durable with its file. The relaxed graph lacked that edge, so each file needed a schedule to refute its loss.
- **Fix:** the graph has the edge where the `fsync` makes a disk sync of its own on that server, at a line that has been the first to force such a creation.
- **Cost:** one persistence graph per relaxed graph. The job takes 7 core-seconds again.
- **Test:** `TestNameThatAnFsyncForcesNeedsNoSchedule` in `test/schedules`. `TestRelaxedGraphHasTheRecoveredStatesOfEveryExecution` checks the edge on all models.
