# The traced examples against 0f8e7ff

Each example was traced and checked with both builds, and the trace of 0f8e7ff also with the new one.

| example | states | failed | result |
|---|---|---|---|
| sed `in-place`, `synced` | 28, 17 | 11, 0 | equal counts and IDs |
| SQLite `FULL`, `EXTRA`, `WAL` | 4,509, 4,509, 264 | 1, 0, 0 | equal |
| Git `default` with `--state-budget 120`, `fsync-all` | 10,311,840, 352 | 2,102,332, 64 | equal |
| the five HDF5, netCDF and Zarr variants of the test | | | equal |
| MPI `hdf5-synced-20000`, `posix-nobarrier-100` | differ | 0, 7 | equal verdicts and IDs |

The MPI totals include the observed schedule, so they differ between recordings of one build too. Four recordings gave 1.17e32 to 1.43e32, and
123 or 140, at 0f8e7ff. The new build gave 1.25e32 or 1.34e32, and 123 or 140.

All 14 stored traces open and give their earlier counts. Those on stripefs need `--target` with the new build, because engine 4 is refused.

Checking costs 3 to 4 times the core-seconds of 0f8e7ff for SQLite, and 5 to 10 times for Git, in single runs on a loaded machine. See
bugs/tracing-K09-file-times.md.

The comparison was repeated at 3d225eb, with the same result for all 14 variants and stored traces. The two MPI totals were 1.34e32 and 140 at 0f8e7ff, and
1.25e32 and 123 there.
