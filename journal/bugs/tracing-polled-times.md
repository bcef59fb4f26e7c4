# Polling of times or /proc, and IN_CLOSE_WRITE, ordered nothing

- **Found by:** the independent tests of the fixes to tracing.
- **Symptom:** correct programs got findings.
- **Cause:** none of the three was modelled.
- **Fix:** an exit releases the name
  `/proc/PID`, and a watched close notifies.
- **Rejected:** every repeated `stat`. A test for a stale flag would then count as a wait.
- **Undone:** a `stat` that repeats one with no event between them counted as a poll. The independent test at 2ac666b showed that
  `Path.resolve().exists()` then hid a missing wait, and that polls which print still got findings (`TestRepeatedStatOrdersNothing`).
- **Still open:** polling of times (`TestPolledFileOrdersProcesses`), and edge-triggered events without a read, which Go's runtime receives without waiting (`TestEdgeTriggeredEpollOrdersProcesses`).
- **Test:** `TestWatchedCloseOrdersProcesses`, `TestSynchronizationOrdersProcesses/process-directory`.
