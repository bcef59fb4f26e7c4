# A poll with an unrecognized limit failed if its last attempt saw progress

- **Found by:** the independent test of schedules at a47af49d.
- **Symptom:** a correct poll was `FAILED` if a list, a dictionary or an irregular backoff counted its attempts, and the awaited state took two changes.
- **Cause:** such a limit showed only in an exit after two attempts with equal results.
- **Fix:** a further execution keeps the results of the first attempt. If it has a timeout after equally many attempts, and then an error at the same
  site, the limit has ended the original loop too.
- **Cost:** one execution for each class whose error follows a retried read without a recognized timeout.
- **Test:** `hidden_limit_*` in `TestScriptsHaveTheirRankErrors`, `TestLimitInADictionaryEndsAWait`, and the same poll in `TestSearchHasTheCrashesAndErrorsOfAllInterleavings`.
