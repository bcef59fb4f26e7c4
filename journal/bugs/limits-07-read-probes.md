# Read probes stopped at fixed sizes (also K11)

Found by the independent test of the cluster at 0f8e7ff. A wrong read across a stripe boundary passed after 16 writes, and one beyond 704 KiB always.

- Cause: limits of 256 pairs of contents, 16 and 4 files, and 704 KiB.
- Fix: one durable file of each size is read whole, and each kind of file gets boundary reads. They run in windows of 16 updates.
  Only deleting the limit would be quadratic: 200 unsynced rewrites have more pairs than the run budget. Selecting the states with one
  write's data, or zeros on either side, failed too: after 500 truncates zeros have many causes, and 5 s became over 80 s.
- Cost: about 10% on the night's largest job without a restart, and two copies of the largest file in memory.
- Test: `TestOracleCoversAllRanksOptionsAndSizes`.
