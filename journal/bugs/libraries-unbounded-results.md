# One result or manifest stopped every coordinator

- **Found by:** the independent test of libraries at 76ef93c.
- **Symptom:** a witness with 32 levels became a log entry that no coordinator and no restore could decode. Sixteen messages of 40 MiB, or one
  manifest with millions of empty submissions, exhausted the memory.
- **Cause:** the decoder had one limit on depth for requests and for the commands that contain them, and none on the length of arrays. No text of a
  result was bounded, and admission counted only jobs and units.
- **Fix:** `Result.ApplyLimits` truncates texts and turns a deep or large result into its job's error, in `check`, on workers and again on the leader.
  Requests have limits on depth and arrays that are tested before decoding, and a budget per credential while they are in progress. Stored data has a
  much higher limit on depth, and its texts are truncated as it is read, so a ledger with such entries starts again. The leader keeps the bytes of the
  ledger and of each developer within limits.
- **Cost:** each result is encoded five more times. The leader encodes the ledger once whenever its growth could have reached a limit.
- **Test:** cases `libraries/nested-result-stops-the-cluster-permanently`, `long-failure-message-exhausts-the-coordinator` and
  `manifest-array-exhausts-the-coordinator`; `TestDeepOrLargeResultBecomesAnError`, `TestUnboundedResultOfEngine6IsReadFromLogAndSnapshot`,
  `TestOneDeveloperCannotFillTheLedger`.
