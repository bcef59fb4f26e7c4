# Polling the end of a file with O_APPEND ordered nothing

- **Found by:** the independent test of the fixes to tracing.
- **Symptom:** a parent that polls `seek(0, SEEK_END)` on an `a+` file gave a false finding.
- **Cause:** every such `lseek` was taken for the one that a library makes at the open.
- **Fix:** only the first of each open file description is ignored.
- **Open:** polling `st_mtime` (`TestPolledFileOrdersProcesses`).
  The log does not show which field of `stat` a program uses, and counting every `stat` as a wait gave false passes.
- **Test:** `TestSynchronizationOrdersProcesses/append-seek-end`.
