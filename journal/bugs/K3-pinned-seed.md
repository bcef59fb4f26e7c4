# A mutant was found only with a pinned seed

Found with the second set of mutants; see mutants-second-set.md.

- **Showed:** `shared-file-synced-by-rank-0` passed at seed 0, so its test used `--seed 2`.
- **Cause:** a job then had one schedule, in which every write reached its server before the sync.
- **Fix:** the further executions had already removed the cause. The pin is deleted, at no cost.
- **Test:** `TestMutants/shared-file-synced-by-rank-0`.
