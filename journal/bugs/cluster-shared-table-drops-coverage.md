# Hits of the shared table dropped an explicit job's coverage

- **Found by:** the independent test of the cluster at aadcd304.
- **Symptom:** a second sampled explicit job on the same images lacked `unmarked_labels`. Against it as the baseline, a real fix was `absent` instead of `fixed`.
- **Cause:** a unit reports the coverage of the images that it has replayed, and an outcome in the table has none.
- **Fix:** a unit stores a batch of outcomes only while its judge has no coverage at all, so a hit omits nothing. That includes the local files of a checker.
  The keys have a new prefix, so no outcome that an earlier release has stored is read. The table is not stored data.
- **Cost:** one request to the target per batch. An explicit job with such coverage repeats replays, about as with `--disable-shared-table`.
- **Not examined:** whether the class engine's shared outcomes of a checker can drop `checker_files` after a retry.
- **Test:** `TestCoverageDoesNotDependOnTheSharedTable`.
