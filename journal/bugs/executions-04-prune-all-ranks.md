# Pruning was judged for rank 0 and keep=1

Found by the independent test of the cluster at 0f8e7ff. A library that left the files of other ranks, or pruned only with `keep=1`, passed.

- Cause: `save-later` looked up one file per step, and always saved with `keep=1`.
- Fix: it looks up those of all ranks, and uses the workload's `keep`, up to its number of steps.
- Cost: `keep` - 1 more saves per representative.
- Test: `TestOracleCoversAllRanksOptionsAndSizes`.
