# Scenarios used no file above 32 MiB

Found by the independent test of the cluster at 0f8e7ff. The mutant `peak-size-not-loaded` passed with a file of 34 MB.

- Cause: a limit on the size of the old files that a scenario selects.
- Fix: only holes count, up to 256 MiB, because the oracle reads every sector and a sparse file can have 1 TiB.
- Cost: each file scenario reads its two files whole.
- Test: `TestScenariosUseALargeFile`.
