# A change never ran between two inner iterations of a reading loop

Found by the independent test of the core at bccd09f. A rank read four fields in a loop while another overwrote them. The job passed, although the
two inner fields could differ.

- **Cause:** the other rank followed each iteration only of a loop that changes.
- **Fix:** a loop that reads gets the same races, with the two sides exchanged.
- **Cost:** one recording per iteration, so the cost of such a loop is quadratic too. In the independent test of this fix, two readers of a log of 300 records
  took 273 s instead of 50. With 450 records the job had passed, and is now `UNKNOWN` (`usage/readers-of-a-log`). Omitting those races at the budget would be the same false pass.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/inner_iteration_of_reads`.
