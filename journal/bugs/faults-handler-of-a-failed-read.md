# With `--faults`, a race in the handler of a failed read passed

- **Found by:** the independent test of changed builds at 643af658.
- **Symptom:** the job was `PASSED` without a bound if `read_file`, `list_dir` or `size` was the call that failed.
- **Cause:** `hasRunHandler` looked for a failed call in the trace, which lists no read by path.
- **Fix:** the interpreter reports each error to the recorder with `record.ReportError`.
- **Cost:** such a fault has three executions in a script with several ranks, and the job is `BOUNDED`.
- **Test:** `TestErrorHandlerRunsAfterTheOtherRanks`; case `builds/race-after-a-failed-read-passes`.
