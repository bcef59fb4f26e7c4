# A truncate that races with overlapping writes passed

Found by running the mutants with writes of 40 MB at 96954ca: `write-ignores-racing-truncate` passed. It is also the remainder of
bug-executions-race-among-many-ranks.md.

- **Cause:** no size limit. The longer writes overlap, and the oracle skipped a write once an overlapping one had begun. It also skipped it until
  every racing truncate and longer write was durable, even those that had not begun.
- **Fix:** if the file has the size of a durable write, then that write or one that covers it followed the last truncate. So each byte of
  its range must come from some write. An update that has not begun no longer matters.
- **Cost:** one task per sector of such a write if another one has changed it. With writes of 4 MB, that is a third of the workload's time. With 40 MB the mutant had no verdict after 450 core-seconds; with 400 kB and 4 MB it fails.
- **Test:** the subtest `different data` of `TestServerRaceIsFoundAmongManyRanks`.
