# `wait --fail-fast` printed no report for another developer's jobs

- **Found by:** the independent test of the cluster at 7e523be5.
- **Symptom:** status 5 and no output, also with `--timeout`.
- **Cause:** the refusal to stop those jobs ended the command.
- **Fix:** it then stops only the caller's jobs, reports all, and says that the others keep running.
- **Test:** `TestTimeoutStopsOnlyTheOwnJobsAndReportsAll`.
