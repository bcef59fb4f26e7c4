# A filter hid an early line

- **Found by:** the independent test of the fixes to tracing.
- **Symptom:** `program | sed s/^/rank:/` passed although the program prints `saved` before its sync.
- **Cause:** a filter that reads late prints after all that it has read, and only exact copies were attributed to their writers.
- **Fix:** a process that reads one stream to its end, and prints one line per line or a selection with at most a prefix before it reads on, is a filter. Its lines
  belong to their sources. A line without the text of its source moves only if that source follows all earlier ones, since it may be a count.
  A sync between the read and the print now ends both a filter and a forwarder.
- **Rejected:** deciding per read, which takes a driver that prints after its second child for a filter.
- **Still open:** a filter that both selects and changes lines (case `tracing/selecting-filter`).
- **Test:** `TestFilteredLinesKeepTheirTimes`, case `tracing/filtered-output`.
