# Untried races of commuting calls and untried placements pass

Found by the independent review of the limits at 0f8e7ff.

- **Showed:** 142 of the 300 jobs of night seed 7311 had a line in `coverage` about races that need more `--executions`, and could pass.
- **Cause:** the limit on executions also ended the list of plans.
- **Fix:** the recorder records each remaining plan, judges it, and retains it if it has a new failure or is too costly to judge there.
  A race of commuting calls is judged in the file system's layer only; the relaxed graph and the conflicts stand for the application.
  Without a selector, the default retains all plans, and an explicit limit stays strict.
- **On the way:** judging all layers searched the second crashes of `restart` for each race, and one failing job had not ended after two minutes.
  An `fsync_dir` that deletes 12 files had 25 classes of races per other call, and one job 228 plans. Two positions in a call are now one class if the
  client's call stacks and operations before and after them are equal. The plans then need no budget.
- **Cost:** recording 75 jobs of night seed 9501 takes 32 core-seconds instead of at most 18, with the same 303 executions (one run each, loaded machine).
  More traces count judged executions, so a job with another `--contract` records them again.
- **Test:** `TestUntriedRaceOfCommutingCallsDoesNotPass` in `test/schedules`. `TestCoverageNamesOmittedSchedulesAndPlacements` expected an untried placement, and now expects none.
  `TestBoundsOfTheOracle` relied on `--executions 1` to hide one bug of its target from a workload, which now has a target of its own.
  `TestProcessesRecordTheSameTraceAsOneProcess` now gives both recordings a selector.
  The mutant `racing-write-lowers-size` now has four findings instead of three. Each is synced data that reads as zeros, each witness replays,
  and the unmodified build passes the workload.
