# A synced sparse file needed gigabytes

Found by the independent test of the fixes after 0f8e7ff. 13 bytes around a hole of 2 GiB took 9 GB, and got no verdict on a cluster.

- Cause: the probe for long reads stored and read the holes too.
- Fix: the read from offset 0 includes at most 16 MiB of holes beyond the number of written bytes. Each later written range gets its own read.
- Cost: the interior of a larger hole is judged by single sectors only.
- Test: test/cases `verdicts/03-sparse-file-needs-gigabytes`, `TestOracleCoversAllRanksOptionsAndSizes`.
