# A missing join between threads passed

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Cause:** threads, and processes that share memory, have one clock.
- **Rejected:** a clock per thread with `futex` edges. A join of an ended thread and a free mutex make no system call, so correct programs
  would lose their order, and Python's interpreter lock adds edges that are no waits.
- **Fix:** the filter of tracing-03-incidental-reaping.md also suspends each `fsync` and `fdatasync` until all tasks that share memory
  with the caller are blocked. What does not wait for the sync then overlaps it in the log, and the schedules try both orders.
- **Cost:** a sync of a Go program waits for the runtime to become idle. A task that never blocks costs 3 s once, ends these delays, and
  shows in the coverage.
- **Still open:** several suspended syncs are resumed in one order, so a wait for only one of them can still hide the others.
- **Test:** `TestSyncOfAnotherThreadPrecedesOnlyCallsThatWaitForIt`.
