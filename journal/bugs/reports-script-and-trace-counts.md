# A script and its recorded trace had different counts

- **Found by:** the independent review of the code at 76ef93c (`review/script-and-its-trace-have-different-counts`).
- **Symptom:** `check` of a script whose `restart` fails after a second crash had one more execution than `check` of its trace.
- **Cause:** a job defers a costly selection, and meanwhile explores its first execution without the pairs of crashes. A failing pair then needs another execution.
  `record` never deferred, and kept that pair on the first execution.
- **Fix:** for a script with `restart`, `record` runs the selector of a job. If that defers, it repeats the selection as the job's later units make it.
  The decision counts logical work, so both reach the same one.
- **Rejected:** one of the two forms for all jobs. That changes the counts of every small job with such a finding, or delays every large one.
- **Limit:** a job also defers if its first recording has 10,000 requests and pages, which `record` does not count. No input is known whose selection is cheap at that size.
- **Cost:** `record` repeats up to half a second of work.
- **Test:** the case. Eight further scripts with `restart` have equal counts; four of them differed.
