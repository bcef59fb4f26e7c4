# A truncate that races with overlapping writes passed

Found by running the mutants with writes of 40 MB at 96954ca: `write-ignores-racing-truncate` passed. It is also the remainder of
executions-race-among-many-ranks.md.

- **Cause:** no size limit. The longer writes overlap, and the oracle skipped a write once an overlapping one had begun. It also skipped it until
  every racing truncate and longer write was durable, even those that had not begun.
- **Fix:** if the file has the size of a durable write, then that write or one that covers it followed the last truncate. So each byte of
  its range must come from some write. An update that has not begun no longer matters.
- **On the way:** the tasks for the sectors first ran only where a comparison of the whole write had failed. Each then had to solve that condition, and
  a correct workload with writes of 12 MB had no verdict after 69 core-seconds.
- **Cost:** one task per sector of a write that another one can overwrite. That workload takes 23 core-seconds against 7 (single runs, loaded machine).
- **Test:** the subtest `different data` of `TestServerRaceIsFoundAmongManyRanks`.
