# Open MPI ranks with a window were refused

- **Found by:** the independent tests of the fixes to tracing.
- **Symptom:** `--stripefs` refused them for their shared memory.
- **Cause:** the components `sm` and `rdma` both share memory on one machine, even with only the TCP transport.
- **Fix:** the environment prefers the component for UCX, on loopback TCP. Tested with Open MPI 5.0.11.
- **Limit:** a build without UCX, and `MPI_Win_allocate_shared`, still share memory.
- **Test:** case `tracing/open-mpi-window`, which needs Open MPI.
