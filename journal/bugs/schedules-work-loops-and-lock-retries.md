# A work loop passed for a wait, and a successful retry for a timeout

- **Found by:** the independent test of schedules at 1f1312d6.
- **Symptom:** `PASSED` for a missing barrier after a loop without `break` that tests the racing file, or an unrelated flag, in each iteration. `FAILED`
  for a lock with `while io.attempt(io.mkdir, …)` and a list of delays, for a last test of existence and size or content, and for a recursive wait for two
  markers. `UNKNOWN` for a compute loop that prints `index % 256`.
- **Cause:**
  - With the result missing, a work loop makes the same calls as a poll without `break`.
  - A successful call is no observation, so the two refusals before it seemed to be a timeout that the rank tolerated. A refusal also had the ID of the
    lock's directory, so a new holder seemed to be a new result.
  - Two calls with one line and path counted as a retry, and the last read of a torn attempt as a wait for the change that its first read had missed.
  - The probe for a hidden limit compared the depths of the recursion at the error.
  - The message was evaluated for each remainder even in a loop of which the search skips no iteration.
- **Fix:** a wait ends its attempts, or at least does its work once, when the result is there. So a probe delays the rank before the loop, and the timeout
  excuses nothing if the error is gone and the loop still works in several iterations, or, before a refused call, still retries. That only adds findings, and
  76ef93c took no loop without an exit for a wait. The success of a refused call is now its awaited result, and all refusals of a call are equal. Only a
  wait after the timeout can order a late result.
- **Failed attempts:** equal refusals alone did not help with a new holder, because the ID was in the key of the observation too.
- **Cost:** one execution per class with an error after a loop without another exit, or with a refused call after a recursion.
- **Test:** `lock_retry_*`, `work_loop_*`, `flag_test_*`, `no_break_*`, `final_test_of_*` and `recursion_*` in `TestScriptsHaveTheirRankErrors`;
  `TestRemainderInALoopWithoutCallsCausesNoError`.
- **Open (not tried):**
  - `TestTimeoutOfARankThatAcceptsAPartialResultIsNoFinding`. The rule requires the finding for two mirrors, a first request and a final save, where the
    same wait with the same results is tolerated elsewhere.
