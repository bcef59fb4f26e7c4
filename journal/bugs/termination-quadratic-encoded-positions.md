# A `restart` that rewrote an index with several versions exceeded the run budget

- **Found by:** the coordinated night with seed 270115 (`index_rebuild`, `stale_index`, 64 ranks, 6 steps). 76ef93c had exact counts.
- **Symptom:** "at least 890" failed states, and one unexplorable: `restart has too many distinct results (run budget)` at the write of `json.encode`.
  A correct script of the same form was `UNKNOWN`.
- **Cause:** each position of an encoding stored its own list of possible values, and [was charged for it](termination-encoded-lengths.md). The six versions of the index
  give a dict of 1,344 optional entries, whose positions have up to 18,451 values. One encoding took 210 million of the 537 million units of work, so the first crashes fitted,
  but the two restarts of a pair of crashes did not.
- **Fix:** a position that takes at least 512 values and four fifths of its range gets all integers of that range, as a prefix of one shared list (`unitePositions`).
  This is sound: the list only has to contain the possible values, the bounds are the same, and each threshold still has its exact condition.
  Each value is still charged one unit, because it may get a condition.
- **Failed attempts:** none.
- **Cost:** 1 MiB for the shared list. The job takes 32 core-seconds, and took 58.
- **Test:** `TestRestartThatRewritesAnIndexWithManyVersionsStaysLazy` and `TestLongEncodingsHaveTheLengthOfTheStockInterpreter`.
