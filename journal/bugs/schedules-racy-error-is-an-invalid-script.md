# An error of only some schedules made the script invalid

- **Found by:** the independent tests of schedules, usage and reports, and the review of the code, at 76ef93c.
- **Symptom:** a deadlock in the first execution, or a missing barrier of 16 ranks, gave status 2 and no finding.
- **Cause:** the limit of calls ended the job without a search, and an unfinished search counted as proof that every schedule has the error.
- **Fix:** a script is invalid only after a complete search. A first execution in a deadlock is recorded up to a limit of requests.
- **Cost:** a typo in a script whose search does not complete is a finding, after about 50 core-seconds in place of 5.
- **Test:** the cases `deadlock-in-the-first-execution-is-an-error`, `missing-barrier-of-16-ranks-is-invalid` and `racy-deadlock-is-an-invalid-script`.
