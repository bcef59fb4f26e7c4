# The syntax of a `fail` decided whether an earlier race had caused it

- **Found by:** the independent test of schedules at a47af49d.
- **Symptom:** a missing barrier before a loop with a stop flag was `PASSED` if its result reached the `fail` through a flag, a list, a parameter, a helper
  or an outer `if`. Correct waits were `FAILED` after an election, after a first attempt, with a path from an awaited file, or with one progress message.
- **Cause:** only the assignments of the innermost condition counted as inputs of the error, but all of those did, even if a wait had ordered their reads.
- **Fix:** a further execution reverses each race before the end of the loop. The error is a finding if the rank then has the same timeout and no error.
  The syntax still decides where the condition ignores the loop, or where the race cannot be reversed without ending it. A change before the end of an
  earlier wait is no race.
- **Failed attempts:** letting the other ranks run right after the timeout, and comparing results by call site. A second wait for the same file then
  succeeded, and the correct script failed.
- **Cost:** up to eight executions per racing read, only in a class whose `fail` follows a timeout.
- **Test:** `stale_input_*`, `awaited_*`, `progress_in_*`, `election_before_wait` and `grace_period_after_progress` in `TestScriptsHaveTheirRankErrors`.
