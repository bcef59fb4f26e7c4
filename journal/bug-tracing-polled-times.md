# Polling of times or /proc, and IN_CLOSE_WRITE, ordered nothing

- **Found by:** the independent tests of the fixes to tracing.
- **Symptom:** correct programs got findings.
- **Cause:** none of the three was modelled.
- **Fix:** a `stat` that repeats an earlier one, with no event of its process between them, follows the last change of the time. An exit releases the name
  `/proc/PID`, and a watched close notifies.
- **Rejected:** every repeated `stat`. A test for a stale flag would then count as a wait.
- **Still open:** edge-triggered events without a read, which Go's runtime receives without waiting (`TestEdgeTriggeredEpollOrdersProcesses`).
- **Test:** `TestPolledFileOrdersProcesses`, `TestWatchedCloseOrdersProcesses`, `TestSynchronizationOrdersProcesses/process-directory`.
