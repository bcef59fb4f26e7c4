# A checker's findings waited for its last run

- **Found by:** the list of known bugs at 0f8e7ff.
- **Symptom:** `--timeout` and `--fail-fast` reported no finding although the first runs had failed.
- **Cause:** only the complete search was explained.
- **Fix:** the first round that ends with a failure and many runs left is explained too, and its confirmed findings are published. Rounds depend on the job alone.
- **Cost:** one more explanation and unit per such job. Causes that later rounds find still wait for the end. A finding whose states the final explanation
  gives to other causes would stay without a count; six trial jobs had none.
- **Test:** case `tracing/withheld-finding`. Its timeout rose from 5 to 90 s, so that load cannot fail it; the whole search sleeps for over 200 s.
