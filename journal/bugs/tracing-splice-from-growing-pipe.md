# A splice from a pipe that another thread fills ended the trace

- **Found by:** the independent test of tracing at a47af49.
- **Symptom:** `trace` failed with "read the copied data: EOF".
- **Cause:** the call moved more bytes than the tracer had read from the pipe at its entry.
- **Fix:** the length argument is limited to those bytes while the call executes.
- **Cost:** a splice may return a shorter count, as it may without the tracer.
- **Test:** `TestSpliceFromAGrowingPipeIsRecorded`.
