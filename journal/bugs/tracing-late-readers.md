# A pipeline still hid an early line

- **Found by:** the independent tests of the fixes to tracing.
- **Symptom:** a line printed before its sync passed behind a script, `sed -n`, `tr -d`, several blocks of output, or a missing final newline.
- **Cause:** an unknown filter that reads late prints after the sync. Known ones moved whole writes, and gave up on a block that splits a line.
- **Fix:** one rule that needs no list: each sync waits until the pipeline stages after its output are blocked. For known filters, each printed line
  now follows one map from line to line, which replaces the rules for blocks.
- **Failed on the way:** looking only at descriptors 0 and 1 missed a shell that redirects a command or has not forked the reader yet, and a `sleep`
  between the loss of its descriptors and its reaping (1 run in 25).
- **Rejected:** deleting the list. A filter that writes to a pipe holds its lines whatever the timing, and forcing line buffering would change the writes of
  data pipelines. UNKNOWN for an uncertain source would hit every correct `job | awk`.
- **Cost:** up to 10 s once per recording if a stage never blocks.
- **Still open:** lines that an unknown filter buffers (`TestLineKeepsItsTimeInABufferingFilter`).
- **Test:** `TestLineKeepsItsOrderWithASyncBehindAnyFilter`, cases `tracing/02-unterminated-line-passes`, `tracing/selecting-filter` and `tracing/long-pipeline`.
