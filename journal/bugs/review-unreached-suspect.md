# A suspect whose first schedules show nothing passes

Found by the developers' own reading of 298be44.

- **Showed:** one line tested 40 files that stripefs cannot lose, and one listing that a schedule can give. It passed.
- **Cause:** a line got 3 to 12 schedules, and its remaining crashes were dropped.
- **Fix:** the count is deleted. A crash is refuted when the executions of its own schedule, in each placement, lack the failure. The search ends when the
  solver finds no other. Past about three minutes of logical work, which `--run-budget` scales, a line with crashes left makes the job `UNKNOWN`.
- **On the way:** in 89 night jobs with a bug or a deleted `fsync_dir`, 10 lines had crashes left at the old count, because a guard also says how the earlier
  steps of the check passed. Each crash is now minimized with the solver, and stands for all sectors of its calls.
- **Limit:** this is no proof. It assumes that the dictated schedule is the best one for its crash; core-14-sync-after-write.md was a counterexample.
- **Cost:** those 89 jobs keep their verdicts, and take 462 core-seconds instead of 329 (btrfs: 555 instead of 458; one run each, loaded machine).
  No job of four nights has such a line under the default model.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/late_suspect` in `cmd/crashcut`.
