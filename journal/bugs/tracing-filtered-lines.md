# A filter hid an early line

- **Found by:** the independent test of the fixes to tracing.
- **Symptom:** `program | sed s/^/rank:/` passed although the program prints `saved` before its sync.
- **Cause:** a filter that reads late prints after all that it has read, and only exact copies were attributed to their writers.
- **Failed first:** taking any process for a filter that prints one line per line. The independent test of that fix got false findings from a progress
  counter, from `grep -B1`, and from a reader that waits through shared memory.
- **Fix:** the command line identifies stateless uses of `sed`, `grep`, `tr`, `cut`, `ts`, `tee` and `cat`, whose lines belong to their sources, also if
  the filter buffers them. A sync
  between the read and the print now ends both a filter and a forwarder.
- **Undone:** selections by `sed` and `cut`, `tr` on newlines, and blocks that split a line. They gave false findings and reordered output.
- **Continued in** tracing-late-readers.md.
- **Test:** `TestFilteredLinesKeepTheirTimes`, `TestOnlyStatelessCommandsAreFilters`, case `tracing/filtered-output`.
