# Read probes stopped at fixed sizes (also K11)

Found by the independent test of the cluster at 0f8e7ff. A wrong read across a stripe boundary passed after 16 writes, and one beyond 704 KiB always.

- Cause: limits of 256 pairs of contents, 16 and 4 files, and 704 KiB.
- Fix: one durable file of each size is read whole, and each kind of file gets boundary reads. Above 256 pairs, those run where the
  range has one write's data, or zeros on either side. Only deleting that limit would be quadratic: 200 unsynced rewrites have 40,000
  pairs, more than the run budget.
- Cost: about 10% on the night's largest job without a restart, and two copies of the largest file in memory.
- Test: `TestOracleCoversAllRanksOptionsAndSizes`.
