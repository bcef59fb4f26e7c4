# A fork that removed a file of its template broke later runs

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** `audit failed` for a checker with a temporary directory before `/crashcut/fork`.
- **Cause:** removals were exempt from the rule that repeats such a run as a new process.
- **Fix:** the exemption is deleted.
- **Cost:** such a checker starts anew in each run.
- **Test:** `TestOwnFilesAndSocketsBehaveAlikeInEachRun`.
